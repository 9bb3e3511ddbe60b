# A leaked node key stays valid (open)

- **Found by:** reading.
- **Symptom:** Whoever has a node's key can connect as that node, from any host, until all credentials are replaced.
- **Cause:** Certificates do not expire and name no host, so that a wrong clock or a proxy disconnects no node.
- **Fix:** None. Revocation or rotation is a new feature, and the README lists its absence as a limit.
- **Test:** None, since there is no operation to test.
