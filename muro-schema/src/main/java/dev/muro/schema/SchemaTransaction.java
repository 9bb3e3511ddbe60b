package dev.muro.schema;

import dev.muro.allocator.ConstraintPublisher;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Shadow;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TypeChange;
import dev.muro.catalog.access.Ownership;
import dev.muro.catalog.access.Revocations;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.Futures;
import dev.muro.common.Invariants;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.schema.lease.ViewLocks;
import dev.muro.schema.rewrite.AllowedSitePlacer;
import dev.muro.schema.rewrite.PostponedRewrites;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.sequence.SequenceAllocator;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.DroppedSpanCollector;
import dev.muro.schema.store.DroppedSpanCollector.DroppedSpans;
import dev.muro.schema.store.KeySpaceReserver;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.TemporaryChanges;
import dev.muro.schema.store.TemporaryObjects;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.table.rewrite.DomainValidation;
import dev.muro.table.rewrite.RowChecksums;
import dev.muro.table.rewrite.RowConversion;
import dev.muro.table.rewrite.TableBackfill;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schema changes of one transaction, which take effect atomically with its writes.
 *
 * <p>It applies each change to a private copy of a committed catalog, its base, and the
 * transaction's later statements are bound to that copy. Changes of permanent objects need the
 * catalog's lock. {@link TemporaryChanges} need it only for the commit, and until then can move to
 * a newer base.
 *
 * <p>Rows that a change validates or indexes stay share-locked, so no writer with the old schema
 * can commit to them before the fence that precedes the commit.
 */
public final class SchemaTransaction {
  private final CatalogStore store;
  private final RewriteService rewrites;
  private final KvTransaction transaction;
  private final ToDoubleFunction<TableDescriptor> tableSizes;
  private final SequenceAllocator sequences;
  private final SequenceAlterations alterations;
  private final KeySpaceReserver reserver;
  private final ConstraintPublisher constraints;

  /** The key spaces of the tables that were changed or removed since {@code original}. */
  private final Set<Span> usedSpans = new LinkedHashSet<>();

  /** The keys that bulk loads have committed, until the transaction itself may have. */
  private volatile List<Span> loadedSpans = List.of();

  private StoredCatalog original;
  private StoredCatalog current;
  private @Nullable CatalogLock lock;
  private boolean hasRebased;
  private boolean isUndone = true;

  /** A state to which {@link #restoreSchema} can return. */
  public record Checkpoint(Catalog base, Catalog schema, boolean isLocked, boolean isUndone) {}

  SchemaTransaction(
      CatalogStore store,
      RewriteService rewrites,
      KvTransaction transaction,
      StoredCatalog base,
      SequenceAllocator sequences,
      ToDoubleFunction<TableDescriptor> tableSizes,
      ConstraintPublisher constraints) {
    this.constraints = constraints;
    this.sequences = sequences;
    this.alterations = new SequenceAlterations(sequences);
    this.store = store;
    this.rewrites = rewrites;
    this.transaction = transaction;
    this.tableSizes = tableSizes;
    reserver = new KeySpaceReserver(store);
    original = base;
    current = base;
  }

  /**
   * Locks the catalog and makes it the base. Returns false if {@code validator} rejects it, or it
   * conflicts with the changes so far; the transaction must then end.
   *
   * @param isForCommit whether no statement follows
   */
  public boolean tryLockCatalog(
      ReadMode mode, boolean isForCommit, Predicate<StoredCatalog> validator) {
    CatalogLock acquired = new CatalogLock(store, transaction, mode);
    StoredCatalog locked = acquired.acquireLock(isForCommit, rewrites);
    try {
      CatalogLock.checkNotRestoring(locked);
      // The lock can be lost without notice, so the fences of a concurrent change must still apply.
      if (validator.test(locked)
          && tryRebase(locked)
          && !(hasRebased && reserver.hasLostReservations())) {
        lock = acquired;
      }
    } finally {
      if (lock == null) {
        acquired.releaseLock();
      }
    }
    return isLocked();
  }

