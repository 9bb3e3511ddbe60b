# A starting node logged "cannot reach a majority"

- **Found by** counting that text in the logs of payday runs without a fault.
- **Cause:** a node's periodic tasks read the system group from its first moment, before its peers have started and elected a leader. Each task logged its first failure.
  In six runs of `region`, 28 of 29 such lines came within 3 s of the nodes' opening their ports, before any client ran. The other came [during the load](load-delays-small-requests.md).
- **Fix:** those tasks log 57P03 only from 30 s after their start. Other errors are logged at once.
- **Cost:** a node that starts during a real outage logs it 30 s later. Its clients, `/ready` and the metrics show it at once.
- **Test:** `FailureLogTest`.
