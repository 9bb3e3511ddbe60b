# The certificate authority's key was left on disk

- **Found by:** the tester of the operator's tools.
- **Symptom:** `cluster configure` wrote `certificates/ca.key` beside the `ca.crt` that clients get. Whoever copied that directory
  could certify any process as a node.
- **Cause:** `ClusterCertificates` stored the key, although nothing reads it: the set of nodes is fixed.
- **Fix:** The key is discarded once the nodes' certificates are signed.
- **Cost:** None. Operators of existing clusters delete the file.
- **Test:** `ClusterCertificatesTest`.