  /**
   * Makes {@code newer} the base of these unlocked changes and gives the transaction its version,
   * unless they conflict.
   */
  public boolean tryRebase(StoredCatalog newer) {
    boolean isNewer = newer.catalog().version() != original.catalog().version();
    Catalog rebased = isNewer ? tryRebase(createCheckpoint(), newer.catalog()) : current.catalog();
    if (rebased == null) {
      return false;
    }
    hasRebased |= isNewer && !isUndone;
    original = newer;
    current = newer.withCatalog(rebased);
    transaction.setSchemaVersion(newer.catalog().version());
    return true;
  }

  private static @Nullable Catalog tryRebase(Checkpoint state, Catalog newer) {
    TemporaryChanges changes =
        state.isUndone()
            ? new TemporaryChanges(state.base(), state.schema(), Set.of())
            : TemporaryChanges.findBetween(state.base(), state.schema());
    return changes == null || changes.conflictsWith(newer) ? null : changes.applyTo(newer);
  }

  /** Returns the committed {@code newest} with these changes, even if they conflict. */
  public Catalog applyChangesTo(Catalog newest) {
    TemporaryChanges changes =
        isLocked() || newest.version() <= original.catalog().version()
            ? null
            : TemporaryChanges.findBetween(original.catalog(), current.catalog());
    return changes == null ? current.catalog() : changes.applyTo(newest);
  }

  public boolean isLocked() {
    return lock != null;
  }

  /** Returns whether no change is in effect, so that an ordinary commit can replace this one's. */
  public boolean isUndone() {
    return isUndone && !isLocked();
  }

  public StoredCatalog getBase() {
    return original;
  }

  public KvTransaction getTransaction() {
    return transaction;
  }

  /** Returns {@code relationNames} without the tables that the base lacks. */
  public List<String> omitNewTables(Collection<String> relationNames) {
    return relationNames.stream()
        .filter(
            name ->
                original.catalog().findTable(name).isPresent()
                    || current.catalog().findTable(name).isEmpty())
        .toList();
  }

  public Checkpoint createCheckpoint() {
    return new Checkpoint(original.catalog(), current.catalog(), isLocked(), isUndone);
  }

  /** Returns the catalog with this transaction's changes. Its version identifies nothing. */
  public StoredCatalog getSchema() {
    return current;
  }

  /**
   * Returns to {@code earlier}, or to the base if that is null, and releases a later lock. The
   * caller undoes the writes. While the lock stays, so do the undone key spaces, which the commit
   * clears.
   */
  public void restoreSchema(@Nullable Checkpoint earlier) {
    Catalog base = original.catalog();
    Catalog restored =
        earlier == null
            ? base
            : earlier.base().version() == base.version()
                ? earlier.schema()
                : tryRebase(earlier, base);
    if (restored == null) {
      throw CatalogLock.createConflictError();
    }
    setCatalog(restored.raiseNextKeySpaceId(current.catalog().nextKeySpaceId()));
    alterations.undoChanges(current.catalog());
    isUndone = earlier == null || earlier.isUndone();
    // The next change reuses the key spaces that were not reserved.
    List<Span> allocated = KeySpaceReserver.listUnreservedSpans(base, current.catalog());
    if (lock != null
        && lock.followsSavepoint()
        && (earlier == null || !earlier.isLocked())
        && lock.tryReleaseWith(allocated)) {
      lock = null;
      current = current.withCatalog(restored);
      discardLoadedRows();
      usedSpans.removeAll(restored.selectUsedSpans(usedSpans));
      allocated.forEach(usedSpans::remove);
    }
  }

  /** Undoes the use of the altered sequences, unless the transaction may have committed. Blocks. */
  public void restoreSequences() {
    alterations.undoChanges(original.catalog());
  }

