package dev.muro.exec.modify;

import dev.muro.catalog.Catalog;
import dev.muro.exec.modify.WriteStrategy.LateFailure;
import dev.muro.exec.modify.WriteStrategy.Shape;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.write.PostponedChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.KvTransaction;
import dev.muro.types.EvaluationContext;
import java.util.OptionalInt;

/**
 * Applies the {@link WriteStrategy} of each write of one statement, and owns its end-of-statement
 * queue.
 */
public final class WritePipeline {
  private final Catalog catalog;
  private final KvTransaction transaction;
  private final KeyHints hints;
  private final EvaluationContext evaluation;
  private final LateFailure lateFailure;
  private final PostponedChecks queue;
  private final boolean allowsOrphans;

  /** With {@code allowsOrphans}, rows are stored without their parent until the statement ends. */
  public WritePipeline(
      Catalog catalog,
      KvTransaction transaction,
      KeyHints hints,
      EvaluationContext evaluation,
      LateFailure lateFailure,
      PostponedChecks queue,
      boolean allowsOrphans) {
    this.catalog = catalog;
    this.transaction = transaction;
    this.hints = hints;
    this.evaluation = evaluation;
    this.lateFailure = lateFailure;
    this.queue = queue;
    this.allowsOrphans = allowsOrphans;
  }

  /**
   * Returns the row count, or empty and without an effect if the gateway must execute {@code
   * update}.
   */
  public OptionalInt tryUpdateAtLeader(DeferredUpdate update) {
    OptionalInt rowCount =
        switch (chooseStrategy(update)) {
          case UPDATE_AT_COMMIT ->
              update.bufferUpdate(transaction, hints, evaluation)
                  ? OptionalInt.of(1)
                  : OptionalInt.empty();
          case RESERVED_DELTA -> update.reserveUpdate(transaction, hints, evaluation);
          case CHECKS_AT_COMMIT, UNIQUE_CHECKS_AT_COMMIT, LOCKING -> OptionalInt.empty();
        };
    ReplacedRowTracker tracker = ReplacedRowTracker.findActive(evaluation);
    if (tracker != null && rowCount.orElse(0) > 0) {
      tracker.recordReplacement(update.getTable(), update.evaluatePrimaryKey(evaluation));
    }
    return rowCount;
  }

  WriteStrategy chooseStrategy(DeferredUpdate update) {
    return WriteStrategy.choose(
        update.isDelta() ? Shape.POINT_DELTA : Shape.POINT_UPDATE, lateFailure);
  }

  /** Returns the writer that checks and stores the rows of one modification. */
  public TableWriter openWriter(Shape shape) {
    TableWriter writer =
        new TableWriter(
            catalog,
            transaction,
            hints,
            evaluation,
            WriteStrategy.choose(shape, lateFailure).getDeferredChecks());
    writer.setPostponedChecks(queue);
    if (allowsOrphans) {
      writer.allowOrphans();
    }
    return writer;
  }

  /** Runs the queued checks after the statement's last write, and throws the first violation. */
  public void finishStatement() {
    queue.finishChecks();
  }
}
