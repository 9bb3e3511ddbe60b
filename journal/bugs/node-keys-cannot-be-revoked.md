# A leaked node key could not be revoked (fixed)

- **Found by:** reading.
- **Symptom:** Whoever had a node's key could connect as that node, from any host, until the member was removed or the founders' credentials were replaced.
- **Cause:** Certificates do not expire and name no host, so that a wrong clock or a proxy disconnects no node.
- **Fix:** `muro cluster replace-key` writes a new key into the member's record, which already had the keys of joined nodes, so no format changes. A recorded key overrides the authority's certificate.
  A founder is now known by its identifier. `PeerTrust` had assumed that keys never leave the record; it now remembers which certificates the authority has signed, since a handshake can precede a replacement.
  These designs were rejected:

  | Design | Obstacle |
  |---|---|
  | Certificates that expire | The authority's key is discarded, so nothing can renew them. All founders would stop on one day, and a wrong clock would disconnect a node. |
  | Nodes renew their own keys | The old key authorizes the new one, so a leaked key can renew itself. |
  | Check the peer's source address | Proxies, address translation and the link emulator change it. |
- **Follow-up:** the tester of this fix named a founder's present certificate, and the command reported a revocation. It now refuses the generated authority's certificates. It also no longer reuses the staged key of a refused run.
- **Second follow-up:** a new certificate of a founder's present key also got that report. The command now asks the node for its key. It refuses nothing, since an operator may install a new key first.
- **Cost:** The node is cut off from the commit until its restart. A leak that nobody notices stays usable, since keys still do not expire.
- **Test:** `PeerAdmissionTest.replacedKeyOfAFounderIsRefusedAndItsNewOneAccepted`, and `MembershipCommandTest` on real processes. They replace a test that demanded an expiry date.
