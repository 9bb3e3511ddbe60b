# A removed node still had the cluster's password

- **Found by:** a review of the documented limits.
- **Symptom:** The password in a removed node's configuration still logged in as the superuser, and opened the operator channel.
- **Cause:** All nodes stored one password, and a removal revokes only the node's key.
- **Fix:** A node stores a verifier: a SCRAM verifier for logins, and the public half of an Ed25519 key that derives from the password. An operator signs each connection. Nodes prove only that they have the
  verifier, which permits three operations: describing a node, reporting copies and joining with a token. A removed node needs the first to learn of its removal.
  A host's commands log in with a password that derives from the node's own key, and that only this node accepts.

  Changing the password at each removal was rejected: it would lock out the superuser's clients. Files of earlier releases are not rewritten, since they can hold the only copy of the password.
- **Cost:** An operator's request takes one more round trip, since it first offers the proof of earlier releases. On a host of a new deployment, commands that change the cluster need `MURO_PASSWORD` or the main `cluster.json`.
  An upgraded cluster needs one manual step, which docs/guide/security.md describes.
- **Test:** `RoleTest.filesOfANodeOpenNoOtherNode`, `OperatorChannelTest`, `SeparateHostsTest`.
