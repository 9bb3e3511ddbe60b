package dev.muro.txn.gateway;

import static java.util.Objects.requireNonNull;

import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The results that a transaction has read for later statements, under {@link
 * ReadOptions#readsAhead}. They answer equal reads without a request. They are in the read set, so
 * the commit fails if a lock was lost and its value has changed. Confined to the node loop.
 */
final class AheadReads {
  private static final long MAX_RESULT_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 200;

  private record Key(ReadRequest request, boolean isExclusive) {}

  private final Map<Key, ReadResult> results = new HashMap<>(0);
  private long resultBytes;

  CompletableFuture<List<ReadResult>> read(LockingSession session, ReadRound round) {
    boolean readsAhead = session.getReadOptions().readsAhead();
    if ((results.isEmpty() && !readsAhead)
        || !round.mode().equals(ReadMode.DEFAULT)
        || round.fields().locksKey()
        || session.isCancelled()) {
      return session.read(round);
    }
    List<Key> keys = round.requests().stream().map(request -> createKey(request, round)).toList();
    if (results.keySet().containsAll(keys)) {
      return CompletableFuture.completedFuture(
          keys.stream().map(key -> requireNonNull(results.get(key))).toList());
    }
    // A lock on the whole value covers a later one on any fields.
    return readsAhead && round.fields().equals(FieldLock.WHOLE)
        ? session.read(round).thenApply(read -> keepResults(keys, read))
        : session.read(round);
  }

  /** Forgets the results, whose locks or entries in the read set may be gone. */
  void clear() {
    results.clear();
    resultBytes = 0;
  }

  /** The limit of a Get depends on the other requests of its round. */
  private static Key createKey(ReadRequest request, ReadRound round) {
    return new Key(
        request instanceof ReadRequest.Get get ? new ReadRequest.Get(get.key()) : request,
        round.exclusive());
  }

  private List<ReadResult> keepResults(List<Key> keys, List<ReadResult> read) {
    if (resultBytes >= MAX_RESULT_BYTES) {
      clear();
    }
    for (int index = 0; index < keys.size() && resultBytes < MAX_RESULT_BYTES; index++) {
      ReadResult result = read.get(index);
      if (result.resumeSpan() == null) {
        results.put(keys.get(index), result);
        resultBytes +=
            ENTRY_BYTES
                + result.rows().stream()
                    .mapToLong(row -> row.key().length() + row.value().length())
                    .sum();
      }
    }
    return read;
  }
}
