package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.TriggeredActions;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.exec.operator.Operator;
import dev.muro.exec.operator.RowBatch;
import dev.muro.exec.operator.RowFailures;
import dev.muro.exec.operator.RowProjector;
import dev.muro.exec.operator.TaskContext;
import dev.muro.exec.operator.memory.MemoryAccount;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.table.write.TableWriter;
import dev.muro.txn.api.FieldLock;
import dev.muro.types.EvaluationContext;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.SequenceDemand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the rows of a plan into the changes of an INSERT, UPDATE, DELETE or MERGE. Thread-safe. */
public final class RowModifier {
  private enum Kind {
    INSERT,
    UPDATE,
    DELETE,
    MERGE
  }

  private final Kind kind;
  private final TableDescriptor table;
  private final int[] assignedColumns;
  private final RowProjector assignedValues;
  private final RowProjector returning;
  private final ParameterCasts parameterCasts;
  private final boolean mayRepeatRows;
  private final boolean changesPrimaryKey;
  private final boolean deletesRows;
  private final boolean ignoresOldValues;
  private final boolean hasSideEffects;
  private final SequenceDemand sequenceDemand;
  private final @Nullable BitSet loadedColumns;
  private final @Nullable ConflictResolver conflicts;
  private final @Nullable CompiledActions insertionActions;

  /** Those of its updates or deletions. */
  private final @Nullable CompiledActions replacementActions;

  private final @Nullable MergeResolver merge;

  /**
   * Those of the deletions of MERGE, whose {@link #replacementActions} are those of its updates.
   */
  private final @Nullable CompiledActions deletionActions;

  private final boolean hasBeforeTriggers;
  private final boolean hasTriggeredActions;

  /**
   * Compiles {@code modification}, whose source has only {@code loadedColumns} unless that is null.
   */
  public RowModifier(
      Catalog catalog, BoundStatement.Modification modification, @Nullable BitSet loadedColumns) {
    List<TriggeredActions> actions = modification.listActionsOfEvents(catalog);
    this.insertionActions = compileActions(catalog, actions, TriggerDescriptor.Event.INSERT);
    this.replacementActions =
        compileActions(
            catalog,
            actions,
            modification instanceof BoundStatement.Delete
                ? TriggerDescriptor.Event.DELETE
                : TriggerDescriptor.Event.UPDATE);
    this.deletionActions =
        modification instanceof BoundStatement.Merge
            ? compileActions(catalog, actions, TriggerDescriptor.Event.DELETE)
            : null;
    this.hasBeforeTriggers =
        actions.stream()
            .anyMatch(
                each ->
                    each.generatesColumns()
                        || each.triggers().stream().anyMatch(TriggerDescriptor::isBefore));
    this.hasTriggeredActions = actions.stream().anyMatch(each -> !each.isEmpty());
    this.table = modification.table();
    this.loadedColumns = loadedColumns;
    this.kind =
        switch (modification) {
          case BoundStatement.Insert _ -> Kind.INSERT;
          case BoundStatement.Update _ -> Kind.UPDATE;
          case BoundStatement.Delete _ -> Kind.DELETE;
          case BoundStatement.Merge _ -> Kind.MERGE;
        };
    List<BoundStatement.Assignment> assignments = modification.assignments();
    this.assignedColumns =
        assignments.stream().mapToInt(BoundStatement.Assignment::columnIndex).toArray();
    List<Expression> values = assignments.stream().map(BoundStatement.Assignment::value).toList();
    this.assignedValues = new RowProjector(values);
    this.merge =
        modification instanceof BoundStatement.Merge bound
            ? new MergeResolver(bound, assignedValues)
            : null;
    this.deletesRows =
        actions.stream().anyMatch(each -> each.event() == TriggerDescriptor.Event.DELETE);
    this.changesPrimaryKey =
        mayChangeAnyColumn()
            || Arrays.stream(assignedColumns).anyMatch(table.primaryKey()::contains)
            || (merge != null && merge.mayReuseKeys());
    this.returning = new RowProjector(modification.returning());
    this.parameterCasts = new ParameterCasts(modification);
    this.mayRepeatRows = modification.mayRepeatRows();
    List<Expression> expressions =
        Stream.concat(
                values.stream(),
                (modification instanceof BoundStatement.Merge bound
                        ? bound.insertedValues()
                        : modification.returning())
                    .stream())
            .toList();
    this.hasSideEffects = expressions.stream().anyMatch(GatewayFunctions::hasSideEffects);
    this.sequenceDemand =
        SequenceDemand.of(kind == Kind.UPDATE && !mayRepeatRows ? values : List.of())
            .addUncounted(expressions);
    this.ignoresOldValues =
        kind == Kind.UPDATE
            && assignments.size()
                == table.columns().stream().filter(column -> !column.hidden()).count()
            && assignments.stream().allMatch(entry -> Expressions.isRowIndependent(entry.value()));
    this.conflicts =
        modification instanceof BoundStatement.Insert insert && insert.onConflict() != null
            ? new ConflictResolver(table, insert.onConflict(), assignedValues)
            : null;
  }

