# A load made other sessions' requests time out on a slow link

- **Found by** the search for payday's "cannot reach a majority". During one of six loads of `region`, calls of `r02-1` to five groups at `r01-1` got no answer for 3.4 s. Their link carries 100 Mbit/s.
  That run recorded no queue lengths, so the cause below is shown only by the reproduction.
- **Reproduction:** three sites, with 100 Mbit/s to the third. Eight clients `COPY` incompressible rows into four tables that `hq` leads, and a client at the third site updates one row of another table.
- **Cause:** small requests and their responses share a connection with log entries and commits, and time out after 1 s. A node had up to 24 MiB of entries in flight to a peer, which is 2 s of that link, and any number of large commits.
- **Fix:** `SendWindow` follows the rate of acknowledgements, so that entries queue for about 0.4 s plus one entry. Groups take turns at a full window. Commits above 256 KiB use the `BULK` connection.
- **Rejected:** a smaller fixed window would not fill a fast link. Entries on another connection would overtake each other, and be rejected.
- **Tests:** `SendWindowTest`, `LargeCommitTest`.

| Load, one run each | Before | After |
|---|---|---|
| At `hq`, commits of 1.6 MB | The update took 1.9 to 2.1 s; 324 commits | Updates and reads took 0.1 to 0.7 s; 325 commits |
| At the third site, commits of 4 MB | 57P03 three times and 40003 twice; the update took up to 4.4 s; 45 commits | No error; up to 1.3 s; 66 commits |
| At `hq`, commits of 6.8 MB | Not run | No error; up to 1.6 s |

**Cost.** A follower that needs over 0.2 s for a sync has only 1 to 2 MiB, plus one entry, in flight. Large commits can delay a snapshot transfer on their connection.

**Limit.** An entry is not split, so one of 12 MB still occupies such a link for a second. Large commits still wait for each other.
