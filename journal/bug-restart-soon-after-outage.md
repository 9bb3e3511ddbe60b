# A restart soon after another voter's loss blocks a group

- **Found by:** the tester who checked recorded histories.
- **Symptom:** C is lost, and B crashes and restarts 5 s later. A and B serve nothing until C returns.
- **State:** Open. Without a token, A and B can't rule out that B and C committed without A, and that B's disk was then rolled
  back, so serving would break P6. Issuing tokens at once would leave the time to detect the loss, and would make every short
  partition risk [the opposite case](bug-returned-voter-is-ignored.md).
- **Test:** `BlockedMajorityTest.voterRestartsSoonAfterAnotherWasLost`, an expected failure.