  private static @Nullable CompiledActions compileActions(
      Catalog catalog, List<TriggeredActions> actions, TriggerDescriptor.Event event) {
    return actions.stream()
        .filter(each -> each.event() == event)
        .findFirst()
        .map(each -> new CompiledActions(catalog, each))
        .orElse(null);
  }

  /** Generated columns count as such triggers. */
  public boolean hasBeforeTriggers() {
    return hasBeforeTriggers;
  }

  public boolean hasTriggeredActions() {
    return hasTriggeredActions;
  }

  boolean hasReferentialActions() {
    return streamActions().anyMatch(actions -> !actions.definition.references().isEmpty());
  }

  public boolean hasAfterRowTriggers() {
    return streamActions().anyMatch(CompiledActions::hasAfterRowTriggers);
  }

  /** Returns whether it can separate a stored row from the parent under which that is clustered. */
  public boolean mayOrphanStoredRows() {
    ForeignKey parentKey = table.parentKey();
    return removesReferencedKeys()
        || (parentKey != null
            && (mayChangeAnyColumn()
                || Arrays.stream(assignedColumns).anyMatch(parentKey.columns()::contains)));
  }

  boolean removesReferencedKeys() {
    return streamActions().anyMatch(actions -> !actions.definition.incomingKeys().isEmpty());
  }

  /**
   * Returns whether {@code modifiers} remove referenced keys among other changes, and so write rows
   * in another order than that in which PostgreSQL checks their foreign keys.
   */
  public static boolean interleavesKeyChecks(List<RowModifier> modifiers) {
    return (modifiers.size() > 1 || (modifiers.size() == 1 && modifiers.getFirst().merge != null))
        && modifiers.stream().anyMatch(RowModifier::removesReferencedKeys);
  }

  private Stream<CompiledActions> streamActions() {
    return Stream.of(insertionActions, replacementActions, deletionActions)
        .flatMap(Stream::ofNullable);
  }

  private boolean mayChangeAnyColumn() {
    return assignedColumns.length > 0
        && replacementActions != null
        && replacementActions.changesNewRows();
  }

  public TableDescriptor getTable() {
    return table;
  }

  /** Returns the calls of {@code nextval} that it makes for every row of its source. */
  public SequenceDemand getSequenceDemand() {
    return sequenceDemand;
  }

  /** Returns whether it is an UPDATE that assigns a row-independent value to every column. */
  public boolean ignoresOldValues() {
    return ignoresOldValues;
  }

  /** Returns a {@link FieldLock} mask of the columns that it changes in the rows that it locks. */
  public long getAssignedFields() {
    return deletesRows || changesPrimaryKey
        ? FieldLock.ALL_FIELDS
        : Arrays.stream(assignedColumns)
            .mapToLong(FieldLock::toMask)
            .reduce(0, (left, right) -> left | right);
  }

  public boolean changesPrimaryKey() {
    return changesPrimaryKey;
  }

  /** Returns whether a later row can satisfy a foreign key that an earlier one has violated. */
  public boolean mayRestoreReferences() {
    return table.isSelfReferencing()
        || merge != null
        || mayChangeAnyColumn()
        || RowChanges.mayChangeUniqueKey(table, assignedColumns);
  }

