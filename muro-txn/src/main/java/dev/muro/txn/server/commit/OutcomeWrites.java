package dev.muro.txn.server.commit;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.server.GroupContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * What the outcome of a prepare makes visible at its leader. An abort has results too: it may let
 * queued deltas into the store, which lacks them until then.
 *
 * @param hasDeltaResults whether a result may include deltas with higher timestamps
 */
public record OutcomeWrites(PendingEntry.Writes writes, boolean hasDeltaResults) {
  /**
   * Evaluates {@code writes} on the rows of {@code rowReader}.
   *
   * @param timestamp the commit timestamp, or {@code Resolve.ABORTED}
   * @param mayEvaluate whether the log may get stored entries in place of the writes
   */
  public static OutcomeWrites evaluateWrites(
      GroupContext group,
      List<Write> writes,
      long timestamp,
      boolean mayEvaluate,
      Function<Bytes, LatestRow> rowReader) {
    boolean committed = timestamp != Request.Resolve.ABORTED;
    if (writes instanceof PackedWrites) {
      return new OutcomeWrites(
          new PendingEntry.Writes(committed ? writes : List.of(), writes, List.of()), false);
    }
    boolean evaluates = committed && mayEvaluate;
    boolean hasDeltaResults = false;
    List<Write> results = new ArrayList<>(writes.size());
    List<Write> logged = new ArrayList<>(writes.size());
    for (Write write : writes) {
      LatestRow row =
          write.isDelta() || (evaluates && LatestRow.mayEvaluate(write))
              ? rowReader.apply(write.key())
              : null;
      Write result = committed && !write.isDelta() ? write : null;
      Bytes value = row == null ? null : row.value();
      if (write.isDelta() && value != null) {
        hasDeltaResults = true;
        result =
            new Write(
                write.key(),
                committed ? group.transformer().applyDelta(value, write.getDelta()) : value);
      }
      if (result != null) {
        Write evaluated =
            evaluates && row != null && LatestRow.mayEvaluate(result)
                ? row.tryEvaluate(
                    requireNonNull(result.value()),
                    timestamp,
                    group.getLimits().collectionThreshold())
                : null;
        results.add(result);
        logged.add(evaluated == null ? write : evaluated);
      }
    }
    return new OutcomeWrites(new PendingEntry.Writes(results, writes, logged), hasDeltaResults);
  }
}
