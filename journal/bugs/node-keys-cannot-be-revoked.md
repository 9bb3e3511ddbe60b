# A leaked node key stays valid (open)

- **Found by:** reading.
- **Symptom:** Whoever has a node's key can connect as that node, from any host, until the member is removed or the founders' credentials are replaced.
- **Cause:** Certificates do not expire and name no host, so that a wrong clock or a proxy disconnects no node.
- **Fix:** Removing a member revokes its key. An expiry needs automatic rotation, which is a new feature.
- **Test:** `OpenSecurityBugsTest.nodeCertificateExpires`.
