package dev.muro.exec.modify;

import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.ReferentialAction;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.TaskContext;
import dev.muro.sql.SqlErrors;
import dev.muro.table.write.ConstraintChecker;
import dev.muro.table.write.ViolationFactory;
import dev.muro.types.RowCodec;
import dev.muro.types.SqlArray;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Empties a {@link TriggerQueue} after its statement's last write. Each event sees the effects of
 * all earlier ones, and what an action queues follows all that is already there, as in PostgreSQL.
 */
final class EventRunner {
  /** Keys that exchange their values can cascade around a cycle of foreign keys without end. */
  private static final int MAX_UPDATE_CASCADE_COUNT = 100_000;

  private static final int MAX_PENDING_STAGE_COUNT = 16;

  /**
   * A row's second change must be written after its first, and so belongs to a later stage. All
   * changes of one stage share their rounds.
   *
   * @param actions what the runner sets off
   * @param stageOffset its stage, from {@link #firstStage}
   */
  private record RunnerKey(CompiledActions actions, long stageOffset) {}

  private final WritePipeline pipeline;
  private final TaskContext context;
  private final TriggerQueue queue;

  /** The first stage that is not yet written, and the first one without a change. */
  private long firstStage;

  private long endStage;

  /** The runners with unwritten changes. */
  private final Map<RunnerKey, ReferentialActionRunner> runners = new LinkedHashMap<>();

  /** Equal events share an instance, so that their entries share reads and writes. */
  private final Map<QueuedEvent.KeyRemoval, CompiledActions> actionsByEvent = new HashMap<>();

  /** The same by the event's identity, which is faster to hash. */
  private final IdentityHashMap<QueuedEvent.KeyRemoval, CompiledActions> actionsByInstance =
      new IdentityHashMap<>(4);

  /**
   * While keys are exchanged, a row can reach a key before its parent. Its check then waits here.
   */
  private final EventGeneration finalChecks;

  /** Stays true if a write fails. */
  private boolean isWriting;

  EventRunner(WritePipeline pipeline, TaskContext context, TriggerQueue queue) {
    this.pipeline = pipeline;
    this.context = context;
    this.queue = queue;
    this.finalChecks = new EventGeneration(context);
  }

  void runEvents() {
    int updateCount = 0;
    try {
      while (!queue.getEvents().isEmpty()) {
        pipeline.checkCanRunActions(queue.getEvents());
        if (queue.getEvents().stream().anyMatch(EventRunner::isUpdateAction)
            && ++updateCount > MAX_UPDATE_CASCADE_COUNT) {
          throw SqlErrors.createTooComplex(
              "ON UPDATE actions ran more than " + MAX_UPDATE_CASCADE_COUNT + " times");
        }
        EventGeneration generation = queue.takeGeneration();
        if (queue.getHistory().exchangesKeys()) {
          generation.splitByEvent(context).forEach(this::runSimultaneously);
        } else {
          generation.drainGroups(this::runGroup);
        }
      }
      finalChecks.drainGroups(this::runGroup);
    } catch (MuroException error) {
      if (!isWriting
          && (RowFailures.isCausedByRow(error) || error instanceof ConstraintViolationException)) {
        // PostgreSQL would have failed at an earlier row that violates a constraint.
        writePendingRows();
      }
      throw error;
    } finally {
      closeRunners();
    }
  }

  static boolean isAction(QueuedEvent event) {
    return event instanceof QueuedEvent.KeyRemoval removal
        && removal.reference().action().changesRows();
  }

  static boolean isUpdateAction(QueuedEvent event) {
    return isAction(event) && !((QueuedEvent.KeyRemoval) event).isDeletion();
  }

  private void runGroup(List<QueuedEvent.Entry> entries) {
    try (ReferenceLookups lookups =
        new ReferenceLookups(pipeline, context, entries, this::writePendingRows)) {
      for (int index = 0; index < entries.size(); index++) {
        QueuedEvent.Entry entry = entries.get(index);
        context.host().checkCancellation();
        switch (entry.event()) {
          case QueuedEvent.RowTrigger event ->
              queue.fireRowTrigger(event.trigger(), entry.first(), entry.second());
          case QueuedEvent.StatementTrigger event ->
              queue.fireStatementTrigger(event, entry.first());
          case QueuedEvent.KeyCheck event -> checkReference(event, entry, lookups, index);
          case QueuedEvent.KeyRemoval event when isAction(event) ->
              runAction(event, entry, lookups, index);
          case QueuedEvent.KeyRemoval event -> checkUnreferenced(event, entry, lookups, index);
        }
      }
    }
    finishRunners();
  }

