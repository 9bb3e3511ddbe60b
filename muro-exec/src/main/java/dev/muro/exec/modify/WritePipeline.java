package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.PendingRewriteException;
import dev.muro.catalog.ReferentialAction;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.common.Span;
import dev.muro.exec.modify.WriteStrategy.LateFailure;
import dev.muro.exec.modify.WriteStrategy.Shape;
import dev.muro.exec.operator.TaskContext;
import dev.muro.sql.SqlErrors;
import dev.muro.table.delta.DeferredUpdate;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.write.PostponedChecks;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.StatementSnapshot;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link WriteStrategy} of each write of one statement, and owns its end-of-statement
 * queue of AFTER triggers, referential actions and foreign key checks.
 */
public final class WritePipeline implements AutoCloseable {
  /** Learns of the changes that a statement has not yet written, which its routines must see. */
  public interface ChangeListener {
    /** {@code writer} writes the {@code changes} so far. */
    void addWriter(RowChanges changes, TableWriter checker, Runnable writer);

    /** Forgets {@code changes}, which have no further rows. */
    void removeWriter(RowChanges changes);

    /** Runs all writers. */
    void writeAll();

    /** Returns a number that grows whenever a routine of the statement writes {@code table}. */
    long getNestedWriteCount(TableDescriptor table);

    /** Lets the statement's routines read rows without their parent, or returns false. */
    boolean tryAllowOrphans();

    /** Returns whether the statement calls routines, which include its triggers. */
    boolean callsRoutines();

    boolean isInRoutine();
  }

  private final Catalog catalog;
  private final KvTransaction transaction;
  private final KeyHints hints;
  private final EvaluationContext evaluation;
  private final LateFailure lateFailure;
  private final PostponedChecks queue;
  private boolean allowsOrphans;

  /** Whether every modification queues its events, even one that sets nothing off. */
  private boolean recordsEvents;

  private boolean mayRunActions;

  /** Whether the first modification starts {@link #recentWrites}. */
  private boolean needsRecentWrites;

  private ReplacedRowTracker.@Nullable Subscription recentWrites;

  /** The writers that were opened without {@link #allowsOrphans} while it records events. */
  private final List<TableWriter> writers = new ArrayList<>(0);

  private @Nullable ChangeListener listener;

  /** Null until a modification has triggers or referential actions. */
  private @Nullable EventState events;

