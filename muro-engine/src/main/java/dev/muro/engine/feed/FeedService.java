package dev.muro.engine.feed;

import dev.muro.catalog.Catalog;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.pgwire.engine.ReplicationSession;
import dev.muro.types.Lsns;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's part in logical replication: it serves consumers, and its replicas' changes to all
 * nodes.
 */
public final class FeedService {
  /** A consumer has three sorters of this size. */
  private static final long SORTER_BYTES = 16 << 20;

  /** A slot, with the {@code status} of its owner's claim. */
  public record SlotDescription(
      ReplicationSlot slot, @Nullable String lossReason, SessionClaims.Status status) {}

  private final FeedContext context;
  private final SlotStore store;
  private final SessionClaims claims;
  private final SnapshotExports exports;
  private final Rpc<HistoryRequest, HistoryRequest.Response> rpc;

  /** Starts to answer other nodes. */
  public FeedService(FeedContext context) {
    this.context = context;
    store = new SlotStore(context);
    claims = new SessionClaims(context);
    exports = new SnapshotExports(context, claims);
    rpc =
        new Rpc<>(
            context.environment(),
            context.transport(),
            Service.CHANGES,
            Codec.of(HistoryRequest.class),
            Codec.of(HistoryRequest.Response.class));
    rpc.serve(
        (_, request) ->
            CompletableFuture.supplyAsync(
                new HistoryReader(context.changes(), request)::readPage, context.executor()));
  }

  /** {@code privilegeCatalog} returns a catalog with every revocation, or fails with 57P03. */
  public ReplicationSession createSession(int processId, Supplier<Catalog> privilegeCatalog) {
    return new SlotSession(this, processId, privilegeCatalog);
  }

  /**
   * Returns a collector of the transactions above {@code timestamp}. The caller keeps their
   * versions.
   */
  public ChangeCollector createCollector(List<String> publicationNames, long timestamp) {
    return createCollector(publicationNames, timestamp, SORTER_BYTES);
  }

  /** As above, with sorters that spill above {@code sorterBytes}. */
  public ChangeCollector createCollector(
      List<String> publicationNames, long timestamp, long sorterBytes) {
    return new ChangeCollector(
        context, new HistoryFetcher(context, rpc), publicationNames, timestamp, sorterBytes);
  }

  /** Returns all slots, except the temporary ones whose session has ended. Blocks. */
  public List<SlotDescription> describeSlots() {
    return store.listSlots().stream()
        .map(
            slot ->
                new SlotDescription(
                    slot, slot.findLossReason(context.getClusterId()), queryOwner(slot)))
        .filter(
            each ->
                !each.slot().isTemporary() || each.status().state() != SessionClaims.State.ENDED)
        .toList();
  }

  /** Blocks. */
  SessionClaims.Status queryOwner(ReplicationSlot slot) {
    ReplicationSlot.Owner owner = slot.owner();
    return owner == null
        ? new SessionClaims.Status(SessionClaims.State.ENDED, Lsns.INVALID)
        : Futures.await(claims.queryClaim(owner.node(), owner.token()));
  }

  public SnapshotExports getExports() {
    return exports;
  }

  FeedContext getContext() {
    return context;
  }

  SlotStore getStore() {
    return store;
  }

  SessionClaims getClaims() {
    return claims;
  }
}
