package dev.muro.table.rewrite;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.table.delta.RowTransformer;
import dev.muro.table.hint.KeyPredictor;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.DeltaDeclinedException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a delta on the copy of its row in a shadow, so that a rewrite does not make a hot row's
 * updates wait for each other. A row without a copy needs the ordinary execution, which writes one.
 *
 * @param switched the catalog in which the shadow is the table
 */
public record ShadowDelta(Catalog switched, Shadow shadow) {
  /**
   * Returns null if no copy needs the delta. One in a delete-only shadow is overwritten by the
   * backfill or is never read again, and a delta changes no key.
   */
  public static @Nullable ShadowDelta compile(Catalog catalog, TableDescriptor table) {
    Shadow shadow = table.shadow();
    if (shadow == null || !shadow.isWritten() || shadow.table().id() == table.id()) {
      return null;
    }
    return new ShadowDelta(Rewrites.switchForms(catalog, shadow.rewriteId()), shadow);
  }

  /**
   * Locks the presence of the copy of the row with the primary key of {@code keyRow}, and returns
   * its key or null.
   */
  public @Nullable Bytes lockCopy(
      KvTransaction transaction, Bytes rowKey, @Nullable Object[] keyRow) {
    int formId = shadow.table().id();
    Bytes key =
        shadow.changesPath()
            ? new KeyPredictor(
                    switched, indexKey -> Futures.await(transaction.peekValue(indexKey)).getValue())
                .predictKey(switched.getTable(formId), keyRow)
            : StorageKeys.createKey(formId, StorageKeys.getSuffix(rowKey));
    return key != null && Futures.await(transaction.lockPresence(List.of(key))) ? key : null;
  }

  /**
   * Repeats {@code delta}, which the row at {@code rowKey} has, on the result of {@link #lockCopy}.
   * It keeps its conditions, because at the switch the next catalog version admits its own deltas
   * on that copy.
   */
  public void updateCopy(
      KvTransaction transaction, Bytes rowKey, Bytes copyKey, Bytes delta, boolean deferChecks) {
    boolean isAdded =
        deferChecks
            ? transaction.addDeltaAtCommit(copyKey, delta)
            : tryReserveDelta(transaction, copyKey, delta);
    if (!isAdded) {
      // A copy can be outdated before the backfill. With both locked, the read of the row tests the
      // conditions again.
      List<ReadRequest> reads = List.of(new ReadRequest.Get(rowKey), new ReadRequest.Get(copyKey));
      Bytes value = Futures.await(transaction.readForUpdate(reads)).getLast().getValue();
      if (value == null) {
        throw new ConditionFailedException(copyKey);
      }
      transaction.put(copyKey, new RowTransformer().applyDelta(value, delta));
    }
  }

  private static boolean tryReserveDelta(KvTransaction transaction, Bytes key, Bytes delta) {
    try {
      return Futures.await(transaction.reserveDelta(key, delta));
    } catch (DeltaDeclinedException _) {
      return false;
    }
  }
}
