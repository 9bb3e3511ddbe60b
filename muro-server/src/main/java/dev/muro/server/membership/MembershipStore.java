package dev.muro.server.membership;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.Membership;
import dev.muro.schema.store.SystemKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The member record in the system group. All methods block, and fail with a {@link MuroException}.
 */
final class MembershipStore {
  private static final Codec<Membership> CODEC = Codec.ofStored(Membership.class);
  private static final List<ReadRequest> READ = List.of(new ReadRequest.Get(SystemKeys.MEMBERSHIP));

  private final RunningNode node;
  private final KvClient client;

  MembershipStore(RunningNode node) {
    this.node = node;
    this.client = node.client().withoutSampling();
  }

  /**
   * Commits the result of {@code change}, and publishes and returns it. {@code change} gets the
   * locked record, and the transaction for further reads and writes.
   */
  Membership updateMembership(BiFunction<Membership, KvTransaction, Membership> change) {
    KvTransaction transaction = client.begin(KvClient.ANY_SCHEMA_VERSION, null);
    try {
      Membership updated =
          change.apply(mergeWithLocal(decodeRecord(transaction.readForUpdate(READ))), transaction);
      transaction.put(SystemKeys.MEMBERSHIP, CODEC.encode(updated));
      Futures.await(transaction.commit());
      return node.publishMembership(updated);
    } finally {
      transaction.rollback();
    }
  }

  /** Stores the gossiped removals, and publishes a change whose node ended after its commit. */
  void synchronizeRecord() {
    Membership stored;
    try (KvSnapshot snapshot = client.beginAdaptiveSnapshot(KvClient.ANY_SCHEMA_VERSION)) {
      stored = decodeRecord(snapshot.read(READ));
    }
    if (!node.topology().getMembership().equals(stored)) {
      updateMembership((membership, _) -> membership);
    }
  }

  private static @Nullable Membership decodeRecord(CompletableFuture<List<ReadResult>> read) {
    Bytes value = Futures.await(read).getFirst().getValue();
    return value == null ? null : CODEC.decode(value);
  }

  /** Ignores the record of a predecessor, which the system group has after a recovery. */
  private Membership mergeWithLocal(@Nullable Membership stored) {
    Membership local = node.topology().getMembership();
    return stored != null && stored.clusterId() == local.clusterId() ? local.merge(stored) : local;
  }
}