  boolean isPlainInsert() {
    return kind == Kind.INSERT
        && conflicts == null
        && returning.getWidth() == 0
        && !hasTriggeredActions();
  }

  @Nullable ConflictResolver getConflictResolver() {
    return conflicts;
  }

  public boolean resolvesConflicts() {
    return conflicts != null;
  }

  /**
   * Returns whether rows can wait for a full round of lookups, since no later row's expressions can
   * tell.
   */
  private boolean canMergeLookups(FunctionEffects effects) {
    return effects.needsGateway() && effects.readSpans().isEmpty() && !hasSideEffects;
  }

  /** Opens the writer of its rows, in a statement with {@code effects}. */
  public TableWriter openWriter(WritePipeline pipeline, FunctionEffects effects) {
    return pipeline.openWriter(getShape(effects), replacementActions);
  }

  private WriteStrategy.Shape getShape(FunctionEffects effects) {
    // A routine in the statement would act on rows that ON CONFLICT only assumes to be absent.
    return kind == Kind.INSERT
            && assignedColumns.length == 0
            && !(resolvesConflicts() && effects.callsRoutines())
        ? WriteStrategy.Shape.INSERTION
        : WriteStrategy.Shape.GENERAL;
  }

  /**
   * Returns whether it writes {@code other}, or may move its rows by changing the keys of an
   * ancestor.
   */
  public boolean mayChangeTable(TableDescriptor other, Catalog catalog) {
    TableDescriptor parent = catalog.findParent(other);
    return other.id() == table.id()
        || (parent != null
            && (Arrays.stream(assignedColumns)
                    .anyMatch(table.getClusteredIndex().columns()::contains)
                || mayChangeAnyColumn()
                || (kind != Kind.UPDATE && catalog.movesOrphans(table)))
            && mayChangeTable(parent, catalog));
  }

  /** Returns the EXPLAIN line, such as {@code Update accounts}. */
  public String getDescription() {
    return kind.name().charAt(0)
        + kind.name().substring(1).toLowerCase(Locale.ROOT)
        + " "
        + table.name();
  }

  /**
   * Reads {@code source} to its end, and writes nothing.
   *
   * @param otherChanges those of the statement's other steps, if it has any
   * @param onStart receives the result while it is still empty
   */
  public RowChanges computeChanges(
      Operator source,
      FunctionEffects effects,
      TaskContext context,
      WritePipeline pipeline,
      TableWriter writer,
      @Nullable ModifiedRows otherChanges,
      Consumer<RowChanges> onStart) {
    RowEvents insertions = pipeline.beginModification(insertionActions, context, true);
    RowEvents replacements =
        pipeline.beginModification(replacementActions, context, loadedColumns == null);
    RowChanges changes =
        new RowChanges(
            table, assignedColumns, loadedColumns, returning, context, insertions, replacements);
    RowEvents deletions = pipeline.beginModification(deletionActions, context, true);
    if (merge != null) {
      changes.addDeletions(
          deletions, pipeline.openWriter(WriteStrategy.Shape.GENERAL, deletionActions));
    }
    onStart.accept(changes);
    ModifiedRows modified =
        otherChanges == null && mayRepeatRows
            ? new ModifiedRows(context, conflicts == null ? Set.of() : Set.of(table.id()))
            : otherChanges;
    try {
      if (conflicts == null) {
        for (RowBatch batch = source.nextBatch(); batch != null; batch = source.nextBatch()) {
          batch.forEach(row -> addChange(row, context.evaluation(), pipeline, modified, changes));
        }
      } else if (hasBeforeTriggers) {
        // A trigger may read or write the rows that the next lookup finds.
        for (RowBatch batch = source.nextBatch(); batch != null; batch = source.nextBatch()) {
          for (@Nullable Object[] row : batch) {
            @Nullable Object[] proposal = changes.prepareInsertion(row);
            if (proposal != null) {
              resolveConflicts(
                  Collections.singletonList(proposal),
                  context,
                  pipeline,
                  writer,
                  requireNonNull(modified),
                  changes);
            }
          }
        }
      } else {
        addProposals(
            source,
            canMergeLookups(effects),
            changes,
            rows ->
                resolveConflicts(
                    rows, context, pipeline, writer, requireNonNull(modified), changes));
      }
    } catch (MuroException error) {
      if (otherChanges == null && RowFailures.isCausedByRow(error)) {
        // PostgreSQL would have failed at an earlier row that violates a constraint.
        changes.writePendingRows(writer, false);
      }
      throw error;
    }
    if (changes.getRowCount() == 0 || conflicts != null || merge != null) {
      checkParameters(context, pipeline);
    }
    if (deletions != null) {
      pipeline.finishModification(deletions);
    }
    if (replacements != null) {
      pipeline.finishModification(replacements);
    }
    if (insertions != null) {
      pipeline.finishModification(insertions);
    }
    return changes;
  }

