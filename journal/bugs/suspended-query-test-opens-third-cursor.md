# The test of suspended queries failed now and then

- **Found by:** a full test run on saturated cores.
- **Symptom:** `ExecutionTest.suspendedQueriesReleaseTheMemoryOfOtherNodesAndResume` got 53200 in its set-up.
- **Cause:** It opened queries until another node held 25 MB, and measured that right after each first row. In 1 of 40 runs, the second query had filled only 22 of its final 27 MB. A third one then can exceed the gateway's limit, and is rightly refused.
- **Fix:** It opens two queries, and waits for the same amount. The limits and assertions are unchanged.
