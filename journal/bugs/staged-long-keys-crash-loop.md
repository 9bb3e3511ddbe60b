# A stop during an INSERT with long keys left a cluster that could not start

**Found by** the tester of replication and storage.

**Symptom.** After `cluster stop` during an `INSERT` of 10,000 keys of 16,000 bytes, every start with a heap of 400 MiB ended in
`OutOfMemoryError`.

**Cause.** Each replica kept the first and last key of every staged chunk on its heap. A chunk has 64 KiB, so with long keys the bounds
were as large as the transaction. A start held them twice, and only an elected leader could discard them.

**Fix.** A transaction's bounds are cached only while each chunk's are at most 256 bytes. Otherwise a count stays in memory, and lookups
read the bounds from the store, where they always were. A start decodes bounds and prepares one at a time. The stored records are
unchanged, so directories that are in the crash loop open.

**Cost.** A read that meets an unresolved staged commit with long keys makes two seeks in the store.

**Test.** `StagedWritesTest`.
