package dev.muro.allocator.moves;

import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.policy.UncommittedConstraints;
import dev.muro.allocator.search.SearchMemory;
import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Span;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The allocator's durable state in the system group: the newest moves, one key for each, and the
 * policy. Thread-safe; futures may complete on any thread.
 */
public final class AllocatorStore {
  private static final int RETAINED_MOVE_COUNT = 2_000;
  private static final int MAX_SCAN_BYTES = 1 << 20;
  private static final Codec<MoveRecord> CODEC = Codec.ofStored(MoveRecord.class);
  private static final Codec<AllocatorPolicy> POLICY_CODEC = Codec.ofStored(AllocatorPolicy.class);

  /** Above the keys of all moves. */
  private static final Bytes POLICY_KEY = Bytes.of(0x80);

  private static final Bytes MEMORY_KEY = Bytes.of(0x81);
  private static final Codec<SearchMemory> MEMORY_CODEC = Codec.ofStored(SearchMemory.class);

  private static final Bytes UNCOMMITTED_KEY = Bytes.of(0x82);
  private static final Codec<UncommittedConstraints> UNCOMMITTED_CODEC =
      Codec.ofStored(UncommittedConstraints.class);

  private final KvClient client;
  private final Bytes keyPrefix;

  /** Creates a store that owns all keys with {@code keyPrefix}, within {@link Span#SYSTEM}. */
  public AllocatorStore(KvClient client, Bytes keyPrefix) {
    this.client = client.withoutSampling();
    this.keyPrefix = keyPrefix;
  }

  /**
   * Stores a new move, and deletes the oldest retained one unless {@code isRunning}. Fails if its
   * identifier is taken, as by a previous allocator.
   */
  public CompletableFuture<Void> insertMove(MoveRecord move, Predicate<Long> isRunning) {
    long expiredMoveId = move.moveId() - RETAINED_MOVE_COUNT;
    KvTransaction transaction = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    transaction.putIfAbsent(toKey(move.moveId()), CODEC.encode(move));
    if (expiredMoveId > 0 && !isRunning.test(expiredMoveId)) {
      transaction.delete(toKey(expiredMoveId));
    }
    return transaction.commit().thenAccept(_ -> {});
  }

  /** Replaces the record of a move. */
  public CompletableFuture<Void> updateMove(MoveRecord move) {
    return writeValue(toKey(move.moveId()), CODEC.encode(move));
  }

  /**
   * Stores the outcome of {@code move}, or deletes its record if it has expired before {@code
   * nextMoveId}.
   */
  CompletableFuture<Void> finishMove(MoveRecord move, long nextMoveId) {
    if (move.moveId() + RETAINED_MOVE_COUNT >= nextMoveId) {
      return updateMove(move);
    }
    KvTransaction transaction = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    transaction.delete(toKey(move.moveId()));
    return transaction.commit().thenAccept(_ -> {});
  }

  public CompletableFuture<SearchMemory> readMemory() {
    return readValue(keyPrefix.concat(MEMORY_KEY))
        .thenApply(value -> value.map(MEMORY_CODEC::decode).orElse(SearchMemory.EMPTY));
  }

  public CompletableFuture<Void> writeMemory(SearchMemory memory) {
    return writeValue(keyPrefix.concat(MEMORY_KEY), MEMORY_CODEC.encode(memory));
  }

  public CompletableFuture<Optional<UncommittedConstraints>> readUncommittedConstraints() {
    return readValue(keyPrefix.concat(UNCOMMITTED_KEY))
        .thenApply(value -> value.map(UNCOMMITTED_CODEC::decode));
  }

  public CompletableFuture<Void> writeUncommittedConstraints(UncommittedConstraints constraints) {
    return writeValue(keyPrefix.concat(UNCOMMITTED_KEY), UNCOMMITTED_CODEC.encode(constraints));
  }