  /**
   * Runs the entries of one event. An action reads all its rows before it changes any, so that each
   * follows its own parent although the parents have taken each other's keys.
   */
  private void runSimultaneously(EventGeneration part) {
    if (part.getEvents().getFirst() instanceof QueuedEvent.KeyCheck) {
      part.drainGroups(entries -> entries.forEach(finalChecks::addEntry));
      return;
    }
    if (!(part.getEvents().getFirst() instanceof QueuedEvent.KeyRemoval event && isAction(event))) {
      part.drainGroups(this::runGroup);
      return;
    }
    // The events of a later run may concern the same rows, and so must be other instances.
    ReferentialActionRunner runner = getRunner(event, new RunnerKey(compileActions(event), 0));
    QueuedEvent.KeyCheck check = new QueuedEvent.KeyCheck(event.getSource(), event.getKey());
    part.drainGroups(
        entries -> {
          try (ReferenceLookups lookups =
              new ReferenceLookups(pipeline, context, entries, this::writePendingRows)) {
            for (int index = 0; index < entries.size(); index++) {
              QueuedEvent.Entry entry = entries.get(index);
              lookups.visitReferencingRows(
                  index,
                  row -> {
                    // Otherwise the row means the equal key of another parent, which must then
                    // exist.
                    if (queue
                            .getHistory()
                            .computeChangeMask(check.source(), row, check.key().columns())
                        == entry.changeMask()) {
                      runner.addMatch(row, (SqlArray) entry.second());
                    } else {
                      finalChecks.addEntry(new QueuedEvent.Entry(check, entry.first(), null, 0));
                    }
                  });
            }
          }
        });
    runner.runAction((_, _) -> {});
    finishRunners();
  }

  private void runAction(
      QueuedEvent.KeyRemoval event,
      QueuedEvent.Entry entry,
      ReferenceLookups lookups,
      int entryIndex) {
    if (lookups.getNextStage(entryIndex) - firstStage >= MAX_PENDING_STAGE_COUNT) {
      writePendingRows();
    }
    long stageOffset = Math.max(0, lookups.getNextStage(entryIndex) - firstStage);
    CompiledActions actions =
        actionsByInstance.computeIfAbsent(
            event, _ -> actionsByEvent.computeIfAbsent(event, this::compileActions));
    ReferentialActionRunner runner = getRunner(event, new RunnerKey(actions, stageOffset));
    lookups.visitReferencingRows(
        entryIndex, row -> runner.addMatch(row, (SqlArray) entry.second()));
    runner.runAction(
        (oldRow, newRow) -> {
          // A trigger may have made the earlier stages be written.
          long stage = firstStage + stageOffset;
          endStage = Math.max(endStage, stage + 1);
          lookups.applyChange(event.getSource(), oldRow, newRow, stage);
        });
    if (runner.hasSnapshot()) {
      finishRunners();
    }
    // The default may be the removed key.
    if (event.reference().action() == ReferentialAction.SET_DEFAULT) {
      checkUnreferenced(event, entry, lookups, entryIndex);
    }
  }

  private CompiledActions compileActions(QueuedEvent.KeyRemoval event) {
    return new CompiledActions(
        pipeline.getCatalog(), event.reference().findActions(pipeline.getCatalog()));
  }

  private ReferentialActionRunner getRunner(QueuedEvent.KeyRemoval event, RunnerKey key) {
    ReferentialActionRunner runner = runners.get(key);
    if (runner == null) {
      runner =
          new ReferentialActionRunner(
              pipeline, context, event, key.actions(), this::writePendingRows);
      runners.put(key, runner);
      runner.checkPrivileges();
    }
    for (ReferentialActionRunner other : runners.values()) {
      if (runner.conflictsWith(other) && other.hasPendingRows()) {
        writePendingRows();
      }
    }
    return runner;
  }