  /** Fails if a parameter does not fit its column. A SQL routine's need not, as in PostgreSQL. */
  public void checkParameters(TaskContext context, WritePipeline pipeline) {
    if (!pipeline.isInRoutine()) {
      parameterCasts.checkValues(context.evaluation());
    }
  }

  private static void addProposals(
      Operator source,
      boolean mergesLookups,
      RowChanges changes,
      Consumer<List<@Nullable Object[]>> resolver) {
    List<@Nullable Object[]> proposals = new ArrayList<>();
    Runnable flush =
        () -> {
          if (!proposals.isEmpty()) {
            List<@Nullable Object[]> rows = new ArrayList<>(proposals);
            proposals.clear();
            resolver.accept(rows);
          }
        };
    changes.setProposalResolver(flush);
    long heapBytes = 0;
    for (RowBatch batch = source.nextBatch(); batch != null; batch = source.nextBatch()) {
      proposals.addAll(batch.getRows());
      heapBytes +=
          mergesLookups
              ? batch.getRows().stream().mapToLong(MemoryAccount::estimateRowBytes).sum()
              : 0;
      if (!mergesLookups
          || proposals.size() >= RowBatch.TARGET_ROW_COUNT
          || heapBytes >= RowBatch.TARGET_BYTES) {
        flush.run();
        heapBytes = 0;
      }
    }
    flush.run();
  }

  private void resolveConflicts(
      List<@Nullable Object[]> rows,
      TaskContext context,
      WritePipeline pipeline,
      TableWriter writer,
      ModifiedRows modified,
      RowChanges changes) {
    // As in PostgreSQL, even a row that conflicts must satisfy NOT NULL and CHECK.
    for (int index = 0; index < rows.size(); index++) {
      try {
        writer.checkRow(table, rows.get(index));
      } catch (ConstraintViolationException violation) {
        if (index > 0 && !writer.defersChecks()) {
          resolveConflicts(rows.subList(0, index), context, pipeline, writer, modified, changes);
        }
        // An earlier row may violate a unique key that is no arbiter.
        changes.checkPendingRows(writer, true);
        throw violation;
      }
    }
    List<IndexDescriptor> arbiters = requireNonNull(conflicts).selectArbiters(context.evaluation());
    Map<Bytes, @Nullable Object[]> storedRows =
        conflicts.findStoredRows(arbiters, rows, context.tableReader(), writer.defersChecks());
    for (@Nullable Object[] row : rows) {
      conflicts.resolveRow(arbiters, row, storedRows, context, modified, changes, pipeline);
    }
  }

  private void addChange(
      @Nullable Object[] row,
      EvaluationContext evaluation,
      WritePipeline pipeline,
      @Nullable ModifiedRows modified,
      RowChanges changes) {
    @Nullable Object[] newRow = null;
    if (merge != null) {
      merge.resolveRow(row, evaluation, requireNonNull(modified), changes, pipeline);
    } else if (kind == Kind.INSERT) {
      newRow = changes.prepareInsertion(row);
      if (newRow != null) {
        changes.addInsertion(newRow);
      }
    } else if (modified == null || !modified.isReplaced(table, row)) {
      pipeline.checkUnchanged(table, row);
      newRow = changes.addReplacement(row, assignedValues.project(row, evaluation));
      // A change that a trigger skips leaves the row to the next one.
      if (newRow != null && modified != null) {
        modified.claimRow(table, row);
      }
    }
    if (newRow != null && modified != null && kind != Kind.DELETE) {
      modified.addNewRow(table, newRow);
    }
  }
}
