package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.DataRemoval;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TypeChange;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.catalog.access.Authorizer;
import dev.muro.catalog.access.Ownership;
import dev.muro.catalog.access.Revocations;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.schema.lease.ViewLocks;
import dev.muro.schema.rewrite.AllowedSitePlacer;
import dev.muro.schema.rewrite.PostponedRewrites;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.sequence.SequenceAllocator;
import dev.muro.schema.sequence.StatementSequences;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.DroppedSpanCollector;
import dev.muro.schema.store.DroppedSpanCollector.DroppedSpans;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.TemporaryObjects;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.read.TableCursor;
import dev.muro.table.read.TableReader;
import dev.muro.table.read.TableScan;
import dev.muro.table.rewrite.DomainValidation;
import dev.muro.table.rewrite.RowChecksums;
import dev.muro.table.rewrite.RowConversion;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema changes of one transaction, which take effect atomically with its writes.
 *
 * <p>It locks the catalog, and applies each change to a private copy that the transaction's later
 * statements are bound to. Rows that a change validates or indexes stay share-locked, so no writer
 * with the old schema can commit to them before the fence that precedes the commit.
 */
public final class SchemaTransaction {
  private static final int FILL_BATCH_ROWS = 8192;

  private final CatalogStore store;
  private final RewriteService rewrites;
  private final KvTransaction transaction;
  private final ToDoubleFunction<TableDescriptor> tableSizes;
  private final SequenceAllocator sequences;
  private final SequenceAlterations alterations;
  private final StoredCatalog original;

  /** The key spaces of the tables that were changed or removed since {@code original}. */
  private final Set<Span> usedSpans = new LinkedHashSet<>();

  /** The keys that bulk loads have committed, until the transaction itself may have. */
  private volatile List<Span> loadedSpans = List.of();

  private StoredCatalog current;

  SchemaTransaction(
      CatalogStore store,
      RewriteService rewrites,
      KvTransaction transaction,
      ReadMode lockMode,
      SequenceAllocator sequences,
      ToDoubleFunction<TableDescriptor> tableSizes) {
    this.sequences = sequences;
    this.alterations = new SequenceAlterations(sequences, store.getTopology().isVersionActive(9));
    this.store = store;
    this.rewrites = rewrites;
    this.transaction = transaction;
    this.tableSizes = tableSizes;
    original = store.lockCatalog(transaction, lockMode);
    if (original.catalog().nextKeySpaceId() == Catalog.RESTORING_KEY_SPACE) {
      throw new MuroException(SqlState.OBJECT_IN_USE, "the schema cannot change during a restore");
    }
    // The lock can be lost without notice, so the fences of a concurrent change must still apply.
    transaction.setSchemaVersion(original.catalog().version());
    current = original;
  }

  /** Returns the catalog with this transaction's changes. Its version identifies nothing. */
  public StoredCatalog getSchema() {
    return current;
  }

  /**
   * Returns to {@code earlier}, a result of {@link #getSchema}, or to the locked catalog if that is
   * null. The caller undoes the writes. The undone key spaces stay allocated, since the commit
   * clears them.
   */
  public void restoreSchema(@Nullable StoredCatalog earlier) {
    setCatalog(
        (earlier == null ? original : earlier)
            .catalog()
            .raiseNextKeySpaceId(current.catalog().nextKeySpaceId()));
    alterations.undoChanges(current.catalog());
  }

  /** Undoes the use of the altered sequences, unless the transaction may have committed. Blocks. */
  public void restoreSequences() {
    alterations.undoChanges(original.catalog());
  }

  /** Applies {@code change}, which is bound to {@link #getSchema}. */
  public void applyChange(BoundStatement.SchemaChange change, StatementContext context) {
    Catalog before = current.catalog();
    editSchema(change, context);
    if (current.catalog().equals(before)) {
      return;
    }
    setCatalog(
        Ownership.assignNewObjects(
            before,
            current.catalog(),
            CurrentRole.getId(context.getEvaluationContext()),
            change instanceof BoundStatement.TableRewrite));
  }

