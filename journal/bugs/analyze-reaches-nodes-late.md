# Other nodes planned without the result of `ANALYZE` for up to 10 s

- **Found by** the check of the promises: just after a load and `ANALYZE`, a join by key had a distributed plan, and took 14 ms instead of 0.3 ms.
- **Cause:** only the session's own node fetched the new statistics. The others waited for two polls, 5 s apart, and meanwhile estimated from sizes alone.
  On six nodes, that join had another plan at one of four sampled nodes right after `ANALYZE`. That plan was not distributed, so the first report is explained but not reproduced.
- **Fix:** from protocol version 9, the session's node announces the statistics to one node of each site, which fetches them and tells the rest of its site. `ANALYZE` does not wait for that.
- **Cost:** one announcement and one poll per node for each `ANALYZE`.
- **Test:** `AnalyzeTest`.
