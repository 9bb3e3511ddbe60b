# Scale-out of a site

## Question

Does a site of one-core machines serve more as it grows? The aim is 20,400 operations/s on 12 machines and 61,200 on 24, with a region of the real size.

One machine cannot answer this. Cold JVMs that share cores spend their time compiling: at 3 × 8 nodes, 2,400 operations/s saturated six cores. And most
reads of a large site hop to another node, whose cost on loopback says little about a network.

The smallest setup has one site of 6, 12 or 24 one-core machines, and two sites of four two-core machines for its followers. Each site has 732,000 accounts.

## Second question

After the fixes below: does a site of six machines carry a quiet site's 830 operations/s, and which size carries 20,400/s on this network? Both must hold before 41 sites are tried.
The candidates are 24 machines of one core, as before, and 24 of two cores.
