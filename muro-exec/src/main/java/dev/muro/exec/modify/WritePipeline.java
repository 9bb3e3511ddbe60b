package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.ReferentialAction;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.exec.modify.WriteStrategy.LateFailure;
import dev.muro.exec.modify.WriteStrategy.Shape;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.sql.SqlErrors;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.write.PostponedChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.StatementSnapshot;
import dev.muro.types.EvaluationContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link WriteStrategy} of each write of one statement, and owns its end-of-statement
 * queue: first the referential actions, then the foreign key checks, then the AFTER triggers.
 */
public final class WritePipeline implements AutoCloseable {
  /** Keys that exchange their values can cascade around a cycle of foreign keys without end. */
  private static final int MAX_UPDATE_CASCADE_COUNT = 100_000;

  /** Learns of the changes that a statement has not yet written, which its routines must see. */
  @FunctionalInterface
  public interface ChangeListener {
    /** {@code writer} writes the {@code changes} so far. */
    void addWriter(RowChanges changes, TableWriter checker, Runnable writer);
  }

  private final Catalog catalog;
  private final KvTransaction transaction;
  private final KeyHints hints;
  private final EvaluationContext evaluation;
  private final LateFailure lateFailure;
  private final PostponedChecks queue;
  private final boolean allowsOrphans;
  private @Nullable ChangeListener listener;

  /** Null until a modification has triggers or referential actions. */
  private @Nullable EventState events;

  /** {@code modifications} are those whose referential actions have yet to run. */
  private record EventState(
      TaskContext context, TriggerQueue triggers, Deque<RowEvents> modifications) {}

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
    return openWriter(shape, null, evaluation);
  }

  /**
   * As above, without the checks that the referential actions of {@code actions} make redundant.
   */
  TableWriter openWriter(Shape shape, @Nullable CompiledActions actions) {
    return openWriter(shape, actions, evaluation);
  }

  /** As above, for checks that run in {@code writerEvaluation}. */
  TableWriter openWriter(
      Shape shape, @Nullable CompiledActions actions, EvaluationContext writerEvaluation) {
    TableWriter writer =
        new TableWriter(
            catalog,
            transaction,
            hints,
            writerEvaluation,
            WriteStrategy.choose(shape, lateFailure).getDeferredChecks());
    writer.setPostponedChecks(queue);
    if (allowsOrphans) {
      writer.allowOrphans();
    }
    if (actions != null && allowsOrphans) {
      for (TriggeredActions.Reference reference : actions.definition.references()) {
        // A default or a trigger can keep the removed key.
        if (reference.action() != ReferentialAction.SET_DEFAULT
            && reference.findActions(catalog).triggers().stream()
                .noneMatch(TriggerDescriptor::isBefore)) {
          writer.skipRemovedKeyCheck(reference.source(), reference.key());
        }
      }
    }
    return writer;
  }

  public void setChangeListener(ChangeListener newListener) {
    listener = newListener;
  }

  /**
   * Makes the statement fail with 27000 if it changes a row of {@code tableIds} that one of its
   * BEFORE triggers has changed. It must precede the statement's reads.
   */
  public void watchRows(TaskContext context, Set<Integer> tableIds) {
    getTriggerQueue(context).watchRows(tableIds);
  }

  /** Empties the queue after the statement's last write, and throws the first violation. */
  public void finishStatement() {
    EventState state = events;
    if (state != null) {
      state.triggers().close();
      runReferentialActions(state);
    }
    queue.finishChecks();
    if (state != null) {
      state.triggers().fireAfterTriggers();
    }
  }

  @Override
  public void close() {
    if (events != null) {
      events.triggers().close();
    }
  }

  Catalog getCatalog() {
    return catalog;
  }

  TriggerQueue getTriggerQueue(TaskContext context) {
    if (events == null) {
      events = new EventState(context, new TriggerQueue(context), new ArrayDeque<>());
    }
    return events.triggers();
  }

  /** As {@link TriggerQueue#checkUnchanged}. */
  void checkUnchanged(TableDescriptor table, @Nullable Object[] row) {
    if (events != null) {
      events.triggers().checkUnchanged(table, row);
    }
  }

  void publishChanges(RowChanges changes, TableWriter checker, Runnable writer) {
    requireNonNull(listener, "listener").addWriter(changes, checker, writer);
  }

  /** Queues what follows a modification whose rows are complete. */
  void finishModification(RowEvents modification) {
    requireNonNull(events).triggers().finishModification(modification);
    events.modifications().add(modification);
  }

  private void runReferentialActions(EventState state) {
    int updateCount = 0;
    while (!state.modifications().isEmpty()) {
      RowEvents modification = state.modifications().remove();
      TriggeredActions actions = modification.getActions().definition;
      boolean isUpdate = actions.event() == TriggerDescriptor.Event.UPDATE;
      for (int index = 0; index < actions.references().size(); index++) {
        RowSpool keyChanges = modification.getKeyChanges(index);
        if (keyChanges.isEmpty()) {
          continue;
        }
        if (isUpdate && ++updateCount > MAX_UPDATE_CASCADE_COUNT) {
          throw SqlErrors.createTooComplex(
              "ON UPDATE actions ran more than " + MAX_UPDATE_CASCADE_COUNT + " times");
        }
        if (!allowsOrphans && (isUpdate || queue.hasPendingChecks())) {
          throw new PendingRewriteException(
              Rewrites.streamPathRewrites(catalog).findFirst().orElseThrow(),
              SqlErrors.createUnsupported(
                  "a referential action during the rewrite of a clustering path"));
        }
        runAction(state.context(), actions.table(), actions.references().get(index), keyChanges);
      }
    }
  }

  private void runAction(
      TaskContext context,
      TableDescriptor target,
      TriggeredActions.Reference reference,
      RowSpool keyChanges) {
    ReferentialActionHost host = evaluation.getAttachment(ReferentialActionHost.class);
    int ownerId =
        AccessControl.getOwnerId(catalog, SecuredObject.ofTable(reference.source().name()));
    try (StatementSnapshot snapshot =
        host.getStableReadSpans().isEmpty()
            ? null
            : transaction.openStatementSnapshot(host.getStableReadSpans())) {
      new ReferentialActionRunner(
              this,
              context.withEvaluation(host.createActionEvaluation(ownerId, snapshot)),
              target,
              reference)
          .runAction(keyChanges);
    }
  }
}
