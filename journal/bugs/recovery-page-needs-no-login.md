# `GET /recovery` needed no login

- **Found by:** reading the code.
- **Symptom:** Anyone who reached a node's HTTP port could list its blocked groups. The admin token was accepted from any host, in plain text.
- **Cause:** `RecoveryEndpoint` checked the token only for a POST, and the port has no TLS.
- **Fix:** Every request needs the token and must come from the node's machine. `muro recover` binds to the node's address, so it cannot
  send the token from elsewhere. `/health`, `/ready` and `/metrics` stay public: they show only counts, and probes and scrapers depend on them.
- **Cost:** Remote monitors must use the gauge `muro_blocked_groups`. Listing the groups needs read access to the data directory.
- **Test:** `RecoveryAuthorizationTest`.
