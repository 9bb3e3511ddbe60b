package dev.muro.schema;

import dev.muro.allocator.AllocatorControl;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.DataRemoval;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.Rewrites;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.CancellationScope;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.schema.rewrite.AllowedSitePlacer;
import dev.muro.schema.rewrite.RewriteService;
import dev.muro.schema.sequence.SequenceAllocator;
import dev.muro.schema.store.CatalogStore;
import dev.muro.schema.store.KeySpaceReserver;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.Notice;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Runs the schema changes of clients: within their transactions, or on their own as online
 * rewrites.
 */
public final class SchemaChanger {
  private static final Duration UNDO_LOCK_TIMEOUT = Duration.ofSeconds(3);

  /**
   * An online rewrite stores the whole catalog for each of its steps, which is cheap below this.
   */
  private static final int MIN_LARGE_CATALOG_TABLE_COUNT = 32;

  private static final int MAX_SMALL_ROW_COUNT = 1024;
  private static final int MAX_SMALL_BYTES = 256 << 10;

  private final CatalogStore store;
  private final RewriteService rewrites;
  private final SequenceAllocator sequences;
  private final AllocatorControl allocator;
  private final ToDoubleFunction<TableDescriptor> tableSizes;

  /**
   * Creates a changer that clusters a new table under its parent with the highest {@code
   * tableSizes}.
   */
  public SchemaChanger(
      CatalogStore store,
      RewriteService rewrites,
      SequenceAllocator sequences,
      ToDoubleFunction<TableDescriptor> tableSizes,
      AllocatorControl allocator) {
    this.allocator = allocator;
    this.sequences = sequences;
    this.store = store;
    this.rewrites = rewrites;
    this.tableSizes = tableSizes;
  }

  /** Begins the schema changes of {@code transaction}, which has the version of {@code base}. */
  public SchemaTransaction beginChanges(KvTransaction transaction, StoredCatalog base) {
    return new SchemaTransaction(
        store,
        rewrites,
        transaction,
        base,
        sequences,
        tableSizes,
        allocator.createConstraintPublisher());
  }

  /**
   * Precedes the commit of the locked {@code changes}. If they have lost the catalog's lock for a
   * time, its holder may have moved their new key spaces to other sites, and then rolled back.
   */
  public void restoreAllowedSites(SchemaTransaction changes) {
    Catalog base = changes.getBase().catalog();
    Catalog changed = changes.getSchema().catalog();
    Set<Span> newSpans = Set.copyOf(KeySpaceReserver.listUnreservedSpans(base, changed));
    AllowedSitePlacer placer = rewrites.createPlacer(changed);
    List<TableDescriptor> tables = placer.listConstrainedTables(newSpans);
    if (tables.isEmpty()) {
      return;
    }
    // The commit fails if an explicit lock is lost.
    StoredCatalog locked = store.lockCatalog(changes.getTransaction(), ReadMode.EXPLICIT);
    if (locked.catalog().version() != base.version()) {
      throw CatalogLock.createConflictError();
    }
    placer.placeAgain(tables, base, newSpans);
  }

  /** Returns the definitions to which {@code change} leads, apart from the layouts of tables. */
  public Catalog predictCatalog(BoundStatement.SchemaChange change, Catalog catalog) {
    if (change instanceof BoundStatement.AlterInSteps(var steps)) {
      Catalog result = catalog;
      for (Function<Catalog, BoundStatement.SchemaChange> step : steps) {
        result = predictCatalog(step.apply(result), result);
      }
      return result;
    }
    return new CatalogEditor(catalog, tableSizes, _ -> {}, 0).applyChange(change).catalog();
  }

  /** Returns whether {@link #changeOnline} can run {@code change}. */
  public static boolean canRunOnline(BoundStatement.SchemaChange change) {
    return change instanceof BoundStatement.TableRewrite
        && !(change instanceof BoundStatement.AlterTable alter
            && (alter.alteration().needsTwoSteps() || alter.needsSession()));
  }

  /**
   * Returns whether {@code change} only affects small tables of a large catalog that no open
   * transaction may use. One transaction is then several times cheaper than an online rewrite.
   * Blocks.
   */
  public boolean affectsOnlySmallIdleTables(BoundStatement.SchemaChange change, Catalog catalog) {
    if (change instanceof BoundStatement.SetLayout
        || catalog.tables().size() < MIN_LARGE_CATALOG_TABLE_COUNT) {
      return false;
    }
    Catalog target;
    try {
      target = new CatalogEditor(catalog, tableSizes, _ -> {}, 0).applyChange(change).catalog();
    } catch (MuroException _) {
      // The online rewrite decides under the catalog's lock.
      return false;
    }
    List<Span> spans = listChangedSpans(catalog, target);
    return !spans.isEmpty() && areSmall(spans) && !rewrites.hasOpenTransactions(spans);
  }

