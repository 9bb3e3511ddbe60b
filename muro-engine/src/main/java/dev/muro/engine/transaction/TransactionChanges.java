package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObjects;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.engine.EngineServices;
import dev.muro.pgwire.engine.RetryTransactionException;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.schema.FencedSpans;
import dev.muro.schema.SchemaTransaction;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.TemporaryChanges;
import dev.muro.schema.store.TemporaryObjects;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Begins the schema changes of one transaction, and moves them to newer catalogs. While they hold
 * no lock, the transaction carries the version of their base and meets fences like any other. All
 * methods may block.
 */
final class TransactionChanges {
  private final EngineServices services;
  private final TransactionOptions options;
  private final TransactionCatalog catalog;
  private final CatalogReads reads;

  /** Gives the session's temporary schema, which the binding of a change can create. */
  private Supplier<@Nullable String> temporarySchema = () -> null;

  /** The newest version that {@link #tryAdvance} has considered. */
  private long comparedVersion;

  /** The keys whose fences the transaction has passed while plans of older catalogs could run. */
  private List<Span> skippedSpans = List.of();

  /** Whether one of those plans may be a cursor's, and so outlast its statement. */
  private boolean hasOutdatedCursor;

  TransactionChanges(
      EngineServices services,
      TransactionOptions options,
      TransactionCatalog catalog,
      CatalogReads reads) {
    this.services = services;
    this.options = options;
    this.catalog = catalog;
    this.reads = reads;
  }

  void setTemporarySchema(Supplier<@Nullable String> source) {
    temporarySchema = source;
  }

  /**
   * Collects the dependencies of {@code statement}, which is a schema change or its query. They
   * count once the lock is released, if it is held.
   */
  void recordStatement(BoundStatement statement) {
    SchemaTransaction changes = catalog.findChanges();
    if (changes != null) {
      reads.addSchemaChange(statement, changes.getBase().catalog());
    }
  }

  /** Returns the result of {@code binder} for the transaction's catalog, which has changes. */
  BoundStatement.SchemaChange bindChange(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder) {
    SchemaTransaction changes = Objects.requireNonNull(catalog.findChanges());
    try {
      return binder.apply(changes.getSchema());
    } catch (MuroException e) {
      reads.addIneffectiveChange(binder, null, changes.getBase());
      throw e;
    }
  }

  /**
   * Runs {@code application} of {@code change}, a result of {@code binder}, and collects its
   * outcome if it has no effect, or a permanent one that may be undone.
   */
  void recordOutcome(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder,
      BoundStatement.SchemaChange change,
      Runnable application) {
    SchemaTransaction changes = Objects.requireNonNull(catalog.findChanges());
    Catalog before = changes.getSchema().catalog();
    boolean hasLastingEffect = false;
    try {
      application.run();
      TemporaryChanges effect = TemporaryChanges.findBetween(before, changes.getSchema().catalog());
      hasLastingEffect =
          effect == null ? !changes.getTransaction().hasSavepoint() : !effect.isEmpty();
    } finally {
      if (!hasLastingEffect) {
        reads.addIneffectiveChange(binder, change, changes.getBase());
      }
    }
  }

  /** Returns the committed {@code newest} with the transaction's changes. */
  Catalog applyTo(Catalog newest) {
    SchemaTransaction changes = catalog.findChanges();
    return changes == null ? newest : changes.applyChangesTo(newest);
  }

  /** Returns the changes of {@code transaction} without the lock, on the newest possible base. */
  SchemaTransaction beginUnlocked(KvTransaction transaction, boolean isNested) {
    boolean isOutdated = catalog.isOutdated();
    SchemaTransaction changes = findOrCreateChanges(transaction);
    if ((isOutdated || !mayReadSnapshot(changes)) && !tryAdvance(changes, isNested) && isOutdated) {
      throw TransactionCatalog.createOutdatedError();
    }
    catalog.setChanges(changes);
    return changes;
  }

  /** Moves unlocked changes to the cached catalog if possible. No statement may be running. */
  void followCache() {
    SchemaTransaction changes = catalog.findChanges();
    if (changes != null && !skippedSpans.isEmpty() && !hasOutdatedCursor) {
      changes.getTransaction().setLocalFence(List.of());
      skippedSpans = List.of();
    }
    if (changes != null
        && !changes.isLocked()
        && !mayReadSnapshot(changes)
        && tryAdvance(changes, false)) {
      catalog.setChanges(changes);
    }
  }

  /** Returns the changes of {@code transaction} under the catalog's lock, or fails with 40001. */
  SchemaTransaction lockCatalog(KvTransaction transaction, boolean isNested) {
    return lockCatalog(transaction, isNested ? Activity.IN_STATEMENT : Activity.BETWEEN_STATEMENTS);
  }

  /** As {@link #lockCatalog}, when no statement follows. */
  void lockForCommit(KvTransaction transaction) {
    var _ = lockCatalog(transaction, Activity.ENDED);
  }