  /** Deletes {@code expected}, unless another record has replaced it. */
  public CompletableFuture<Void> deleteUncommittedConstraints(UncommittedConstraints expected) {
    Bytes key = keyPrefix.concat(UNCOMMITTED_KEY);
    KvTransaction transaction = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    return transaction
        .readForUpdate(List.of(new ReadRequest.Get(key)))
        .thenCompose(
            results -> {
              if (UNCOMMITTED_CODEC.encode(expected).equals(results.getFirst().getValue())) {
                transaction.delete(key);
              }
              return transaction.commit();
            })
        .whenComplete((_, _) -> transaction.rollback())
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> writeValue(Bytes key, Bytes value) {
    KvTransaction transaction = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    transaction.put(key, value);
    return transaction.commit().thenAccept(_ -> {});
  }

  /** Returns the retained moves, oldest first. */
  public CompletableFuture<List<MoveRecord>> listMoves() {
    return listMovesFrom(0);
  }

  CompletableFuture<List<MoveRecord>> listMovesFrom(long firstMoveId) {
    Span span = new Span(toKey(firstMoveId), toKey(Long.MAX_VALUE));
    return client
        .beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, List.of(span))
        .thenCompose(
            snapshot ->
                readMoves(snapshot, span, new ArrayList<>())
                    .whenComplete((_, _) -> snapshot.close()));
  }

  public CompletableFuture<Optional<MoveRecord>> findMove(long moveId) {
    return readValue(toKey(moveId)).thenApply(value -> value.map(CODEC::decode));
  }

  public CompletableFuture<AllocatorPolicy> readPolicy() {
    return readValue(keyPrefix.concat(POLICY_KEY)).thenApply(AllocatorStore::decodePolicy);
  }

  /** Replaces the policy with the result of {@code change}, in one transaction. */
  public CompletableFuture<Void> updatePolicy(UnaryOperator<AllocatorPolicy> change) {
    KvTransaction transaction = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    return replacePolicy(transaction, change)
        .thenCompose(_ -> transaction.commit())
        .whenComplete((_, _) -> transaction.rollback())
        .thenAccept(_ -> {});
  }

  /**
   * Writes the result of {@code change} in {@code transaction}, and returns the previous policy.
   */
  public CompletableFuture<AllocatorPolicy> replacePolicy(
      KvTransaction transaction, UnaryOperator<AllocatorPolicy> change) {
    Bytes key = keyPrefix.concat(POLICY_KEY);
    return transaction
        .readForUpdate(List.of(new ReadRequest.Get(key)))
        .thenApply(
            results -> {
              AllocatorPolicy policy =
                  decodePolicy(Optional.ofNullable(results.getFirst().getValue()));
              transaction.put(key, POLICY_CODEC.encode(change.apply(policy)));
              return policy;
            });
  }

  private static AllocatorPolicy decodePolicy(Optional<Bytes> value) {
    return value.map(POLICY_CODEC::decode).orElse(AllocatorPolicy.DEFAULT);
  }

  private CompletableFuture<Optional<Bytes>> readValue(Bytes key) {
    KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION);
    return snapshot
        .read(List.of(new ReadRequest.Get(key)))
        .whenComplete((_, _) -> snapshot.close())
        .thenApply(results -> Optional.ofNullable(results.getFirst().getValue()));
  }

  private static CompletableFuture<List<MoveRecord>> readMoves(
      KvSnapshot snapshot, Span span, List<MoveRecord> moves) {
    return snapshot
        .read(List.of(new ReadRequest.Scan(span, false, RETAINED_MOVE_COUNT, MAX_SCAN_BYTES)))
        .thenCompose(
            results -> {
              ReadResult result = results.getFirst();
              result.rows().forEach(row -> moves.add(CODEC.decode(row.value())));
              Span resumeSpan = result.resumeSpan();
              return resumeSpan == null
                  ? CompletableFuture.completedFuture(moves)
                  : readMoves(snapshot, resumeSpan, moves);
            });
  }

  private Bytes toKey(long moveId) {
    return keyPrefix.concat(Bytes.wrap(ByteBuffer.allocate(Long.BYTES).putLong(moveId).array()));
  }
}
