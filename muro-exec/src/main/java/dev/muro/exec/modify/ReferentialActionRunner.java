package dev.muro.exec.modify;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ReferentialAction;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.catalog.access.ObjectHistory;
import dev.muro.catalog.access.Requirements;
import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.StatementSnapshot;
import dev.muro.types.SqlArray;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.expr.Expression;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the action of one foreign key, as the owner of its table. The changes of several runs are
 * written together.
 */
final class ReferentialActionRunner implements AutoCloseable {
  private final WritePipeline pipeline;
  private final TriggerQueue triggers;
  private final TableDescriptor target;
  private final TriggeredActions.Reference reference;
  private final TableDescriptor source;
  private final @Nullable StatementSnapshot snapshot;
  private final TaskContext context;

  private final boolean callsRoutines;
  private final TableWriter writer;
  private final RowEvents events;
  private final RowChanges changes;
  private final RowProjector values;
  private final Runnable pendingRowWriter;

  /** Whether the action assigns a unique column, or one of its triggers has. */
  private boolean changesUniqueKeys;

  /** Each referencing row of the next run, followed by the new key that it references, if any. */
  private final RowSpool matches;

  /**
   * {@code actions} are what it sets off. {@code pendingRowWriter} writes the changes of all
   * runners, before a routine needs them.
   */
  ReferentialActionRunner(
      WritePipeline pipeline,
      TaskContext statementContext,
      QueuedEvent.KeyRemoval removal,
      CompiledActions actions,
      Runnable pendingRowWriter) {
    Catalog catalog = pipeline.getCatalog();
    this.pipeline = pipeline;
    this.pendingRowWriter = pendingRowWriter;
    this.triggers = pipeline.getTriggerQueue(statementContext);
    this.target = removal.target();
    this.reference = removal.reference();
    this.source = reference.source();

    ReferentialActionHost host =
        statementContext.evaluation().getAttachment(ReferentialActionHost.class);
    this.callsRoutines = actions.hasBeforeTriggers() || !reference.listRoutines(catalog).isEmpty();
    boolean needsSnapshot = callsRoutines && !host.getStableReadSpans().isEmpty();
    if (needsSnapshot) {
      pendingRowWriter.run();
    }
    this.snapshot = needsSnapshot ? pipeline.openSnapshot(host.getStableReadSpans()) : null;
    this.context =
        statementContext.withEvaluation(
            host.createActionEvaluation(
                ObjectHistory.findNewestOwner(
                    catalog, source.name(), statementContext.evaluation()),
                snapshot));
    this.writer = pipeline.openWriter(WriteStrategy.Shape.GENERAL, actions, context.evaluation());
    this.events = new RowEvents(actions, triggers, context.evaluation(), true, true);
    this.changes =
        new RowChanges(
            source,
            Rows.toIntArray(reference.assignedColumns()),
            null,
            new RowProjector(List.of()),
            context,
            null,
            events);
    this.values =
        new RowProjector(reference.assignedColumns().stream().map(this::buildNewValue).toList());
    this.changesUniqueKeys =
        values.getWidth() > 0
            && RowChanges.mayChangeUniqueKey(source, Rows.toIntArray(reference.assignedColumns()));
    this.matches = new RowSpool(context, RowChanges.GROUP_HEAP_BYTES);
    pipeline.publishChanges(changes, writer, pendingRowWriter);
  }

  /** Fails with 42501 unless the table's owner may run the action. */
  void checkPrivileges() {
    Requirements.ofAction(pipeline.getCatalog(), reference).checkRole(context.evaluation());
  }

  /** Returns whether its stable routines read a snapshot, which is valid for one run only. */
  boolean hasSnapshot() {
    return snapshot != null;
  }

  /**
   * Returns whether the order of its writes and those of {@code other} decides a unique violation.
   */
  boolean conflictsWith(ReferentialActionRunner other) {
    return !equals(other)
        && source.id() == other.source.id()
        && (changesUniqueKeys || other.changesUniqueKeys);
  }

  /** Adds a referencing row to the next run. After an update, {@code newKey} replaces its key. */
  void addMatch(@Nullable Object[] row, @Nullable SqlArray newKey) {
    @Nullable Object[] match =
        Arrays.copyOf(row, row.length + (newKey == null ? 0 : newKey.size()));
    for (int index = 0; newKey != null && index < newKey.size(); index++) {
      match[row.length + index] = newKey.get(index);
    }
    matches.addRow(match);
  }

  /**
   * Changes the rows of {@link #addMatch} like one statement, and reports each to {@code listener}.
   */
  void runAction(BiConsumer<@Nullable Object[], @Nullable Object @Nullable []> listener) {
    if (callsRoutines) {
      triggers.watchRows(Set.of(source.id()));
    }
    triggers.beginModification(events);
    int rowWidth = source.columns().size() + 1;
    for (var rows = matches.takeGroup(); rows != null; rows = matches.takeGroup()) {
      context.host().checkCancellation();
      for (@Nullable Object[] match : rows) {
        triggers.checkUnchanged(source, match);
        @Nullable Object[] result =
            changes.addReplacement(
                match,
                values.project(match, context.evaluation()),
                newRow -> detectUniqueChange(match, newRow));
        if (result != null) {
          @Nullable Object[] newRow =
              values.getWidth() == 0 ? null : Arrays.copyOf(result, rowWidth);

          listener.accept(match, newRow);
        }
      }
    }
    matches.reset();
    triggers.close();
    triggers.finishModification(events);
  }

  /** Writes the pending rows of all runners before the first whose trigger changes a unique key. */
  private void detectUniqueChange(@Nullable Object[] oldRow, @Nullable Object[] newRow) {
    if (callsRoutines && !changesUniqueKeys && values.getWidth() > 0) {
      int[] changedColumns =
          IntStream.range(0, source.columns().size())
              .filter(column -> !Objects.equals(oldRow[column], newRow[column]))
              .toArray();
      changesUniqueKeys = RowChanges.mayChangeUniqueKey(source, changedColumns);
      if (changesUniqueKeys) {
        pendingRowWriter.run();
      }
    }
  }

  boolean hasPendingRows() {
    return changes.hasPendingRows();
  }

  void writePendingRows() {
    // Another action or a routine may have moved the rows since they were read.
    changes.writePendingRows(writer, true);
  }

  /** Releases the runner, whose rows must be written unless the statement has failed. */
  @Override
  public void close() {
    pipeline.withdrawChanges(changes);
    if (snapshot != null) {
      snapshot.close();
    }
  }

  /** Returns the new value of the referencing {@code column}, over a row of {@link #matches}. */
  private Expression buildNewValue(int column) {
    ColumnDescriptor descriptor = source.columns().get(column);
    if (reference.action() == ReferentialAction.CASCADE) {
      int position = reference.key().columns().indexOf(column);
      return DomainChecker.addChecks(
          new Expression.Cast(
              new Expression.ColumnReference(
                  source.columns().size() + 1 + position,
                  target.columns().get(reference.key().referencedColumns().get(position)).type()),
              descriptor.type().toBaseType(),
              false),
          descriptor.type());
    }
    return reference.action() == ReferentialAction.SET_DEFAULT
        ? descriptor.buildOmittedValue()
        : DomainChecker.addChecks(
            Expression.Constant.of(null, descriptor.type().toBaseType()), descriptor.type());
  }
}