  private SchemaTransaction lockCatalog(KvTransaction transaction, Activity activity) {
    SchemaTransaction changes = findOrCreateChanges(transaction);
    if (!changes.isLocked()) {
      // A client that has seen results of its changes cannot be replayed, so it keeps the lock.
      ReadMode mode =
          catalog.isSingleStatement() || options.mayDeferChecks()
              ? ReadMode.DEFAULT
              : ReadMode.EXPLICIT;
      if (!changes.tryLockCatalog(
          mode,
          activity == Activity.ENDED,
          locked ->
              trySkipFences(changes, locked.catalog(), activity) && reads.areUnchangedIn(locked))) {
        services.catalogStore().refreshCache();
        throw new RetryTransactionException("the schema changed during the transaction");
      }
      reads.tryAdvanceTo(changes.getBase().catalog());
      catalog.setChanges(changes);
    }
    return changes;
  }

  private SchemaTransaction findOrCreateChanges(KvTransaction transaction) {
    SchemaTransaction changes = catalog.findChanges();
    return changes != null
        ? changes
        : services.schemaChanger().beginChanges(transaction, catalog.getSchema());
  }

  private boolean tryAdvance(SchemaTransaction changes, boolean isNested) {
    StoredCatalog cached = services.catalogStore().getCache().getCurrent();
    Catalog newer = cached.catalog();
    if (newer.version() <= Math.max(comparedVersion, changes.getBase().catalog().version())) {
      return false;
    }
    comparedVersion = isNested ? comparedVersion : newer.version();
    Catalog base = changes.getBase().catalog();
    boolean isAdvanced =
        canContinueIn(
                changes, newer, isNested ? Activity.IN_STATEMENT : Activity.BETWEEN_STATEMENTS)
            && reads.tryAdvanceTo(newer)
            && changes.tryRebase(cached);
    if (isAdvanced) {
      validateSnapshot(changes.getTransaction(), base, newer);
    }
    return isAdvanced;
  }

  /** Such a transaction stays with the catalog of its snapshot for as long as it can. */
  private static boolean mayReadSnapshot(SchemaTransaction changes) {
    return !changes.getTransaction().getPrivateScope().isClosed();
  }

  /** A snapshot may lack the rows of the permanent changes from {@code base} to {@code newer}. */
  void validateSnapshot(KvTransaction transaction, Catalog base, Catalog newer) {
    if (newer.version() != base.version()
        && reads.reliesOnFences()
        && TemporaryChanges.findBetween(base, newer) == null) {
      transaction.getPrivateScope().close();
    }
  }

  /**
   * Like {@link #canContinueIn}, but also permits running plans that have used no fenced key so
   * far. The gateway then rejects those keys, in place of the fences up to {@code newer}.
   */
  private boolean trySkipFences(SchemaTransaction changes, Catalog newer, Activity activity) {
    Catalog base = changes.getBase().catalog();
    if (activity != Activity.ENDED) {
      validateSnapshot(changes.getTransaction(), base, newer);
    }
    if (canContinueIn(changes, newer, activity)) {
      return true;
    }
    List<Span> fencedSpans = FencedSpans.listForSession(base, newer, temporarySchema.get());
    if (!reads.areNamesUnchanged(base, newer)
        || (!fencedSpans.isEmpty() && changesPermanentRoutine(base, newer))
        || changes.getTransaction().mayUseKeysIn(fencedSpans)) {
      return false;
    }
    hasOutdatedCursor |= !reads.areCursorsUnaffected(base, newer);
    skippedSpans = SpanSets.union(skippedSpans, SpanSets.normalize(fencedSpans));
    changes.getTransaction().setLocalFence(skippedSpans);
    return true;
  }

  /** A running routine finds the routines and types that it uses in the {@code newer} catalog. */
  private static boolean changesPermanentRoutine(Catalog base, Catalog newer) {
    return SchemaObjects.affectsAllTables(base, newer)
        && TemporaryObjects.listAffectedTables(base, newer).containsAll(base.tables().values());
  }

  /** Returns whether no fence up to {@code newer} would reject what the transaction has begun. */
  private boolean canContinueIn(SchemaTransaction changes, Catalog newer, Activity activity) {
    Catalog base = changes.getBase().catalog();
    if (base.version() == newer.version()
        || !reads.reliesOnFences()
        || reads.canSkipFences(base, newer)) {
      return true;
    }
    if (!reads.areNamesUnchanged(base, newer)) {
      return false;
    }
    if (activity == Activity.IN_STATEMENT) {
      return FencedSpans.listForChange(base, newer).isEmpty();
    }
    List<Span> fencedSpans = FencedSpans.listForSession(base, newer, temporarySchema.get());
    // A plan that is still running can use further keys.
    boolean hasAllKeys = activity == Activity.ENDED || reads.areCursorsUnaffected(base, newer);
    return fencedSpans.isEmpty()
        || (hasAllKeys && !changes.getTransaction().mayUseKeysIn(fencedSpans));
  }

  private enum Activity {
    IN_STATEMENT,
    BETWEEN_STATEMENTS,
    ENDED
  }
}
