package dev.muro.engine.batch;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.KeySpacePlacement;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.EngineServices;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.jobs.JobFence;
import dev.muro.schema.store.DroppedSpanCollector;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps the chunks of a batch at the sites that all tables of its query allow. Methods block. */
record ChunkPlacer(EngineServices services) {
  /** Returns the combined constraint of the tables that {@code query} may read, if it has sites. */
  static Optional<TablePlacement> findConstraint(CompiledStatement query) {
    return streamConstraints(query)
        .map(
            placement ->
                new TablePlacement(
                    placement.tableName(), TablePlacement.MIN_COPY_COUNT, placement.allowedSites()))
        .reduce(
            (first, second) ->
                first.intersect(second).orElseThrow(() -> createConflict(first, second)));
  }

  /** Returns the constraints with allowed sites of the tables that {@code statement} may use. */
  static Stream<TablePlacement> streamConstraints(CompiledStatement statement) {
    Catalog catalog = statement.getSchema().catalog();
    // A routine with EXECUTE names no table, and has the spans of all.
    Set<Span> routineSpans = Set.copyOf(statement.getBound().effects().readSpans());
    return Stream.concat(
            statement
                .getDependencies()
                .streamRelationNames()
                .flatMap(name -> catalog.findTable(name).stream()),
            catalog.tables().values().stream()
                .filter(table -> !Collections.disjoint(routineSpans, table.listSpans())))
        .flatMap(table -> TablePlacement.findEffective(catalog, table).stream())
        .filter(placement -> !placement.allowedSites().isEmpty());
  }

  private static MuroException createConflict(TablePlacement first, TablePlacement second) {
    return new MuroException(
        SqlState.INVALID_PARAMETER_VALUE,
        "the constraints of \"%s\" and \"%s\" allow fewer than %d sites for the rows of the batch's query"
            .formatted(first.tableName(), second.tableName(), TablePlacement.MIN_COPY_COUNT));
  }

  /** Moves the keys of {@code batch} before it stores a chunk, and tells the allocator. */
  void placeChunks(JobFence fence, BatchRecord batch, TablePlacement constraint, Catalog catalog) {
    KeySpacePlacement placement =
        new KeySpacePlacement(
            batch.getKeySpaceId(), constraint.minCopyCount(), constraint.allowedSites());
    TableDescriptor table = catalog.getTable(constraint.tableName());
    if (batch.hasOwnKeySpace()) {
      services
          .catalogStore()
          .changeCatalogAndKeys(
              (stored, transaction) -> {
                fence.guardTransaction(transaction);
                return stored.withCatalog(
                    KeySpacePlacement.addAll(stored.catalog(), List.of(placement))
                        .incrementVersion());
              });
    }
    services
        .rewrites()
        .createPlacer(catalog)
        .placeCopiedRows(
            table,
            batch.hasOwnKeySpace() ? placement.getSpan() : Span.ofPrefix(batch.getBatchPrefix()),
            constraint.allowedSites());
  }

  /**
   * Has the applied chunks of {@code batch} cleared like a dropped table. Their deleted versions
   * keep the constraint until then.
   */
  void dropAppliedChunks(JobFence fence, BatchRecord batch) {
    if (batch.hasOwnKeySpace()) {
      services
          .catalogStore()
          .changeCatalogAndKeys(
              (stored, transaction) -> {
                fence.guardTransaction(transaction);
                Catalog next = stored.catalog().incrementVersion();
                DroppedSpanCollector.recordSpans(
                    transaction,
                    new DroppedSpanCollector.DroppedSpans(
                        next.version(), List.of(Span.ofPrefix(batch.getBatchPrefix()))));
                return stored.withCatalog(next);
              });
    }
  }
}
