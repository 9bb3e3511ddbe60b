# The cost of a narrow load

Five nodes on three shared cores loaded 3 million rows of the bank in 133 s and 347 s of CPU. Compaction took 17% of that: the busiest node
flushed 1.2 GB for a store of 0.6 GB, and rewrote its whole store after every eighth flush. Lookups of new unique keys took 5%, all on the node loops,
because they read a view, which has no filter of a key space.
