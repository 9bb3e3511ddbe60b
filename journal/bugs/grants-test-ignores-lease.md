# `CachedGrantsTest` failed in every second run under load (fixed)

- **Found by** CI. A node without peers still admitted a login and a stale read when the test expected its grants to have expired.
- **Cause:** the test counted `muro.max_privilege_age` from the stop of the peers. A node that still has a lease of the system group confirms its catalog once more, and no grant can change during that lease.
  In four measured runs, the last admitted read came 0.26, 0.27 and 0.33 s before the test's instant, and once 0.24 s after it.
- **Fix:** the test counts from the end of the lease, which the contract bounds at 2 s.
