# A copied data directory blocks a cluster whose other voter missed a split

**Symptom.** B is down while A and C split a group. C then stops, and returns with a file-by-file copy of a data directory, as from a backup of its
files. B returns too. All nodes run, and A has every commit, but their common groups fail with 57P03 until an operator acts. C logs
`keeps its data, because group N has no current majority without it`. A fault run met this at ef7718fa, and had not recovered after five minutes.

**Cause.** Each waits for the other. B's recovery needs an answer from C, and B gets no replica of the new group before that has a leader. C answers nothing until it
has quarantined its copy, for which `RedundancyRule` needs most voters of each group to have a replica.

**Workaround.** Move C's data directory aside, and start C on an empty one. That makes it a lost disk, which answers. In a reproduction on three nodes, service then
resumed with every acknowledged row.

**Why it is open.** The rule cannot tell this from a case in which B has lost its replica, A is rolled back and C has the only copy of a commit. C could answer
recoveries as a lost disk while it keeps its files. That changes recovery, so it needs a review and a sweep of seeds.

**Test.** `OnlyCopyTest.copiedDirectoryIsReplacedBesideAVoterThatMissedASplit`, expected to fail.