  /** Applies {@code change}, which is bound to {@link #getSchema}. */
  public void applyChange(BoundStatement.SchemaChange change, StatementContext context) {
    CatalogLock.checkNotRestoring(original);
    isUndone = false;
    Catalog before = current.catalog();
    WholeSlices slices = new WholeSlices(store.getTopology(), tableSizes);
    if (change instanceof BoundStatement.AddPartition addition) {
      var mover = new PartitionRowMover(addition, transaction, createEvaluation(context));
      mover.checkDefaultRows(before).ifPresent(bounds -> changeLayout(bounds, context));
      editSchema(change, context);
      mover.copyAttachedRows(before, getFencedCatalog());
    } else {
      editSchema(slices.adaptChange(change, before), context);
    }
    slices.checkPartitionsAllowed(current.catalog());
    if (!current.catalog().equals(before)) {
      setCatalog(
          Ownership.assignNewObjects(
              before,
              getFencedCatalog(),
              CurrentRole.getId(context.getEvaluationContext()),
              change instanceof BoundStatement.TableRewrite));
    }
  }

  /** Without the lock, the requests of sequences must meet the fences after the base. */
  private Catalog getFencedCatalog() {
    return isLocked()
        ? current.catalog()
        : current.catalog().withVersion(original.catalog().version());
  }

  /** Returns {@code draft}, or repeats its {@code edit} if the lock may not last to the commit. */
  private RewriteTarget allocateKeySpaces(
      RewriteTarget draft, Function<Catalog, RewriteTarget> edit) {
    Catalog before = current.catalog();
    boolean isRevocable = lock != null && lock.followsSavepoint() && transaction.hasSavepoint();
    return isLocked() && (!isRevocable || reserver.changesConstrainedTable(before, draft.catalog()))
        ? draft
        : reserver.repeatEdit(before, draft, edit);
  }

  private void changeLayout(LayoutChange change, StatementContext context) {
    Function<Catalog, RewriteTarget> edit =
        catalog -> RewriteTarget.of(catalog.applyLayoutChange(change));
    rewriteTables(allocateKeySpaces(edit.apply(current.catalog()), edit), context);
    current = current.withCatalog(getFencedCatalog());
  }

  private CatalogEditor createEditor(Catalog catalog, Consumer<BoundStatement.Notice> notices) {
    return new CatalogEditor(catalog, tableSizes, notices, rewrites.getMonotonicNanos());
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
        changeLayout(layout.get(), context);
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
        allocateKeySpaces(
            createEditor(current.catalog(), notice -> notice.sendTo(context.getEvaluationContext()))
                .applyChange(change),
            catalog -> createEditor(catalog, _ -> {}).applyChange(change));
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
      alterations.applyChanges(original.catalog(), current.catalog(), target.catalog());
      rewriteTables(target, context);
    } else if (!target.catalog().equals(current.catalog())) {
      Rewrites.checkNoConflict(current.catalog(), target.catalog());
      alterations.applyChanges(original.catalog(), current.catalog(), target.catalog());
      setCatalog(
          SchemaObjects.removeOrphans(
              ObjectIdentifiers.assignNewOids(
                  current.catalog(), target.catalog(), rewrites.getMonotonicNanos())));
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
        new CatalogEditor(catalog, tableSizes, _ -> {}, 0).listDetachments(change);
    if (!changes.isEmpty()) {
      isUndone = false;
      changeLayout(new LayoutChange.ReclusterTables(changes), context);
    }
  }

