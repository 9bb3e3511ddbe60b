# Operations are missed right after a load

**Symptom.** When payday on `region` starts at 34,000 operations/s right after its load, about 2,000 operations were missed in the first 7 s of one run. In three others, the last miss was after 0 to 22 s.
On a machine with slower cores, one run also had 817 failures with 57P03, all at `hq` and for one group. On faster cores, 57P03 appeared in three runs of ed0f813c, and was not reported in three of 06c8c8b5.

**Cause.** The nodes read RocksDB for every operation until their spans are resident and their hints are loaded. That work competes with compaction and the compiler, and saturates the cores.

The 57P03 is not diagnosed. That group held `products`, which was split at about that time. A split waits for a flush, which may be slow on a saturated node.

In six traced runs on a quiet machine, no teller got 57P03. In the four with a profile, the nodes used 78 to 88% of their cores during the warm-up, and the compilers 11 to 13 points of that; see [where the time goes](../where-the-time-goes.md).
Ten nodes on four cores did give 57P03: a leader's loop got no CPU time, it handed its groups to an equally starved voter, and neither answered for over 3.4 s. That is a lack of CPU time.

**Workaround.** Raise the traffic gradually after a load.

**Test.** None. The misses come from saturated cores, and simulated work takes no time. That spans become resident only after reads is intended, and `ResidencyTest` asserts it.
