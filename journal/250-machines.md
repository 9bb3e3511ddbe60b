# The bank on 250 machines

## Question

Do the peer grid, the allocator and the audits work beyond 128 machines, with the profile `full`? The run should miss at most 0.01% at 34,000/s, and the system group's leader should need
under 15% of a core when idle. One machine holds 144 idle nodes, but not their load.

The setup has 41 sites. 38 have five one-core machines, the smallest site that has carried 830/s. [The runs of one site](site-scale-out.md) call for 8 × 4 cores at the hot site, `r02`.
Its two nearest sites hold its copies: `hq` has 6 × 4 cores and `r07` 6 × 2. Each site has one more machine for its generator and emulator, which needs two cores on this network.
