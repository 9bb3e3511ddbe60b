package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Codec;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.schema.lease.OpenTransactions;
import dev.muro.schema.rewrite.RewriteContext;
import dev.muro.schema.rewrite.RewriteProtocol.CountTransactions;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the key spaces that the catalog no longer has, once no open snapshot can read them. Those
 * that must wait are recorded in the system group. All methods but {@link #recordSpans} block.
 */
public final class DroppedSpanCollector {
  private static final Logger LOG = LoggerFactory.getLogger(DroppedSpanCollector.class);
  private static final int MAX_RECORDS_PER_ROUND = 1024;
  private static final int MAX_BYTES_PER_ROUND = 1 << 20;

  /** No catalog from {@code version} on uses {@code spans}. */
  public record DroppedSpans(long version, List<Span> spans) {
    static final Codec<DroppedSpans> CODEC = Codec.ofStored(DroppedSpans.class);

    /** Fails with XX000 if {@code catalog} uses one of the spans or can still allocate it. */
    public void checkUnused(Catalog catalog) {
      if (getEndKeySpaceId() > catalog.nextKeySpaceId()
          || !catalog.selectUsedSpans(spans).isEmpty()) {
        throw new MuroException(
            SqlState.INTERNAL_ERROR, "the catalog uses or can allocate a key space of " + this);
      }
    }

    /** Returns the identifier after the highest key space that a catalog allocates. */
    private int getEndKeySpaceId() {
      return spans.stream()
          .mapToInt(span -> StorageKeys.getKeySpaceId(span.end()))
          .filter(endId -> endId <= Catalog.FIRST_RESERVED_KEY_SPACE)
          .reduce(0, Math::max);
    }
  }

  private final RewriteContext context;

  public DroppedSpanCollector(RewriteContext context) {
    this.context = context;
  }

  /** Leaves {@code dropped} to {@link #clearRecordedSpans}, if {@code transaction} commits. */
  public static void recordSpans(KvTransaction transaction, DroppedSpans dropped) {
    transaction.put(
        SystemKeys.createDroppedSpansKey(dropped.version()), DroppedSpans.CODEC.encode(dropped));
  }

  /** Clears the recorded spans in the order of their versions, up to the first with a reader. */
  public void clearRecordedSpans() {
    ReadRequest scan =
        new ReadRequest.Scan(
            SystemKeys.DROPPED_SPANS, false, MAX_RECORDS_PER_ROUND, MAX_BYTES_PER_ROUND);
    for (KeyValue row : context.store().readFresh(scan).value().rows()) {
      DroppedSpans dropped = DroppedSpans.CODEC.decode(row.value());
      // A bulk load can still commit a version that does not exist yet.
      if (dropped.version() > context.store().getCache().getCatalog().version()
          || !tryClearRecord(row.key(), resolveReservation(row.key(), dropped))) {
        return;
      }
    }
  }

  /**
   * A reservation names the first version that can use its spans, and the holds of backups need one
   * after the last. This stores the current version in its place, once.
   */
  private DroppedSpans resolveReservation(Bytes key, DroppedSpans dropped) {
    Bytes versionKey = SystemKeys.createDroppedSpansKey(dropped.version());
    if (key.equals(versionKey) || !key.startsWith(versionKey)) {
      return dropped;
    }
    DroppedSpans unused = selectUnusedSpans(dropped);
    if (!unused.spans().isEmpty() && unused.version() > dropped.version()) {
      context
          .store()
          .writeSystemKeys(
              transaction -> {
                transaction.requirePresent(key);
                transaction.put(key, DroppedSpans.CODEC.encode(unused));
              });
    }
    return unused;
  }

  /** Like {@link #tryClearSpans}, and deletes the record at {@code key} with its data. */
  public boolean tryClearRecord(Bytes key, DroppedSpans dropped) {
    boolean isCleared =
        tryClearSpans(dropped, () -> context.store().readFresh(key).value().isPresent());
    if (isCleared) {
      context.store().removeConstraints(dropped.spans(), removal -> removal.requirePresent(key));
      context.store().writeSystemKeys(transaction -> transaction.delete(key));
    }
    return isCleared;
  }

  /**
   * Clears {@code dropped}, or returns false if a backup or a snapshot may read it.
   *
   * @param isPending reads whether the clearing is still due. Once another node has completed it, a
   *     restore can use the spans again, under a catalog that does not list them
   */
  public boolean tryClearSpans(DroppedSpans dropped, BooleanSupplier isPending) {
    DroppedSpans unused = selectUnusedSpans(dropped);
    if (unused.spans().isEmpty() || !isPending.getAsBoolean()) {
      return true;
    }
    ReadResult holds =
        context
            .store()
            .readFresh(
                new ReadRequest.Scan(
                    SystemKeys.CLEARING_HOLDS, false, MAX_RECORDS_PER_ROUND, MAX_BYTES_PER_ROUND))
            .value();
    if (holds.resumeSpan() != null
        || holds.rows().stream()
            .anyMatch(hold -> new BytesReader(hold.value()).readLong() < dropped.version())) {
      return false;
    }
    CountTransactions request =
        new CountTransactions(0, unused.version(), List.of(), unused.spans());
    List<OpenTransactions.Counts> counts = context.countTransactions(request);
    if (counts.stream().anyMatch(node -> node.affectedCount() > 0)
        || context.outageRetention().shouldRetainData(context, counts.size())) {
      return false;
    }
    Futures.await(context.client().fence(unused.spans(), unused.version()));
    Futures.await(context.client().clearSpans(unused.spans(), unused.version()));
    return true;
  }

  /**
   * Returns the part of {@code dropped} that no table uses or will ever use. The reservation of a
   * committed bulk load is in use. A record that an earlier release stored can name key spaces that
   * were allocated again, or still can be.
   */
  private DroppedSpans selectUnusedSpans(DroppedSpans dropped) {
    CatalogStore store = context.store();
    store.awaitVersion(dropped.version());
    int endId = dropped.getEndKeySpaceId();
    if (store.getCache().getCatalog().nextKeySpaceId() < endId) {
      store.changeCatalog(
          stored ->
              stored.withCatalog(stored.catalog().raiseNextKeySpaceId(endId).incrementVersion()));
    }
    StoredCatalog stored = store.getCache().getCurrent();
    Set<Span> used = stored.catalog().selectUsedSpans(dropped.spans());
    stored.rewrites().stream()
        .filter(job -> job.phase() == RewriteJob.Phase.CLEARING)
        .flatMap(job -> Rewrites.listShadowSpans(stored.catalog(), job.id()).stream())
        .forEach(used::remove);
    if (!used.isEmpty()) {
      LOG.info(
          "a record of version {} names {}, which tables use; they are not cleared",
          dropped.version(),
          used);
    }
    return new DroppedSpans(
        stored.catalog().version(),
        dropped.spans().stream().filter(span -> !used.contains(span)).toList());
  }
}
