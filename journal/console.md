# The console and the lock views

**Problem.** An operator saw a move as a 16-digit group number, and a blocker looked like any idle transaction. The views asked every node from
one node, which is 1,000 wide-area requests at the full size. The figures in this table are computed, not measured.

| Decision | Options | Choice and reason |
|---|---|---|
| Gathering | Ask all nodes; gossip all the time; ask one node per site | One per site (`SiteGather`). A node reports its links summed by site, so a refresh of 41 sites carries 1,640 link records where `muro.links` carries 999,000. Gossip would cost while nobody looks. If the delegate fails, the caller asks that site's nodes, so one dead node does not show as a dead site. |
| Percentiles | Average the nodes' p99; merge histograms | Merge the buckets that Prometheus already gets, so a statement records nothing new. A background task subtracts two readings every 5 s. The node loop answers from that result, because a busy site's background threads could miss the 1 s timeout and show as dead. |
| Transaction to session | A process identifier in every lock request; a join at the reader | The join. A gateway already keeps its running transactions, and each has its session's cancellation signal. No message of a teller grows. |
| Lock waits | Read the queue of waiting requests | Not enough: a leader answers a waiting request after 400 ms and the gateway sends it again, so the waiter would vanish for a round trip each time. The holder keeps its awaited locks until the wait ends. |
| A move's keys | Look up the group when shown; store them with the move | Stored, as at most 640 characters. A group's keys change with each split, merge and rewrite. |
| Login | A cookie; a bearer token | The token. Cookies ignore the port, and the nodes of a local cluster share a host. A header also needs no defence against forged requests. |
| Page | A framework with a bundler; modules with JSDoc types | Modules, so the build needs no Node.js. Strings become text nodes, and the Trusted Types policy makes the browser refuse any that would be parsed as HTML. |
| Charts | ECharts; uPlot | uPlot, as a WebJar. The map is plain SVG: 41 sites have 820 links, and choosing 48 of them is the whole problem. |
| Browser driver | Playwright; Puppeteer | Puppeteer also drives an unmodified Firefox, which conda-forge has. Chromium cannot be installed from there. |

**Found by looking at screenshots.** With one sample, uPlot widened the time axis to years, and all labels read 00:00:00. The chart now sets its own range.

**Not measured.** The effect of an open console on the tellers' p99 at the peak. The 1,000 nodes of the browser test are synthetic reports, merged by the real code.