  /**
   * Moves {@code table} to key spaces that a {@link BulkLoad} can fill, if this transaction has
   * created or truncated it, and it has no rows, no foreign key and no part in an inferred path.
   * Otherwise returns null, as it does without the lock, since the load needs the commit's version.
   */
  public @Nullable BulkLoad beginBulkLoad(TableDescriptor table) {
    if (!isLocked()
        || original.catalog().tables().containsKey(table.id())
        || !table.foreignKeys().isEmpty()
        || table.hasInferredParent()
        || current.catalog().movesOrphans(table)
        || new DataChanges(store, transaction).hasRows(current.catalog(), table)) {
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
   * Starts to delete the rows of this transaction's bulk loads, unless it may have committed, and
   * withdraws its uncommitted constraints. Does not block.
   */
  public void discardLoadedRows() {
    List<Span> spans = loadedSpans;
    loadedSpans = List.of();
    if (!spans.isEmpty()) {
      // A failure only loses disk space.
      var _ = store.getClient().clearSpans(spans, original.catalog().version() + 1);
    }
    constraints.withdrawConstraints();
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
   * Fences the affected tables, commits the transaction, which must hold the lock, and starts to
   * delete dropped data. After a failure the caller must roll back.
   */
  public void commit() {
    Invariants.check(isLocked(), "schema changes were committed without the catalog's lock");
    Catalog before = original.catalog();
    Catalog after = current.catalog();
    usedSpans.removeAll(after.selectUsedSpans(usedSpans));
    if (usedSpans.isEmpty()
        && after.nextKeySpaceId() == before.nextKeySpaceId()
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
    List<Span> fencedSpans = FencedSpans.listForChange(before, after);
    DroppedSpans dropped = new DroppedSpans(version, List.copyOf(usedSpans));
    StoredCatalog result =
        RetiredRewrites.finishAbandonedJobs(
            before,
            original.withCatalog(
                store
                    .retainConstraints(
                        before,
                        new DataChanges(store, transaction).recordDataChanges(before, after),
                        dropped.spans())
                    .withVersion(version)));
    boolean hasRevocations = Revocations.existBetween(before, after);
    if (hasRevocations || !fencedSpans.isEmpty()) {
      // An older transaction may have taken the lock. After this read, every later holder knows of
      // the fences. It precedes writeCatalog, whose buffered value would serve it.
      rewrites.getFencedVersions().announceVersion(version);
      var _ = store.lockCatalog(transaction);
    }
    // Precedes the lock on the version, which the readers of the views need for their commits.
    ViewLocks.recordChange(transaction, FencedSpans.listChangedViews(before, after), version);
    store.writeCatalog(transaction, result);
    if (!usedSpans.isEmpty()) {
      dropped.checkUnused(after);
      DroppedSpanCollector.recordSpans(transaction, dropped);
    }
    if (hasRevocations) {
      rewrites.fenceAllGroups(version, transaction);
    }
    try {
      if (!fencedSpans.isEmpty()) {
        rewrites.fenceBeforeCommit(fencedSpans, version, transaction);
      }
      transaction.setSchemaVersion(version);
      loadedSpans = List.of();
      alterations.keepChanges();
      store.announceCatalog(result, Futures.await(transaction.commit()));
    } catch (MuroException e) {
      if (hasRevocations) {
        store.startVersionCommit(version);
      }
      throw e;
    }
    if (!usedSpans.isEmpty()) {
      rewrites.startClearing(dropped);
    }
    rewrites.awaitPropagation();
  }

  /** Returns the tables of {@code catalog} that {@code other} lacks, or has in another form. */
  private static Stream<TableDescriptor> streamChangedTables(Catalog catalog, Catalog other) {
    return catalog.tables().values().stream()
        .filter(table -> !table.equals(other.tables().get(table.id())));
  }

  private void setCatalog(Catalog catalog) {
    // The caller has predicted that the change is temporary.
    if (!isLocked()
        && TemporaryChanges.findBetween(original.catalog(), catalog) == null
        && !tryLockCatalog(
            ReadMode.EXPLICIT,
            /* isForCommit= */ false,
            locked -> locked.catalog().version() == original.catalog().version())) {
      throw CatalogLock.createConflictError();
    }
    streamChangedTables(current.catalog(), catalog)
        .forEach(table -> usedSpans.addAll(table.listSpans()));
    AllowedSitePlacer placer = rewrites.createPlacer(catalog);
    List<TableDescriptor> tables = streamChangedTables(catalog, current.catalog()).toList();
    Set<Span> newSpans =
        Set.copyOf(KeySpaceReserver.listUnreservedSpans(original.catalog(), catalog));
    if (isLocked() && !placer.listConstrainedTables(newSpans).isEmpty()) {
      // After a loss of the lock, another transaction can have committed rows in these key spaces.
      store.refreshCache();
      if (store.getCache().getCatalog().version() > original.catalog().version()) {
        throw CatalogLock.createConflictError();
      }
    }
    placer.placeUncommitted(tables, original.catalog(), usedSpans, isLocked() ? constraints : null);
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
    new TransactionBackfill(sequences, transaction, getFencedCatalog(), context)
        .runPass(rewriteId, pass);
  }
}
