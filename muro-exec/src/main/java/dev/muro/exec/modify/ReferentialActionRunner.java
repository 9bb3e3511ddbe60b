package dev.muro.exec.modify;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.ReferentialAction;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.catalog.access.Requirements;
import dev.muro.common.Bytes;
import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.Rows;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.spill.RowSpool;
import dev.muro.table.write.ConstraintChecker;
import dev.muro.table.write.TableWriter;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.expr.Expression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Applies one foreign key's action to all rows that reference the keys which one modification has
 * removed. It reads them all before it changes any, so keys may take each other's values.
 */
record ReferentialActionRunner(
    WritePipeline pipeline,
    TaskContext context,
    TableDescriptor target,
    TriggeredActions.Reference reference) {
  /** {@code keyChanges} is a result of {@link RowEvents#getKeyChanges}. */
  void runAction(RowSpool keyChanges) {
    Catalog catalog = pipeline.getCatalog();
    TableDescriptor source = reference.source();
    CompiledActions actions = new CompiledActions(catalog, reference.findActions(catalog));
    Requirements.ofAction(catalog, reference).checkRole(context.evaluation());
    TableWriter writer =
        pipeline.openWriter(WriteStrategy.Shape.GENERAL, actions, context.evaluation());
    RowSpool matches = readMatches(writer, keyChanges);
    TriggerQueue triggers = pipeline.getTriggerQueue(context);
    boolean mayBeDisturbed = !actions.beforeStatement.isEmpty() || !actions.beforeRow.isEmpty();
    if (mayBeDisturbed) {
      triggers.watchRows(Set.of(source.id()));
    }
    RowEvents events = triggers.beginModification(actions, context);
    RowChanges changes =
        new RowChanges(
            source,
            Rows.toIntArray(reference.assignedColumns()),
            null,
            new RowProjector(List.of()),
            context,
            null,
            events);
    pipeline.publishChanges(
        changes, writer, () -> changes.writePendingRows(writer, mayBeDisturbed));
    RowProjector values =
        new RowProjector(reference.assignedColumns().stream().map(this::buildNewValue).toList());
    for (var rows = matches.takeGroup(); rows != null; rows = matches.takeGroup()) {
      for (@Nullable Object[] row : rows) {
        var _ = changes.addReplacement(row, values.project(row, context.evaluation()));
      }
    }
    matches.reset();
    triggers.close();
    changes.writePendingRows(writer, mayBeDisturbed);
    pipeline.finishModification(events);
  }

  /**
   * Returns each referencing row, followed by the new form of the row that it references, if any.
   */
  private RowSpool readMatches(TableWriter writer, RowSpool keyChanges) {
    ForeignKey key = reference.key();
    int targetWidth = target.columns().size() + 1;
    RowSpool matches = keyChanges.createEmptyCopy();
    for (var group = keyChanges.takeGroup(); group != null; group = keyChanges.takeGroup()) {
      Map<Bytes, @Nullable Object[]> changesByKey = new HashMap<>();
      List<@Nullable Object[]> oldRows = new ArrayList<>();
      for (@Nullable Object[] change : group) {
        changesByKey.put(ConstraintChecker.encodeKey(change, key.referencedColumns()), change);
        oldRows.add(Arrays.copyOf(change, targetWidth));
      }
      writer
          .lockReferencingRows(reference.source(), key, oldRows)
          .forEachPage(
              rows -> {
                context.host().checkCancellation();
                for (@Nullable Object[] row : rows) {
                  @Nullable Object[] change =
                      changesByKey.get(ConstraintChecker.encodeKey(row, key.columns()));
                  if (change != null) {
                    @Nullable Object[] match =
                        Arrays.copyOf(row, row.length + change.length - targetWidth);
                    System.arraycopy(
                        change, targetWidth, match, row.length, change.length - targetWidth);
                    matches.addRow(match);
                  }
                }
              });
    }
    keyChanges.reset();
    return matches;
  }

  /**
   * Returns the new value of the referencing {@code column}, over a row of {@link #readMatches}.
   */
  private Expression buildNewValue(int column) {
    ColumnDescriptor descriptor = reference.source().columns().get(column);
    if (reference.action() == ReferentialAction.CASCADE) {
      int referenced =
          reference.key().referencedColumns().get(reference.key().columns().indexOf(column));
      return DomainChecker.addChecks(
          new Expression.Cast(
              new Expression.ColumnReference(
                  reference.source().columns().size() + 1 + referenced,
                  target.columns().get(referenced).type()),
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