  private void editSchema(BoundStatement.SchemaChange change, StatementContext context) {
    if (change instanceof BoundStatement.AlterInSteps(var steps)) {
      steps.forEach(step -> editSchema(step.apply(current.catalog()), context));
      return;
    }
    if (change instanceof BoundStatement.AlterTypes(TypeChange types, var _)) {
      for (var layout = types.findPreparation(current.catalog());
          layout.isPresent();
          layout = types.findPreparation(current.catalog())) {
        rewriteTables(RewriteTarget.of(current.catalog().applyLayoutChange(layout.get())), context);
      }
    }
    Catalog before = current.catalog();
    if (change
            instanceof
            BoundStatement.AlterTable(
                var alteration,
                var fillValues,
                var notices,
                var sequenceEdits,
                var needsSession)
        && alteration.needsTwoSteps()) {
      editSchema(
          new BoundStatement.AlterTable(
              alteration.withoutForeignKeys(), fillValues, notices, sequenceEdits, needsSession),
          context);
      editSchema(
          new BoundStatement.AlterTable(
              alteration.selectForeignKeys(current.catalog()),
              Map.of(),
              List.of(),
              List.of(),
              false),
          context);
      return;
    }
    for (RewriteJob job : current.rewrites()) {
      if (RetiredRewrites.canAbandon(current.catalog(), job, change)) {
        setCatalog(Rewrites.finish(current.catalog(), job.id()));
      }
    }
    detachChildren(change, context);
    RewriteTarget target =
        new CatalogEditor(
                current.catalog(),
                tableSizes,
                notice -> context.reportNotice(notice.sqlState().getCode(), notice.message()),
                store.getTopology().isVersionActive(9),
                rewrites.getMonotonicNanos())
            .applyChange(change);
    if (change instanceof BoundStatement.CreateTable create
        && !current.catalog().containsName(create.definition().name())) {
      target =
          RewriteTarget.of(
              new PlacementImporter(store.getTopology(), context)
                  .importConstraint(target.catalog(), create.definition().name()));
    }
    PostponedRewrites.checkNoConflict(
        current,
        target.catalog(),
        change instanceof BoundStatement.SetLayout set
            ? new BoundStatement.SetLayout(set.change(), false)
            : null);
    if (change instanceof BoundStatement.TableRewrite) {
      Catalog changed =
          alterations.applyChanges(original.catalog(), current.catalog(), target.catalog());
      rewriteTables(new RewriteTarget(changed, target.fillValues()), context);
    } else if (!target.catalog().equals(current.catalog())) {
      Rewrites.checkNoConflict(current.catalog(), target.catalog());
      Catalog changed =
          alterations.applyChanges(original.catalog(), current.catalog(), target.catalog());
      setCatalog(
          SchemaObjects.removeOrphans(
              ObjectIdentifiers.assignNewOids(
                  current.catalog(), changed, rewrites.getMonotonicNanos())));
    }
    if (change instanceof BoundStatement.AlterTypes(TypeChange types, var _)
        && !types.conversions().isEmpty()) {
      new RowConversion(types, before, current.catalog(), transaction, createEvaluation(context))
          .convertRows();
    } else if (change instanceof BoundStatement.AlterDomain alter) {
      DomainValidation.validateRows(
          alter.validated(), current.catalog(), transaction, createEvaluation(context));
    }
  }

  private EvaluationContext createEvaluation(StatementContext context) {
    return PostgresCatalog.attachCatalog(context.getEvaluationContext(), current.catalog())
        .withCancellation(context.getCancellation()::throwIfCancelled);
  }

  /**
   * Clusters by their own keys the tables that {@code change} keeps while it removes the rows of
   * their parent. {@link #applyChange} includes this step.
   */
  public void detachChildren(BoundStatement.SchemaChange change, StatementContext context) {
    Catalog catalog = current.catalog();
    List<LayoutChange.Recluster> changes =
        new CatalogEditor(catalog, tableSizes, _ -> {}, false, 0).listDetachments(change);
    if (!changes.isEmpty()) {
      rewriteTables(
          RewriteTarget.of(catalog.applyLayoutChange(new LayoutChange.ReclusterTables(changes))),
          context);
    }
  }

  /**
   * Moves {@code table} to key spaces that a {@link BulkLoad} can fill, if this transaction has
   * created or truncated it, and it has no rows, no foreign key and no part in an inferred path.
   * Otherwise returns null.
   */
  public @Nullable BulkLoad beginBulkLoad(TableDescriptor table) {
    if (original.catalog().tables().containsKey(table.id())
        || !table.foreignKeys().isEmpty()
        || table.hasInferredParent()
        || current.catalog().movesOrphans(table)
        || hasRows(table)) {
      return null;
    }
    setCatalog(
        current
            .catalog()
            .assignReservedKeySpaces(
                table,
                store.reserveKeySpaces(
                    table.listKeySpaces().size(), original.catalog().version() + 1)));
    TableDescriptor moved = current.catalog().getTable(table.name());
    loadedSpans = SpanSets.union(loadedSpans, moved.listSpans());
    return new BulkLoad(store.getClient(), current.catalog(), moved);
  }

  /**
   * Starts to delete the rows of this transaction's bulk loads, unless it may have committed. Does
   * not block.
   */
  public void discardLoadedRows() {
    List<Span> spans = loadedSpans;
    loadedSpans = List.of();
    if (!spans.isEmpty()) {
      // A failure only loses disk space.
      var _ = store.getClient().clearSpans(spans, original.catalog().version() + 1);
    }
  }

