# A removed node still has the cluster's password (open)

- **Found by:** a review of the documented limits.
- **Symptom:** The password in a removed node's configuration still logs in as the superuser, and opens the operator channel.
- **Cause:** All nodes share one password, and a removal revokes only the node's key.
- **Fix:** Not attempted. Change the password if the removed machine is not trusted.
- **Test:** `OpenSecurityBugsTest.removedNodeHasNoValidPassword`.