  /**
   * The writer has checked the reference, which holds unless a key has been missing since. The
   * history lacks the removals of a key that skips its actions.
   */
  private void checkReference(
      QueuedEvent.KeyCheck event,
      QueuedEvent.Entry entry,
      ReferenceLookups lookups,
      int entryIndex) {
    if ((pipeline.hasPostponedChecks()
            || event.key().getRules().skipsActions()
            || queue.getHistory().hasRechecks()
            || queue.getHistory().hasRemovedKeysOf(event.key().referencedTableId()))
        && isViolated(event, entry, lookups, entryIndex)) {
      throw createViolations()
          .createMissingKeyViolation(
              event.source(),
              event.key(),
              ConstraintChecker.createKeyRow(
                  event.source(), event.key().columns(), entry.getKeyValues()));
    }
  }

  private boolean isViolated(
      QueuedEvent.KeyCheck event,
      QueuedEvent.Entry entry,
      ReferenceLookups lookups,
      int entryIndex) {
    Predicate<@Nullable Object[]> isChecked = row -> isCheckedRow(event.source(), row, entry);
    List<@Nullable Object[]> parents = new ArrayList<>(1);
    lookups.visitReferencedRow(entryIndex, parents::add);
    if (parents.isEmpty()) {
      return lookups.hasReferencingRow(entryIndex, isChecked);
    }
    // A row that has missed a change of its parent's key has met another parent by chance.
    ForeignKey key = event.key();
    KeyHistory history = queue.getHistory();
    long parentMask =
        history.computeChangeMask(
            pipeline.getCatalog().getTable(key.referencedTableId()),
            parents.getFirst(),
            key.referencedColumns());
    return parentMask != 0
        && entry.second() != null
        && key.getRules().onUpdate() == ReferentialAction.CASCADE
        && lookups.hasReferencingRow(
            entryIndex,
            isChecked.and(
                row ->
                    (parentMask & ~history.computeChangeMask(event.source(), row, key.columns()))
                        != 0));
  }

  /**
   * Returns whether {@code row} is that of the check {@code entry}. One that an action has updated
   * since then has a later check.
   */
  private boolean isCheckedRow(
      TableDescriptor table, @Nullable Object[] row, QueuedEvent.Entry entry) {
    if (!(entry.second() instanceof SqlArray fields)) {
      return true;
    }
    int fieldIndex = 0;
    for (int column = 0; column < table.columns().size(); column++) {
      if (!table.columns().get(column).hidden()) {
        Object value = fields.get(fieldIndex++);
        if ((table.hasGeneratedKey() || table.primaryKey().contains(column))
            && !RowCodec.encodeValue(value).equals(RowCodec.encodeValue(row[column]))) {
          return false;
        }
      }
    }
    return queue.getHistory().countSupersessions(table, fields) == entry.changeMask();
  }

  /** The writer has found no reference, which holds unless one has been written since. */
  private void checkUnreferenced(
      QueuedEvent.KeyRemoval event,
      QueuedEvent.Entry entry,
      ReferenceLookups lookups,
      int entryIndex) {
    TableDescriptor source = event.getSource();
    if ((pipeline.hasPostponedChecks()
            || queue.getHistory().hasNewReferencesIn(source)
            || pipeline.getNestedWriteCount(source) > 0)
        && lookups.hasReferencingRow(entryIndex, _ -> true)
        && (event.reference().action() == ReferentialAction.RESTRICT
            || !lookups.hasReferencedRow(entryIndex))) {
      throw createViolations()
          .createReferencedKeyViolation(
              source,
              event.getKey(),
              ConstraintChecker.createKeyRow(
                  event.target(), event.getKey().referencedColumns(), entry.getKeyValues()));
    }
  }

  private ViolationFactory createViolations() {
    return new ViolationFactory(pipeline.getCatalog(), context.evaluation().getTimeZone());
  }

  private void writePendingRows() {
    isWriting = true;
    queue.writeUnwatched(
        () ->
            runners.entrySet().stream()
                .sorted(Comparator.comparingLong(entry -> entry.getKey().stageOffset()))
                .forEach(entry -> entry.getValue().writePendingRows()));
    firstStage = endStage;
    isWriting = false;
  }

  private void finishRunners() {
    writePendingRows();
    closeRunners();
  }

  private void closeRunners() {
    runners.values().forEach(ReferentialActionRunner::close);
    runners.clear();
  }
}