  private boolean hasRows(TableDescriptor table) {
    TableCursor cursor =
        new TableReader(current.catalog(), transaction, KeyHints.NONE)
            .scanSuffixes(TableScan.ofWholeRows(table, false), StorageKeys.ALL_SUFFIXES);
    List<TableCursor.Match> page = cursor.readNext(1);
    while (page != null && page.isEmpty()) {
      page = cursor.readNext(1);
    }
    return page != null;
  }

  /** Drops the tables with ON COMMIT DROP. It must precede {@link #commit}. */
  public void dropTablesAtCommit(StatementContext context) {
    List<String> droppedNames =
        current.catalog().listObjects(SchemaObject.DroppedAtCommit.class).stream()
            .map(SchemaObject.DroppedAtCommit::tableName)
            .toList();
    if (!droppedNames.isEmpty()) {
      editSchema(CatalogEditor.createDrop(droppedNames), context);
    }
  }

  /**
   * Fences the affected tables, commits the transaction, and starts to delete dropped data. After a
   * failure the caller must roll back.
   */
  public void commit() {
    Catalog before = original.catalog();
    Catalog after = current.catalog();
    if (after.nextKeySpaceId() == before.nextKeySpaceId()
        && after.tables().equals(before.tables())
        && after.views().equals(before.views())
        && after.objects().equals(before.objects())) {
      discardLoadedRows();
      store.requireMajority(transaction, original);
      store.announceCatalog(original, Futures.await(transaction.commit()));
      rewrites.awaitPropagation();
      return;
    }
    TemporaryObjects.checkSize(before, after);
    long version = before.version() + 1;
    List<Span> fencedSpans = listFencedSpans(before, after);
    usedSpans.removeAll(after.selectUsedSpans(usedSpans));
    DroppedSpans dropped = new DroppedSpans(version, List.copyOf(usedSpans));
    StoredCatalog result =
        RetiredRewrites.finishAbandonedJobs(
            before,
            original.withCatalog(
                store
                    .retainConstraints(before, recordDataChanges(after), dropped.spans())
                    .withVersion(version)));
    // Precedes the lock on the version, which the readers of the views need for their commits.
    ViewLocks.recordChange(transaction, listChangedViews(before, after), version);
    store.writeCatalog(transaction, result);
    if (!usedSpans.isEmpty()) {
      dropped.checkUnused(after);
      DroppedSpanCollector.recordSpans(transaction, dropped);
    }
    if (Revocations.existBetween(before, after)) {
      rewrites.fenceAllGroups(version, transaction);
    }
    if (!fencedSpans.isEmpty()) {
      rewrites.fenceBeforeCommit(fencedSpans, version, transaction);
    }
    transaction.setSchemaVersion(version);
    loadedSpans = List.of();
    alterations.keepChanges();
    store.announceCatalog(result, Futures.await(transaction.commit()));
    if (!usedSpans.isEmpty()) {
      rewrites.startClearing(dropped);
    }
    rewrites.awaitPropagation();
  }

  /** Adds to {@code after} what a recovery needs to find the data that this commit can lose. */
  private Catalog recordDataChanges(Catalog after) {
    Catalog before = original.catalog();
    List<TableDescriptor> removedTables = DataRemoval.listRemovedTables(before, after);
    Catalog result = after;
    for (TableDescriptor table : after.tables().values()) {
      // Its rows may be copies of a removed table's, as after a rewrite.
      if (!removedTables.isEmpty()
          && !before.tables().containsKey(table.id())
          && !Schemas.isTemporary(after, table.name())
          && hasRows(table)) {
        result = new RowRewrite(table.id(), RowRewrite.UNCOMMITTED, false).addTo(result);
      }
    }
    List<String> descriptions = new ArrayList<>(DataRemoval.describeTables(removedTables));
    descriptions.addAll(DataRemoval.describeDroppedColumns(before, after));
    return RowRewrite.recordCommit(
        store.recordRemovals(result, descriptions), store::estimateCommitTimestamp);
  }

  /**
   * Returns the keys of changed tables and sequences, and of the tables whose writers check them.
   */
  private static List<Span> listFencedSpans(Catalog before, Catalog after) {
    Set<Span> spans = new LinkedHashSet<>(Schemas.listHiddenSpans(before, after));
    for (TableDescriptor table : before.tables().values()) {
      if (!table.equals(after.tables().get(table.id()))) {
        spans.addAll(table.listSpans());
      }
    }
    for (TableDescriptor table : after.tables().values()) {
      if (!table.equals(before.tables().get(table.id()))) {
        Stream.concat(table.foreignKeys().stream(), Stream.ofNullable(table.parentKey()))
            .map(key -> before.tables().get(key.referencedTableId()))
            .filter(Objects::nonNull)
            .forEach(target -> spans.addAll(target.listSpans()));
      }
    }
    // A gateway that still has a view's old text learns of the change from the view's tables.
    listChangedViews(before, after).forEach(view -> spans.addAll(Views.listSpans(before, view)));
    TemporaryObjects.listAffectedTables(before, after)
        .forEach(table -> spans.addAll(table.listSpans()));
    listAlteredSequences(before, after)
        .forEach(sequence -> spans.add(Span.ofKey(sequence.getCounterKey())));
    return List.copyOf(spans);
  }

