package dev.muro.server.admin;

import static dev.muro.server.admin.SystemProcedures.createInvalidArgument;
import static dev.muro.types.SqlType.FLOAT8;
import static dev.muro.types.SqlType.INT4;
import static dev.muro.types.SqlType.TEXT;
import static dev.muro.types.SqlType.TIMESTAMPTZ;

import dev.muro.allocator.AllocatorControl;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.policy.PlacementConstraint;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.TablePlacement;
import dev.muro.common.ClusterFeature;
import dev.muro.common.ClusterTopology;
import dev.muro.common.SiteId;
import dev.muro.schema.store.PlacementStore;
import dev.muro.server.admin.ProcedureDefinition.Arguments;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Infinities;
import dev.muro.types.format.TextFormat;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The procedures that change the {@link AllocatorPolicy} and the placement constraints. */
final class PolicyProcedures {
  private final ClusterTopology topology;
  private final AllocatorControl control;
  private final PlacementStore placements;
  private final Supplier<Catalog> catalog;

  PolicyProcedures(
      ClusterTopology topology,
      AllocatorControl control,
      PlacementStore placements,
      Supplier<Catalog> catalog) {
    this.catalog = catalog;
    this.topology = topology;
    this.control = control;
    this.placements = placements;
  }

  List<ProcedureDefinition> defineProcedures() {
    return List.of(
        defineChange("pause_allocator", _ -> policy -> policy.withPaused(true)),
        ProcedureDefinition.ofCommand(
            "resume_allocator", arguments -> arguments.awaitChange(control.resumeAllocator())),
        defineChange("set_allocator", this::changeSetting)
            .addParameter("setting", TEXT)
            .addParameter("value", TEXT),
        ProcedureDefinition.ofCommand("set_constraint", this::setConstraint)
            .addParameter("table_name", TEXT)
            .addParameter("min_copies", INT4)
            .addOptionalParameter("allowed_sites", TEXT),
        ProcedureDefinition.ofCommand(
                "drop_constraint",
                arguments ->
                    placements.dropConstraint(arguments.getValue("table_name", String.class)))
            .addParameter("table_name", TEXT),
        defineChange("set_commit_limit", this::setCommitLimit)
            .addParameter("table_name", TEXT)
            .addParameter("max_ms", FLOAT8),
        ProcedureDefinition.ofCommand("announce_peak", this::announcePeak)
            .addParameter("site", TEXT)
            .addParameter("operations_per_second", FLOAT8)
            .addParameter("starts_at", TIMESTAMPTZ)
            .addParameter("ends_at", TIMESTAMPTZ));
  }

  private ProcedureDefinition defineChange(
      String name, Function<Arguments, UnaryOperator<AllocatorPolicy>> change) {
    return ProcedureDefinition.ofCommand(
        name, arguments -> arguments.awaitChange(control.updatePolicy(change.apply(arguments))));
  }

  private UnaryOperator<AllocatorPolicy> changeSetting(Arguments arguments) {
    String setting = arguments.getValue("setting", String.class);
    String value = arguments.getValue("value", String.class);
    return switch (setting) {
      case "mode" -> policy -> policy.withMode(parseMode(value));
      case "alpha" -> policy -> policy.withAlpha(parseNumber(value));
      case "surge_share" -> policy -> policy.withSurgeShare(parseNumber(value));
      case "slicing" -> {
        topology.requireActive(ClusterFeature.WHOLE_SLICES);
        if (!List.of("on", "off").contains(value)) {
          throw createInvalidArgument("slicing \"" + value + "\" is not on or off");
        }
        yield policy -> policy.withSlicing(value.equals("on"));
      }
      default ->
          throw createInvalidArgument(
              "setting \"" + setting + "\" is not mode, alpha, surge_share or slicing");
    };
  }

  private static AllocatorPolicy.Mode parseMode(String value) {
    return Arrays.stream(AllocatorPolicy.Mode.values())
        .filter(mode -> mode.getSqlName().equals(value))
        .findFirst()
        .orElseThrow(
            () ->
                createInvalidArgument(
                    "mode \"" + value + "\" is not joint, sequential or replicate-hot"));
  }

  private static double parseNumber(String value) {
    return (Double) TextFormat.parse(value, FLOAT8, EvaluationContext.EMPTY);
  }

  private void setConstraint(Arguments arguments) {
    String tableName = arguments.getValue("table_name", String.class);
    long minCopyCount = arguments.getValue("min_copies", Long.class);
    List<SiteId> sites =
        arguments.getList("allowed_sites").stream()
            .map(name -> SystemProcedures.resolveSite(topology, name))
            .distinct()
            .sorted()
            .toList();
    int siteCount = sites.isEmpty() ? topology.getSites().size() : sites.size();
    if (minCopyCount < PlacementConstraint.NONE.minCopyCount() || minCopyCount > siteCount) {
      throw createInvalidArgument(
          "min_copies=%d must be at least 3, and at most the number of allowed sites, %d"
              .formatted(minCopyCount, siteCount));
    }
    placements.setConstraint(new TablePlacement(tableName, (int) minCopyCount, sites));
  }

  private UnaryOperator<AllocatorPolicy> setCommitLimit(Arguments arguments) {
    topology.requireActive(ClusterFeature.COMMIT_LIMITS);
    String tableName = arguments.getValue("table_name", String.class);
    Double maxMillis = arguments.findValue("max_ms", Double.class).orElse(null);
    if (maxMillis == null) {
      return policy -> policy.withCommitLimit(tableName, null);
    }
    if (!(maxMillis > 0 && Double.isFinite(maxMillis))) {
      throw createInvalidArgument("max_ms=" + maxMillis + " must be positive and finite");
    }
    String name = catalog.get().getTable(tableName).name();
    return policy -> policy.withCommitLimit(name, maxMillis / 1e3);
  }

  private void announcePeak(Arguments arguments) {
    SiteId site = SystemProcedures.resolveSite(topology, arguments.getValue("site", String.class));
    double rate = arguments.getValue("operations_per_second", Double.class);
    Instant start = arguments.getValue("starts_at", Instant.class);
    Instant end = arguments.getValue("ends_at", Instant.class);
    if (Infinities.isInfinite(start) || Infinities.isInfinite(end)) {
      throw createInvalidArgument("starts_at and ends_at must be finite");
    }
    if (!(rate >= 0 && Double.isFinite(rate)) || !start.isBefore(end)) {
      throw createInvalidArgument(
          "operations_per_second=%s must be finite and not negative, and starts_at=%s before ends_at=%s"
              .formatted(rate, start, end));
    }
    AllocatorPolicy.Peak peak =
        new AllocatorPolicy.Peak(site, rate, toEpochNanos(start), toEpochNanos(end));
    // After the change, a cancellation could no longer report that nothing was applied.
    Optional<String> warning =
        rate > 0 ? arguments.await(control.checkPeak(peak)) : Optional.empty();
    arguments.awaitChange(
        control.updatePolicy(policy -> policy.withPeak(peak, control.getWallNanos())));
    warning.ifPresent(message -> arguments.context().reportNotice("01000", message));
  }

  private static long toEpochNanos(Instant instant) {
    return TimeUnit.MICROSECONDS.toNanos(DateTimes.toEpochMicros(instant));
  }
}
