package dev.muro.server.status;

import static dev.muro.types.SqlType.FLOAT8;
import static dev.muro.types.SqlType.INT4;
import static dev.muro.types.SqlType.INT8;
import static dev.muro.types.SqlType.TEXT;
import static dev.muro.types.SqlType.TIMESTAMPTZ;

import dev.muro.allocator.FragmentView;
import dev.muro.allocator.moves.AllocatorStore;
import dev.muro.allocator.moves.MoveRecord;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.search.Decision;
import dev.muro.catalog.RewriteJob;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Futures;
import dev.muro.schema.lease.CatalogLease;
import dev.muro.schema.store.PlacementStore;
import dev.muro.types.DateTimes;
import dev.muro.types.SqlType;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Defines the views of fragments, moves, rewrites and the allocator's policy. */
final class LayoutViews {
  private LayoutViews() {}

  static ViewDefinition<FragmentView.Row> defineFragments(AdminService admin) {
    return new ViewDefinition<>("fragments", () -> admin.describeFragments(admin.listFragments()))
        .addColumn("fragment_id", TEXT, FragmentView.Row::fragmentId)
        .addColumn("table_name", TEXT, FragmentView.Row::tableName)
        .addColumn("row_predicate", TEXT, FragmentView.Row::rowPredicate)
        .addColumn("column_names", TEXT, row -> String.join(",", row.columnNames()))
        .addColumn("replica_count", INT4, row -> (long) row.replicaSites().size())
        .addColumn("replica_sites", TEXT, row -> String.join(",", row.replicaSites()))
        .addColumn("leader_site", TEXT, FragmentView.Row::leaderSite)
        .addColumn("size_bytes", INT8, FragmentView.Row::sizeBytes)
        .addColumn("group_id", INT8, row -> row.groupId().value())
        .addColumn("read_lease_sites", TEXT, row -> String.join(",", row.readLeaseSites()));
  }

  static ViewDefinition<MoveRecord> defineMoves(AdminService admin) {
    return new ViewDefinition<>("moves", admin::listMoves)
        .addColumn("move_id", INT8, MoveRecord::moveId)
        .addColumn("kind", TEXT, move -> move.decision().kind().name().toLowerCase(Locale.ROOT))
        .addColumn("state", TEXT, move -> move.state().name().toLowerCase(Locale.ROOT))
        .addColumn("reason", TEXT, move -> move.decision().reason())
        .addColumn("bytes_copied", INT8, MoveRecord::copiedBytes)
        .addColumn("predicted_gain", FLOAT8, move -> move.decision().predictedGain())
        .addColumn("started_at", TIMESTAMPTZ, move -> toInstant(move.startedAtNanos()))
        .addColumn("finished_at", TIMESTAMPTZ, move -> toInstant(move.finishedAtNanos()))
        .addColumn("realized_gain", FLOAT8, MoveRecord::realizedGain)
        .addColumn(
            "group_id",
            INT8,
            move ->
                move.decision().groupId().equals(Decision.NO_GROUP)
                    ? null
                    : move.decision().groupId().value())
        .addColumn("failure", TEXT, move -> move.failure().isEmpty() ? null : move.failure())
        .addColumn(
            "table_names",
            TEXT,
            move -> move.subject() == null ? null : move.subject().relationNames())
        .addColumn(
            "row_ranges", TEXT, move -> move.subject() == null ? null : move.subject().rowRanges())
        .addColumn(
            "latency_before_ms",
            FLOAT8,
            move -> move.latency() == null ? null : move.latency().beforeMillis())
        .addColumn(
            "latency_after_ms",
            FLOAT8,
            move -> move.latency() == null ? null : move.latency().afterMillis());
  }

  /** Defines the views of the allocator's policy. */
  static List<ViewDefinition<?>> definePolicyViews(
      AllocatorStore store, PlacementStore placements, ClusterTopology topology) {
    Supplier<AllocatorPolicy> policy = () -> Futures.await(store.readPolicy());
    return List.of(
        new ViewDefinition<>("allocator", () -> List.of(policy.get()))
            .addColumn("paused", SqlType.BOOLEAN, AllocatorPolicy::paused)
            .addColumn("mode", TEXT, row -> row.mode().getSqlName())
            .addColumn("alpha", FLOAT8, AllocatorPolicy::alpha)
            .addColumn("surge_share", FLOAT8, AllocatorPolicy::surgeShare),
        new ViewDefinition<>("placement_constraints", placements::listConstraints)
            .addColumn("table_name", TEXT, TablePlacement::tableName)
            .addColumn("min_copies", INT4, row -> (long) row.minCopyCount())
            .addColumn(
                "allowed_sites",
                TEXT,
                row ->
                    row.allowedSites().stream()
                        .map(topology::getSiteName)
                        .collect(Collectors.joining(","))),
        new ViewDefinition<>(
                "commit_limits", () -> List.copyOf(policy.get().maxCommitSeconds().entrySet()))
            .addColumn("table_name", TEXT, Map.Entry::getKey)
            .addColumn("max_ms", FLOAT8, entry -> 1e3 * entry.getValue()),
        new ViewDefinition<>("peaks", () -> policy.get().peaks())
            .addColumn("site", TEXT, peak -> topology.getSiteName(peak.site()))
            .addColumn("operations_per_second", FLOAT8, AllocatorPolicy.Peak::operationsPerSecond)
            .addColumn("starts_at", TIMESTAMPTZ, peak -> toInstant(peak.startNanos()))
            .addColumn("ends_at", TIMESTAMPTZ, peak -> toInstant(peak.endNanos())));
  }

  static ViewDefinition<RewriteJob> defineRewrites(CatalogLease lease) {
    return new ViewDefinition<>("rewrites", () -> lease.requireKnownCatalog().rewrites())
        .addColumn("rewrite_id", INT8, RewriteJob::id)
        .addColumn("table_name", TEXT, RewriteJob::tableName)
        .addColumn("phase", TEXT, job -> job.phase().name().toLowerCase(Locale.ROOT))
        .addColumn("reason", TEXT, RewriteJob::reason)
        .addColumn("bytes_copied", INT8, RewriteJob::copiedBytes)
        .addColumn("failure", TEXT, job -> job.failure() == null ? null : job.failure().message());
  }

  static @Nullable Instant toInstant(long epochNanos) {
    return epochNanos == 0 ? null : DateTimes.toInstant(TimeUnit.NANOSECONDS.toMicros(epochNanos));
  }
}
