# `GET /recovery` needs no login

- **Found by:** reading the code.
- **Symptom:** Anyone who reaches a node's HTTP port can list its blocked groups and the names of the nodes that they wait for.
- **Cause:** `RecoveryEndpoint` checks the admin token only for a POST. The port has no TLS, so that token travels in plain text.
- **State:** Open; no fix attempted.
- **Test:** `RecoveryAuthorizationTest`, an expected failure. It covers only the GET.
