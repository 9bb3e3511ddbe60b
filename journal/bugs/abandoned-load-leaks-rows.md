# The bulk load of a dead node leaked its rows

**Found** by reading, and documented. A `COPY` into a new or truncated table commits its batches before its transaction.

**Cause.** Only the loading node knew the key spaces.

**Fix.** Their reservation is recorded like dropped key spaces, for the catalog version that the load would commit. Once that
version exists, the load has committed or never will, and the collector clears the key spaces unless a table uses them. So
the space returns after the next schema change, such as the repeated load.

**Test.** `AbandonedLoadTest`.
