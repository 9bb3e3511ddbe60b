# On very slow links, a cut-off leader answers for over 2 s

- **Found by:** the tester of [extended promises](round-trip-exceeds-lease.md).
- **Symptom:** The last answered read began 2.49 s after a cut at a round trip of 4 s, and 2.65 s after it at 4.4 s. No answer was outdated.
- **Cause:** Acknowledgements that are in flight still arrive for half a round trip, and each renews the lease for 0.5 s more.
- **State:** Open. From a round trip of 4 s on, no node can notice such a cut within 2 s, so the only remedy is to serve no reads under a lease there. That was not tried. Before extended promises, such a group served nothing.
- **Test:** `SlowLinkTest.leaseEndsInTimeAfterACutThatSparesMessagesInFlight`, an expected failure.
