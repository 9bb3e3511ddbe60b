package dev.muro.engine.transaction;

import dev.muro.catalog.dependency.Dependency;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.schema.lease.CatalogLease;
import dev.muro.schema.store.CatalogCache;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KvSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the snapshot of a read-only transaction: a fresh one, or a stale one that its catalog
 * describes.
 *
 * @param needsFreshRows whether the snapshot must be fresh despite {@code maxStaleness}
 */
record SnapshotChooser(
    EngineServices services,
    Duration maxStaleness,
    boolean isSingleStatement,
    boolean needsFreshRows) {
  /** How much older a block's rows may be so that it can still read the cached catalog later. */
  private static final Duration MAX_CATALOG_LAG = Duration.ofSeconds(10);

  /** Opens the snapshot of a transaction whose first read is that of {@code statement}. */
  KvSnapshot openSnapshot(CompiledStatement statement, List<Span> readSpans, boolean readsCatalog) {
    StoredCatalog schema = statement.getSchema();
    Span blockSpan = maxStaleness.isZero() ? Span.ALL : Span.USER;
    List<Span> spans = isSingleStatement ? readSpans : List.of(blockSpan);
    long version = schema.catalog().version();
    if (!maxStaleness.isZero() && !needsFreshRows) {
      KvSnapshot candidate = openSnapshotForCatalog(version, spans, readsCatalog);
      if (!isSingleStatement && candidate.isAheadOfCopies(readSpans)) {
        candidate.close();
        candidate = openStaleSnapshot(version, readSpans);
        // Copies check the age at each read, but freshness or a derived time holds only for
        // readSpans.
        if (!candidate.isStale() || candidate.getEpochNanos() != candidate.getTimestamp()) {
          candidate.close();
          candidate = openStaleSnapshot(version, spans);
        }
      }
      if (!isBelowCatalog(candidate, schema)) {
        return candidate;
      }
      if (describesSnapshot(statement, readSpans, candidate)) {
        return preferFreshSnapshot(
            candidate, services.client().beginFixedSnapshot(version, spans), readSpans);
      }
      List<Span> localSpans = candidate.listSpansInSite(Span.USER);
      candidate.close();
      if (readSpans.isEmpty() && !services.leases().catalog().isValid()) {
        KvSnapshot younger = openSnapshotAboveCatalog(schema, localSpans);
        if (younger != null) {
          return younger;
        }
      }
    }
    return Futures.await(services.client().beginFixedSnapshot(version, spans));
  }

  /**
   * Returns a stale snapshot of those {@code localSpans} whose copies have {@code schema}, or null.
   */
  private @Nullable KvSnapshot openSnapshotAboveCatalog(
      StoredCatalog schema, List<Span> localSpans) {
    long version = schema.catalog().version();
    List<Span> spans = new ArrayList<>();
    for (Span span : localSpans) {
      try (KvSnapshot probe = openStaleSnapshot(version, List.of(span))) {
        if (probe.isStale() && !isBelowCatalog(probe, schema)) {
          spans.add(span);
        }
      }
    }
    KvSnapshot result = openStaleSnapshot(version, spans);
    // Freshness or a derived time would hold only for these spans.
    if (result.isStale()
        && result.getEpochNanos() == result.getTimestamp()
        && !isBelowCatalog(result, schema)) {
      return result;
    }
    result.close();
    return null;
  }

  /**
   * Without the system group, prefers the cached catalog's timestamp if the transaction can read
   * that.
   */
  private KvSnapshot openSnapshotForCatalog(long version, List<Span> spans, boolean readsCatalog) {
    KvSnapshot newest = openStaleSnapshot(version, spans);
    CatalogLease lease = services.leases().catalog();
    long catalogTimestamp = lease.getConfirmedTimestamp();
    long lagNanos = newest.getTimestamp() - catalogTimestamp;
    boolean prefersCatalog =
        readsCatalog
            || (!isSingleStatement && newest.isStale() && lagNanos <= MAX_CATALOG_LAG.toNanos());
    if (lagNanos <= 0 || !prefersCatalog || !lease.isSystemGroupUnavailable()) {
      return newest;
    }
    newest.close();
    return Futures.await(
        services.client().beginStaleSnapshot(version, spans, maxStaleness, catalogTimestamp));
  }

  private KvSnapshot openStaleSnapshot(long version, List<Span> spans) {
    return Futures.await(services.client().beginStaleSnapshot(version, spans, maxStaleness));
  }

  /** A snapshot below the catalog serves only some statements, so it is the last resort. */
  private KvSnapshot preferFreshSnapshot(
      KvSnapshot stale, CompletableFuture<KvSnapshot> pendingFresh, List<Span> readSpans) {
    KvSnapshot unused = stale;
    try {
      KvSnapshot fresh = Futures.await(pendingFresh);
      try {
        fresh.requireConfirmed(readSpans);
        return fresh;
      } catch (GroupUnavailableException _) {
        unused = fresh;
        return stale;
      }
    } finally {
      unused.close();
    }
  }

  private static boolean isBelowCatalog(KvSnapshot candidate, StoredCatalog schema) {
    return candidate.isStale() && candidate.getTimestamp() < schema.minimumTimestamp();
  }

  /** Returns whether {@code candidate} has every definition that {@code statement} can show. */
  boolean describesSnapshot(
      CompiledStatement statement, List<Span> readSpans, KvSnapshot candidate) {
    StoredCatalog schema = statement.getSchema();
    if (!isBelowCatalog(candidate, schema)) {
      return true;
    }
    List<Span> spans = new ArrayList<>(readSpans);
    for (String name : statement.getRelationNames()) {
      schema.catalog().findTable(name).ifPresent(table -> spans.addAll(table.listSpans()));
    }
    List<Dependency> dependencies = statement.getDependencies().getEntries();
    Predicate<String> usesRoutine =
        name ->
            statement.getBound().effects().callsRoutines()
                || dependencies.contains(new Dependency(Dependency.Kind.ROUTINE, name))
                || dependencies.contains(new Dependency(Dependency.Kind.IDENTIFIER, name));
    CatalogCache cache = services.catalogStore().getCache();
    return !statement.hasUnfencedObjects()
        && !cache.hasChangedRoutine(usesRoutine, candidate.getTimestamp())
        && (statement.getViews().isEmpty() || candidate.getTimestamp() >= cache.getViewTimestamp())
        && cache.describesSnapshot(schema, spans, candidate.getTimestamp());
  }
}
