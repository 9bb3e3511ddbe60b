# The SCRAM salt shows whether a role exists

- **Found by:** the tester of libraries.
- **Symptom:** A role had one salt at all nodes, and an unknown name another at each.
- **Cause:** That salt derived from a random value of each process.
- **Fix:** The salts of unknown names and of the bootstrap user derive from the cluster's identifier, which a client cannot learn without a login. The password is no input, or the salt would allow guessing it offline.
- **Test:** `LoginSaltTest`.
