package dev.muro.table;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.txn.api.ConditionFailedException;
import dev.muro.txn.api.DeltaDeclinedException;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a delta on the copy of its row in a shadow, so that a rewrite does not make a hot row's
 * updates wait for each other. A row without a copy needs the ordinary execution, which writes one.
 *
 * @param switched the catalog in which the shadow is the table
 * @param program the delta's assignments without its conditions, which the row itself decides
 */
record ShadowDelta(Catalog switched, Shadow shadow, Bytes program) {
  /**
   * Returns null if no copy needs the delta. One in a delete-only shadow is overwritten by the
   * backfill or is never read again, and a delta changes no key.
   */
  static @Nullable ShadowDelta compile(Catalog catalog, TableDescriptor table, RowProgram source) {
    Shadow shadow = table.shadow();
    if (shadow == null || !shadow.isWritten() || shadow.table().id() == table.id()) {
      return null;
    }
    return new ShadowDelta(
        Rewrites.switchForms(catalog, shadow.rewriteId()),
        shadow,
        RowProgram.CODEC.encode(
            new RowProgram(Expression.Constant.TRUE, source.assignments(), List.of())));
  }

  /**
   * Locks the presence of the copy of the row with the primary key of {@code keyRow}, and returns
   * its key or null.
   */
  @Nullable Bytes lockCopy(KvTransaction transaction, Bytes rowKey, @Nullable Object[] keyRow) {
    int formId = shadow.table().id();
    Bytes key =
        shadow.changesPath()
            ? new KeyPredictor(
                    switched, indexKey -> Futures.await(transaction.peekValue(indexKey)).getValue())
                .predictKey(switched.getTable(formId), keyRow)
            : StorageKeys.createKey(formId, StorageKeys.getSuffix(rowKey));
    return key != null && Futures.await(transaction.lockPresence(List.of(key))) ? key : null;
  }

  /** Applies {@code amounts} to the copy at {@code key}, which {@link #lockCopy} has returned. */
  void updateCopy(
      KvTransaction transaction,
      Bytes key,
      RowDelta amounts,
      EvaluationContext arguments,
      boolean deferChecks) {
    Bytes delta = RowOperation.encode(amounts, program, arguments);
    boolean isAdded =
        deferChecks
            ? transaction.addDeltaAtCommit(key, delta)
            : tryReserveDelta(transaction, key, delta);
    if (!isAdded) {
      Bytes value =
          Futures.await(transaction.readForUpdate(List.of(new ReadRequest.Get(key))))
              .getFirst()
              .getValue();
      if (value == null) {
        throw new ConditionFailedException(key);
      }
      transaction.put(key, new RowTransformer().applyDelta(value, delta));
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
