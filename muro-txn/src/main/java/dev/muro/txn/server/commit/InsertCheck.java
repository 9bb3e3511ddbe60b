package dev.muro.txn.server.commit;

import dev.muro.common.Bytes;
import dev.muro.storage.StoreReader;
import dev.muro.storage.StoreView;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderLog;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's check of the inserts among packed writes, under their locks. One seek proves all keys
 * up to the next stored one absent, so a load in key order costs almost no reads. Replicas write
 * the keys that are found absent without reading them.
 *
 * @param writes the checked writes, with every key that was found absent marked as an insert
 * @param presentKey the key of an insert that exists, or null
 */
public record InsertCheck(PackedWrites writes, @Nullable Bytes presentKey) {
  /** A seek costs about as much as this many lookups that Bloom filters answer. */
  private static final int LOOKUPS_PER_SEEK = 8;

  /** The values of a batch are all loaded at once, and each can have 4 MiB. */
  private static final int MAX_BATCH_KEY_COUNT = 8;

  /** Returns one of the distinct, locked {@code keys} that exists, or null. */
  public static @Nullable Bytes findPresentKey(
      GroupContext group, LeaderLog log, List<Bytes> keys) {
    List<Write> inserts =
        keys.stream().sorted().map(key -> new Write(key, Bytes.EMPTY, Write.Kind.INSERT)).toList();
    return checkInserts(group, log, PackedWrites.pack(inserts)).presentKey();
  }

  static InsertCheck checkInserts(GroupContext group, LeaderLog log, PackedWrites writes) {
    BitSet absent = new BitSet(writes.size());
    // A view bypasses the row cache, in which these keys would only displace others.
    try (StoreView view = group.replica().getStore().openView()) {
      int startIndex = 0;
      for (PackedWrites run : writes.splitByKeySpace()) {
        BitSet overwritten = log.findOverwrittenIndexes(run);
        BitSet found = findAbsentKeys(view, group.replica().getStore(), run, overwritten);
        for (int index = 0; index < run.size(); index++) {
          boolean isAbsent =
              overwritten.get(index)
                  ? log.readLatestValue(run.getKey(index)) == null
                  : found.get(index);
          if (!isAbsent && run.isInsert(index)) {
            return new InsertCheck(writes, run.getKey(index));
          }
          absent.set(startIndex + index, isAbsent);
        }
        startIndex += run.size();
      }
    }
    return new InsertCheck(writes.markInserts(absent), null);
  }

  /**
   * Returns the indexes of the inserts that the store lacks, and of some other such writes. It
   * stops at the first insert that is stored and not {@code overwritten}. It seeks in {@code view},
   * and looks keys up in {@code store}, whose filters no view has.
   */
  static BitSet findAbsentKeys(
      StoreReader view, StoreReader store, PackedWrites run, BitSet overwritten) {
    BitSet absent = new BitSet(run.size());
    int lookupCount = 1;
    int index = 0;
    while (index < run.size()) {
      Bytes stored = Mvcc.findFirstKey(view, run.subList(index, run.size()).getCoveringSpan());
      int gapEnd = stored == null ? run.size() : run.findCeilingIndex(stored);
      absent.set(index, gapEnd);
      // Scattered keys have short gaps, so seeks become rarer while they do not pay.
      lookupCount = gapEnd - index >= LOOKUPS_PER_SEEK ? 1 : Math.min(run.size(), 4 * lookupCount);
      index = Math.min(run.size(), gapEnd + lookupCount);
      for (List<Integer> batch :
          IntStream.range(gapEnd, index)
              .filter(position -> run.isInsert(position) && !overwritten.get(position))
              .boxed()
              .gather(Gatherers.windowFixed(MAX_BATCH_KEY_COUNT))
              .toList()) {
        BitSet found = Mvcc.findAbsentIndexes(store, batch.stream().map(run::getKey).toList());
        found.stream().forEach(position -> absent.set(batch.get(position)));
        if (found.cardinality() < batch.size()) {
          return absent;
        }
      }
    }
    return absent;
  }
}