  /** Returns the sequences of {@code before} that derive other values in {@code after}. */
  private static List<SequenceDescriptor> listAlteredSequences(Catalog before, Catalog after) {
    Map<Long, SequenceDescriptor> retainedById =
        after.listObjects(SequenceDescriptor.class).stream()
            .collect(Collectors.toMap(SequenceDescriptor::getId, sequence -> sequence));
    return before.listObjects(SequenceDescriptor.class).stream()
        .filter(old -> !old.hasSameValuesAs(retainedById.getOrDefault(old.getId(), old)))
        .toList();
  }

  private static List<ViewDescriptor> listChangedViews(Catalog before, Catalog after) {
    return before.views().values().stream()
        .filter(view -> !view.equals(after.views().get(view.name())))
        .toList();
  }

  /** Returns the tables of {@code catalog} that {@code other} lacks, or has in another form. */
  private static Stream<TableDescriptor> streamChangedTables(Catalog catalog, Catalog other) {
    return catalog.tables().values().stream()
        .filter(table -> !table.equals(other.tables().get(table.id())));
  }

  private void setCatalog(Catalog catalog) {
    streamChangedTables(current.catalog(), catalog)
        .forEach(table -> usedSpans.addAll(table.listSpans()));
    AllowedSitePlacer placer = rewrites.createPlacer(catalog);
    streamChangedTables(catalog, current.catalog())
        .forEach(
            table ->
                placer.placeKeySpaces(
                    table,
                    span -> !usedSpans.contains(span),
                    /* createsGroup= */ table.parentKey() == null
                        && !original.catalog().tables().containsKey(table.id())));
    current = current.withCatalog(catalog);
  }

  /**
   * Runs the phases of a rewrite that touch data. No other transaction sees the states between
   * them.
   */
  private void rewriteTables(RewriteTarget target, StatementContext context) {
    Catalog before = current.catalog();
    setCatalog(
        Rewrites.begin(
            current.catalog(),
            target,
            PostgresCatalog.attachCatalog(context.getEvaluationContext(), current.catalog())));
    long rewriteId = current.catalog().version();
    // The copy calls nextval on a new column's sequence, which must have its owner by then.
    Catalog owned =
        Ownership.assignNewObjects(
            before, current.catalog(), CurrentRole.getId(context.getEvaluationContext()), true);
    setCatalog(Rewrites.setMode(owned, rewriteId, Shadow.Mode.FILLED));
    runPass(rewriteId, TableBackfill.Pass.COPY, context);
    setCatalog(RowRewrite.recordBackfill(current.catalog(), rewriteId, RowRewrite.UNCOMMITTED));
    for (TableDescriptor table : Rewrites.listTables(current.catalog(), rewriteId)) {
      RowChecksums.verifyShadow(
          current.catalog(), table, transaction, context.getCancellation()::throwIfCancelled);
    }
    setCatalog(
        Rewrites.setMode(
            Rewrites.switchForms(current.catalog(), rewriteId),
            rewriteId,
            Shadow.Mode.DELETE_ONLY));
    runPass(rewriteId, TableBackfill.Pass.TRIM, context);
    setCatalog(Rewrites.finish(current.catalog(), rewriteId));
  }

  private void runPass(long rewriteId, TableBackfill.Pass pass, StatementContext context) {
    StatementSequences values = sequences.createBulkAccess(current::catalog, FILL_BATCH_ROWS);
    try {
      runPass(rewriteId, pass, context, values);
    } finally {
      values.returnUnusedValues();
    }
  }

  private void runPass(
      long rewriteId,
      TableBackfill.Pass pass,
      StatementContext context,
      StatementSequences values) {
    for (TableDescriptor table : Rewrites.listTables(current.catalog(), rewriteId)) {
      TableBackfill backfill = new TableBackfill(current.catalog(), table, pass);
      Span suffixes = backfill.findSourceKeySpace().isPresent() ? StorageKeys.ALL_SUFFIXES : null;
      while (suffixes != null) {
        context.getCancellation().throwIfCancelled();
        suffixes =
            backfill
                .processBatch(
                    transaction,
                    context
                        .getEvaluationContext()
                        .attach(values)
                        .attach((Authorizer) current::catalog),
                    suffixes,
                    FILL_BATCH_ROWS)
                .remainder();
      }
    }
  }
}
