package dev.muro.engine.advisory;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.CancellationScope;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.engine.advisory.LockClaim.LeaseId;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.Transactions;
import dev.muro.types.AdvisoryLock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The lock queues and leases in the system group. All methods block.
 *
 * @param grantListener gets each claim that a committed change has granted after a wait
 */
record LockStore(KvClient client, Consumer<LockClaim> grantListener) {
  private static final Codec<LockQueue> QUEUE_CODEC = Codec.ofStored(LockQueue.class);
  private static final Codec<Lease> LEASE_CODEC = Codec.ofStored(Lease.class);
  private static final int PAGE_ROW_COUNT = 1024;
  private static final int PAGE_BYTES = 1 << 20;

  /** The record of a lease, which differs after each renewal. */
  record Lease(LeaseId id, long renewalCount) {}

  static Bytes createLeaseKey(LeaseId id) {
    return new BytesWriter()
        .writeRaw(SystemKeys.ADVISORY_LEASES.start())
        .writeLong(id.node().value())
        .writeLong(id.nonce())
        .toBytes();
  }

  private static Bytes createQueueKey(AdvisoryLock lock) {
    return new BytesWriter()
        .writeRaw(SystemKeys.ADVISORY_LOCKS.start())
        .writeLong(lock.key())
        .writeVarInt(lock.isPair() ? 1 : 0)
        .toBytes();
  }

  /** Returns the queue after {@link LockQueue#addClaim}. Fails if the claim's lease has ended. */
  LockQueue addClaim(LockClaim claim, boolean mayWait) {
    return updateQueues(
            List.of(claim),
            (queue, transaction) -> {
              LockQueue changed = queue.addClaim(claim, mayWait);
              if (!changed.equals(queue)) {
                transaction.requirePresent(createLeaseKey(claim.lease()));
              }
              return changed;
            })
        .getFirst();
  }

  void removeClaims(List<LockClaim> claims) {
    Set<LockClaim> removed = Set.copyOf(claims);
    claims.stream()
        .gather(Gatherers.windowFixed(PAGE_ROW_COUNT))
        .forEach(page -> updateQueues(page, (queue, _) -> queue.removeClaims(removed::contains)));
  }

  void removeMatchingClaims(Predicate<LockClaim> isRemoved) {
    removeClaims(listQueues().stream().flatMap(LockQueue::streamClaims).filter(isRemoved).toList());
  }

  /**
   * Removes {@code claim} if it is in a deadlock. Of the claims in one cycle, only one is removed.
   */
  boolean removeIfDeadlocked(LockClaim claim) {
    return LockQueue.isDeadlocked(claim, listQueues())
        && updateQueues(
                List.of(claim),
                (queue, transaction) ->
                    LockQueue.isDeadlocked(
                            claim, scanRecords(transaction, SystemKeys.ADVISORY_LOCKS, QUEUE_CODEC))
                        ? queue.removeClaims(claim::equals)
                        : queue)
            .getFirst()
            .streamClaims()
            .noneMatch(claim::equals);
  }

  LockQueue readQueue(AdvisoryLock lock) {
    return readRecords(Span.ofKey(createQueueKey(lock)), QUEUE_CODEC).stream()
        .findFirst()
        .orElse(LockQueue.EMPTY);
  }

  List<LockQueue> listQueues() {
    return readRecords(SystemKeys.ADVISORY_LOCKS, QUEUE_CODEC);
  }

  List<Lease> listLeases() {
    return readRecords(SystemKeys.ADVISORY_LEASES, LEASE_CODEC);
  }

  void createLease(LeaseId id) {
    runTransaction(
        transaction -> {
          transaction.put(createLeaseKey(id), LEASE_CODEC.encode(new Lease(id, 0)));
          return true;
        });
  }

  /** Returns false if the lease {@code id} has ended. */
  boolean renewLease(LeaseId id) {
    return runTransaction(
        transaction -> {
          Lease lease = lockLease(transaction, id);
          if (lease != null) {
            transaction.put(
                createLeaseKey(id), LEASE_CODEC.encode(new Lease(id, lease.renewalCount() + 1)));
          }
          return lease != null;
        });
  }

  /** Deletes {@code lease}, unless it has been renewed. */
  void deleteLease(Lease lease) {
    runTransaction(
        transaction -> {
          if (lease.equals(lockLease(transaction, lease.id()))) {
            transaction.delete(createLeaseKey(lease.id()));
          }
          return true;
        });
  }

  private static @Nullable Lease lockLease(KvTransaction transaction, LeaseId id) {
    Bytes value =
        Futures.await(transaction.readForUpdate(List.of(new ReadRequest.Get(createLeaseKey(id)))))
            .getFirst()
            .getValue();
    return value == null ? null : LEASE_CODEC.decode(value);
  }

  /** Commits what {@code change} makes of the queues of {@code claims}, and returns the results. */
  private List<LockQueue> updateQueues(
      List<LockClaim> claims, BiFunction<LockQueue, KvTransaction, LockQueue> change) {
    List<Bytes> keys =
        claims.stream().map(claim -> createQueueKey(claim.lock())).distinct().toList();
    List<LockClaim> grantedClaims = new ArrayList<>();
    List<LockQueue> results =
        runTransaction(
            transaction -> {
              grantedClaims.clear();
              List<LockQueue> queues = new ArrayList<>();
              for (ReadResult stored :
                  Futures.await(
                      transaction.readForUpdate(
                          keys.stream().<ReadRequest>map(ReadRequest.Get::new).toList()))) {
                Bytes key = keys.get(queues.size());
                Bytes value = stored.getValue();
                LockQueue previous = value == null ? LockQueue.EMPTY : QUEUE_CODEC.decode(value);
                LockQueue queue = change.apply(previous, transaction);
                if (queue.equals(LockQueue.EMPTY)) {
                  transaction.delete(key);
                } else if (!queue.equals(previous)) {
                  transaction.put(key, QUEUE_CODEC.encode(queue));
                }
                queue.granted().stream()
                    .filter(previous.waiting()::contains)
                    .forEach(grantedClaims::add);
                queues.add(queue);
              }
              return queues;
            });
    grantedClaims.forEach(grantListener);
    return results;
  }

  /** The session's cancellation and lock timeout apply only to the wait between transactions. */
  private <T> T runTransaction(Function<KvTransaction, T> body) {
    return CancellationScope.callUncancellable(
        () -> Transactions.runWithRetries(client, KvClient.ANY_SCHEMA_VERSION, body).value());
  }

  private <T> List<T> readRecords(Span span, Codec<T> codec) {
    try (KvSnapshot snapshot =
        Futures.await(client.beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, List.of(span)))) {
      return scanRecords(snapshot, span, codec);
    }
  }

  private static <T> List<T> scanRecords(KvReader reader, Span span, Codec<T> codec) {
    List<T> records = new ArrayList<>();
    Span remainder = span;
    while (remainder != null) {
      ReadResult page =
          Futures.await(
                  reader.read(
                      List.of(new ReadRequest.Scan(remainder, false, PAGE_ROW_COUNT, PAGE_BYTES))))
              .getFirst();
      page.rows().forEach(row -> records.add(codec.decode(row.value())));
      remainder = page.resumeSpan();
    }
    return records;
  }
}
