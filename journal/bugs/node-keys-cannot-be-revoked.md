# A leaked node key stays valid (open)

- **Found by:** reading.
- **Symptom:** Whoever has a node's key can connect as that node, from any host, until the member is removed or the founders' credentials are replaced.
- **Cause:** Certificates do not expire and name no host, so that a wrong clock or a proxy disconnects no node.
- **Fix:** None. To revoke a key without an outage, add a member and decommission the old one. These designs were examined, and none was built:

  | Design | Obstacle |
  |---|---|
  | Certificates that expire | The authority's key is discarded, so nothing can renew them. All founders would stop on one day, and a wrong clock would disconnect a node. |
  | Nodes renew their own keys | The old key authorizes the new one, so a leaked key can renew itself. |
  | Check the peer's source address | Proxies, address translation and the link emulator change it. |
  | An operator replaces a member's key in its record | It revokes no more than a decommission does, and only saves the copying. A founder's key also decides who dials, and is the certificate that clients verify. |
- **Test:** `OpenSecurityBugsTest.nodeCertificateExpires`.