  /**
   * Returns whether {@code change} removes the parent of tables that are better copied by {@link
   * #detachChildrenOnline} than within its transaction. Blocks.
   */
  public boolean detachesLargeChildren(BoundStatement.SchemaChange change, Catalog catalog) {
    Catalog target;
    try {
      target = catalog.applyLayoutChange(createDetachment(change, catalog));
    } catch (MuroException _) {
      // The transaction decides under the catalog's lock.
      return false;
    }
    List<Span> spans = target.equals(catalog) ? List.of() : listChangedSpans(catalog, target);
    return !spans.isEmpty() && !areSmall(spans);
  }

  /** As {@link #changeOnline}, for only the new paths that the change of {@code binder} needs. */
  public void detachChildrenOnline(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder,
      String commandTag,
      StatementContext context) {
    changeOnline(
        stored -> {
          LayoutChange.ReclusterTables detachment =
              createDetachment(binder.apply(stored), stored.catalog());
          return detachment.changes().isEmpty()
              ? new BoundStatement.ObjectChange(commandTag, List.of())
              : new BoundStatement.SetLayout(detachment, /* isComplete= */ false);
        },
        commandTag,
        context);
  }

  private LayoutChange.ReclusterTables createDetachment(
      BoundStatement.SchemaChange change, Catalog catalog) {
    return new LayoutChange.ReclusterTables(
        new CatalogEditor(catalog, tableSizes, _ -> {}, 0).listDetachments(change));
  }

  private static List<Span> listChangedSpans(Catalog catalog, Catalog target) {
    return Rewrites.listChangedTables(catalog, target).stream()
        .flatMap(table -> table.listSpans().stream())
        .toList();
  }

  private boolean areSmall(List<Span> spans) {
    List<ReadRequest> scans =
        spans.stream()
            .<ReadRequest>map(
                span -> new ReadRequest.Scan(span, false, MAX_SMALL_ROW_COUNT, MAX_SMALL_BYTES))
            .toList();
    try (KvSnapshot snapshot =
        Futures.await(store.getClient().beginFixedSnapshot(KvClient.ANY_SCHEMA_VERSION, spans))) {
      return Futures.await(snapshot.read(scans)).stream()
          .allMatch(result -> result.resumeSpan() == null);
    }
  }

  /**
   * Changes tables of any size in many transactions, while they stay readable and writable.
   *
   * @param binder binds the statement to a catalog; it may be called several times
   */
  public void changeOnline(
      Function<StoredCatalog, BoundStatement.SchemaChange> binder,
      String commandTag,
      StatementContext context) {
    List<Notice> notices = new ArrayList<>();
    AtomicReference<BoundStatement.SchemaChange> statement = new AtomicReference<>();
    Optional<Long> rewriteId =
        rewrites.startJob(
            stored -> {
              notices.clear();
              BoundStatement.SchemaChange change =
                  new WholeSlices(store.getTopology(), tableSizes)
                      .adaptChange(binder.apply(stored), stored.catalog());
              statement.set(change);
              return recordDroppedColumns(
                  stored.catalog(),
                  new CatalogEditor(
                          stored.catalog(), tableSizes, notices::add, rewrites.getMonotonicNanos())
                      .applyChange(change));
            },
            statement::get,
            context.getEvaluationContext(),
            commandTag,
            false,
            context.listFenceKeys());
    notices.forEach(notice -> context.reportNotice(notice.sqlState().getCode(), notice.message()));
    // The job has started, so a cancellation must undo it. Without the catalog's lock, that gives
    // 40003.
    CancellationScope undoScope = new CancellationScope(() -> {}, () -> UNDO_LOCK_TIMEOUT);
    rewriteId.ifPresent(
        id -> undoScope.runCancellable(() -> rewrites.awaitOwnJob(id, context.getCancellation())));
    rewrites.awaitPropagation();
  }

  private RewriteTarget recordDroppedColumns(Catalog before, RewriteTarget target) {
    return new RewriteTarget(
        store.recordRemovals(
            target.catalog(), DataRemoval.describeDroppedColumns(before, target.catalog())),
        target.fillValues());
  }
}
