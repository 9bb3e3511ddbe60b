# How versions are laid out in RocksDB

## Problem

Tellers read the newest version of single rows, audits scan at a recent timestamp, and a node has about 200 MiB for
RocksDB. After a bulk load, nearly all of 10 million keys have one version.

## Options

1. **Key + timestamp in one section**, the usual layout. Every point read is an iterator seek. Bloom filters would need
   a prefix extractor for variable-length keys, and RocksJava offers only fixed and capped ones. Garbage collection
   reads every key. Not built; the design's figures are 55–120 k seeks/s against 160 k gets/s.
2. **Write each version twice**, under the key and in a history section. No read before a write, but it doubles the bulk
   load. Not built.
3. **Newest version under the key; a write moves its predecessor to history.** Chosen. It costs one lookup per write.

## Measured

One store with 10 million scattered keys of 150 bytes, one thread, a shared 32-core machine at a load average of about
20. One run, with two rounds of reads.

| Operation | Cost |
|---|---|
| Insert: lookup of the predecessor, and encoding | 5.4 µs per key |
| Insert: memtable write | 2.4 µs per key |
| Get among 100 / 5,000 / all keys | 4.0 / 8.1 / 16 µs |
| Get of an absent key | 2.9–4.1 µs |
| Scan of ten rows | 22–39 µs |
| Growth of the process's anonymous memory, with a fixed heap | 122 MiB |

So the lookup is two thirds of an insert, which is more than the 1–2 µs that I had guessed.

## What did not help

I suspected that the JNI binding makes a miss slow, and put `keyMayExist` before `get`. With 2 million keys, a miss took
2.6–3.7 µs against 3.8–4.5 µs, and the insert's lookup 4.0 against 4.4 µs, in one run each. That is close to this
machine's noise, and a read from disk would search twice, so it was dropped. The profile of a cached get is flat: block
cache lookup 7%, block parsing 6%, binary search 6%. A cache of hot rows on the heap is the likelier gain.

The first replicated load took 155 s, with loop delays of up to 605 ms. The cause was the benchmark: RocksDB's thread
pools belong to the process, so three stores shared one compaction thread and level 0 grew. With one thread per node,
two runs took 104 s each, with delays of up to 199 and 128 ms.

## Old versions as patches

A changed balance copied its whole row to history, and a later pass found and deleted the copy: four of a transfer's eleven
operations on each store. Only the last of these options was built.

| Option | Assessment |
|---|---|
| Old versions in memory only | A restarted copy in a cut-off site must serve its closed timestamp, which is below its newest versions. |
| A log in timestamp order that expires whole | Splits and snapshots need history in key order. |
| A second column family without compaction | Keeps both insertions, and needs atomic flushes. |
| Reverse patches in the newest value | One key per update, durable, and invisible to snapshots. An older read needs no seek. |

A hot row's chain fills after about 14 updates and then moves to history as one entry. Per home transfer and copy, in one run
of 40 s each on a virtual machine:

| µs | Before | After |
|---|---|---|
| The store's writer | 26 | 20 |
| Flushes | 11 | 7 |
| The search for garbage, at the followers | 8 | under 2 |

On an idle machine, with later changes too, the writer fell from 17–19 to 13–16 µs and flushes stayed at 4. Those runs ended
before most old versions had expired, so they leave out most of the collection.

There are two costs. An expired patch stays until its key is written again or [swept](removing-deleted-data.md), which is why one may have only 24 bytes. And a
write can no longer go below a key's newest version. The transaction layer never did that, so it is now an invariant.