  private record EventState(TaskContext context, TriggerQueue triggers) {}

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
    TableDescriptor table = update.getTable();
    boolean mayBeOrphan = !table.listKeysWithOrphans().isEmpty();
    if (mayBeOrphan
        && ReplacedRowTracker.isPossibleOrphan(
            evaluation, table, update.evaluatePrimaryKey(evaluation))) {
      return OptionalInt.empty();
    }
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
      tracker.recordReplacement(table, update.evaluatePrimaryKey(evaluation));
    }
    if (mayBeOrphan && rowCount.orElse(0) > 0) {
      ReplacedRowTracker.recordPossibleOrphan(
          evaluation, table, update.evaluatePrimaryKey(evaluation));
    }
    return rowCount;
  }

  /** Returns how many rows {@link #tryAddDeltas} can take at most for {@code update}. */
  public int getMaxDeltaCount(DeferredUpdate update) {
    return update.isDelta()
            && update.getTable().listKeysWithOrphans().isEmpty()
            && ReplacedRowTracker.findActive(evaluation) == null
        ? transaction.getMaxDeltaCount()
        : 0;
  }

  /** Applies {@link DeferredUpdate#addDeltas} with the strategy of a single delta. */
  public @Nullable BitSet tryAddDeltas(
      DeferredUpdate update, List<EvaluationContext> evaluations, int maxSkippedCount) {
    boolean areReserved = chooseStrategy(update) == WriteStrategy.RESERVED_DELTA;
    return update.addDeltas(transaction, hints, evaluations, areReserved, maxSkippedCount);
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
    } else if (recordsEvents) {
      writers.add(writer);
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

  /**
   * Queues the events of all modifications if one of {@code modifiers} sets something off, or if
   * one may reference a key that another removes under RESTRICT, or if only the queue has the order
   * of their checks.
   */
  public void prepareEvents(List<RowModifier> modifiers, boolean mayViolateRestriction) {
    recordsEvents =
        mayViolateRestriction
            || RowModifier.interleavesKeyChecks(modifiers)
            || modifiers.stream().anyMatch(RowModifier::hasTriggeredActions)
            || (!modifiers.isEmpty() && ReplacedRowTracker.tracksRecentWrites(evaluation));
    needsRecentWrites =
        recordsEvents
            && modifiers.stream().anyMatch(RowModifier::removesReferencedKeys)
            && requireNonNull(listener, "listener").callsRoutines();
    mayRunActions =
        recordsEvents && modifiers.stream().anyMatch(RowModifier::hasReferentialActions);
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
      prepareRowsForEvents(state.triggers().getEvents());
      new EventRunner(this, state.context(), state.triggers()).runEvents();
      if (allowsOrphans) {
        queue.omitRestrictions();
      }
    }
    // A trigger can skip a row of an action, which no event then checks.
    queue.finishChecks();
  }

  /** Events need all rows to be stored, although an insertion may still wait for its parent. */
  private void prepareRowsForEvents(List<QueuedEvent> firstEvents) {
    if (allowsOrphans || !queue.hasPendingChecks()) {
      return;
    }
    checkCanRunActions(firstEvents);
    if (firstEvents.stream().anyMatch(QueuedEvent.RowTrigger.class::isInstance)
        && firstEvents.stream().noneMatch(QueuedEvent.KeyRemoval.class::isInstance)
        && requireNonNull(listener, "listener").tryAllowOrphans()) {
      allowsOrphans = true;
      writers.forEach(TableWriter::allowOrphans);
      queue.retryChecks();
    } else {
      queue.finishChecks();
    }
  }

  /** Fails if an action among {@code dueEvents} must wait for the rewrite of a clustering path. */
  void checkCanRunActions(List<QueuedEvent> dueEvents) {
    if (!allowsOrphans
        && dueEvents.stream()
            .anyMatch(
                queue.hasPendingChecks() ? EventRunner::isAction : EventRunner::isUpdateAction)) {
      throw new PendingRewriteException(
          Rewrites.streamPathRewrites(catalog).findFirst().orElseThrow(),
          SqlErrors.createUnsupported(
              "a referential action during the rewrite of a clustering path"));
    }
  }

  @Override
  public void close() {
    if (events != null) {
      events.triggers().close();
    }
    if (recentWrites != null) {
      recentWrites.close();
    }
  }

  boolean isInRoutine() {
    return requireNonNull(listener, "listener").isInRoutine();
  }

  Catalog getCatalog() {
    return catalog;
  }

  TriggerQueue getTriggerQueue(TaskContext context) {
    if (events == null) {
      events = new EventState(context, new TriggerQueue(context));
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

  void withdrawChanges(RowChanges changes) {
    requireNonNull(listener, "listener").removeWriter(changes);
  }

  /** Writes all changes of the statement so far. */
  void writePendingRows() {
    requireNonNull(listener, "listener").writeAll();
  }

  /** As {@link ChangeListener#getNestedWriteCount}. */
  long getNestedWriteCount(TableDescriptor table) {
    return requireNonNull(listener, "listener").getNestedWriteCount(table);
  }

  /** As {@link TriggerQueue#isWritten}. */
  boolean isWritten(TableDescriptor table, @Nullable Object[] row) {
    return events != null && events.triggers().isWritten(table, row);
  }

  /** Returns whether a writer has ever found a foreign key violated. */
  boolean hasPostponedChecks() {
    return queue.mayHaveMovedRows();
  }

  StatementSnapshot openSnapshot(List<Span> spans) {
    return transaction.openStatementSnapshot(spans);
  }

  /** Begins one of the statement's own modifications. Returns null if it records no events. */
  @Nullable RowEvents beginModification(
      @Nullable CompiledActions actions, TaskContext context, boolean hasWholeRows) {
    queue.enableSpilling(() -> new PostponedRowSpiller(context));
    if (actions == null || !recordsEvents) {
      return null;
    }
    if (needsRecentWrites) {
      needsRecentWrites = false;
      recentWrites =
          evaluation
              .getAttachment(ReplacedRowTracker.Owner.class)
              .getReplacedRowTracker()
              .trackRecentWrites(
                  catalog.tables().values().stream()
                      .filter(table -> !table.foreignKeys().isEmpty())
                      .map(TableDescriptor::id)
                      .collect(Collectors.toSet()),
                  context.memory()::createSibling);
    }
    RowEvents modification =
        new RowEvents(
            actions, getTriggerQueue(context), context.evaluation(), hasWholeRows, mayRunActions);
    getTriggerQueue(context).beginModification(modification);
    return modification;
  }

  /** Queues what follows a modification whose rows are complete. */
  void finishModification(RowEvents modification) {
    requireNonNull(events).triggers().finishModification(modification);
  }
}
