# A hung disk blocked clients, `/health` and `/metrics`

**Found by** the tester of operator mistakes and disk faults.

**Symptom.** After a schema change, statements at a node with a frozen data directory never ended. With `node.log` on that disk, `/metrics` and
`/health` gave no answer either.

**Cause.** The catalog cache wrote its file under its monitor, so no later version could be adopted. The node loop wrote its warning about the slow
disk to that disk. The pages' timeout ran on the same loop.

**Fix.** The catalog cache and the process's log each have a writer thread. The pages have a timeout of their own.

**Cost.** A crash just after a schema change can leave the previous catalog in the cache, which is safe. SIGKILL can lose the last log lines, and a
long hang drops some.

**Tests.** `HungDiskTest`, `CatalogCacheWriteTest`.
