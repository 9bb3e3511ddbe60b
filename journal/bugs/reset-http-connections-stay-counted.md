# Reset HTTP connections used up the port's limit

- **Found by:** the tester of the fixes to the operator's tools.
- **Symptom:** After 600 requests whose client reset the connection, `/health` was refused for 49 s, although no client was
  connected.
- **Cause:** The [new limit of connections](http-requests-exhaust-heap.md) exposed it: `HttpExchange.close` swallows the
  failure of its flush, so the JDK's server counts that connection until the response's timeout.
- **Fix:** `HttpEndpoints` flushes first, so the failure reaches the server. It also discards the request's body first:
  the next tester closed the port for 9 s with 300 clients that left in the middle of one.
- **Cost:** None.
- **Test:** `HttpLimitsTest.resetConnectionsDoNotCountTowardsTheLimit` and `unfinishedBodiesDoNotCountTowardsTheLimit`.
