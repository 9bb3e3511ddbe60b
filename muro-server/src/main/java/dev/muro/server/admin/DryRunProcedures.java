package dev.muro.server.admin;

import static dev.muro.types.SqlType.FLOAT8;
import static dev.muro.types.SqlType.INT8;
import static dev.muro.types.SqlType.TEXT;

import dev.muro.allocator.AllocatorControl;
import dev.muro.allocator.StoredRelation;
import dev.muro.allocator.policy.AllocatorPolicy;
import dev.muro.allocator.search.CapacityPlan;
import dev.muro.allocator.search.LayoutProposal;
import dev.muro.catalog.Catalog;
import dev.muro.common.ClusterTopology;
import dev.muro.common.MuroException;
import dev.muro.common.SiteId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.cost.Cost;
import dev.muro.cost.Objective;
import dev.muro.cost.Placement;
import dev.muro.server.admin.ProcedureDefinition.Arguments;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The procedures that show what the allocator would do, and change nothing. */
final class DryRunProcedures {
  private static final List<Double> TRADE_OFF_ALPHAS = List.of(0.0, 0.25, 0.5, 0.75, 0.95, 1.0);

  private final ClusterTopology topology;
  private final AllocatorControl control;
  private final Supplier<Catalog> catalog;

  DryRunProcedures(ClusterTopology topology, AllocatorControl control, Supplier<Catalog> catalog) {
    this.topology = topology;
    this.control = control;
    this.catalog = catalog;
  }

  List<ProcedureDefinition> defineProcedures() {
    return List.of(
        new ProcedureDefinition("propose_layout", this::proposeLayout)
            .addOptionalParameter("alpha", FLOAT8)
            .addColumn("group_id", INT8)
            .addColumn("table_name", TEXT)
            .addColumn("row_predicate", TEXT)
            .addColumn("column_names", TEXT)
            .addColumn("leader_site", TEXT)
            .addColumn("replica_sites", TEXT)
            .addColumn("read_lease_sites", TEXT)
            .addColumn("is_changed", SqlType.BOOLEAN),
        new ProcedureDefinition("plan_capacity", this::planCapacity)
            .addParameter("site", TEXT)
            .addParameter("operations_per_second", FLOAT8)
            .addOptionalParameter("lost_site", TEXT)
            .addColumn("node_name", TEXT)
            .addColumn("predicted_utilization", FLOAT8)
            .addColumn("fits", SqlType.BOOLEAN),
        new ProcedureDefinition("show_headroom", this::showHeadroom)
            .addColumn("site", TEXT)
            .addColumn("operations_per_second", FLOAT8)
            .addColumn("capacity", FLOAT8)
            .addColumn("standby_site", TEXT)
            .addColumn("standby_capacity", FLOAT8),
        new ProcedureDefinition("show_trade_off", this::showTradeOff)
            .addColumn("alpha", FLOAT8)
            .addColumn("cost_cores", FLOAT8)
            .addColumn("mean_response_ms", FLOAT8)
            .addColumn("wide_area_bytes_per_second", FLOAT8)
            .addColumn("bytes_to_copy", INT8));
  }

  private List<@Nullable Object[]> proposeLayout(Arguments arguments) {
    Double alpha =
        arguments
            .findValue("alpha", Double.class)
            .map(value -> AllocatorPolicy.DEFAULT.withAlpha(value).alpha())
            .orElse(null);
    List<LayoutProposal.Part> parts = arguments.await(control.proposeLayout(alpha)).parts();
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (StoredRelation relation : StoredRelation.listRelations(catalog.get())) {
      for (LayoutProposal.Part part : parts) {
        Placement placement = part.proposed();
        for (Span span : SpanSets.intersect(part.spans(), List.of(relation.getSpan()))) {
          rows.add(
              new Object[] {
                part.groupId().value(),
                relation.name(),
                relation.formatPredicate(span),
                String.join(",", relation.columnNames()),
                topology.getSiteName(placement.leader()),
                formatSites(placement.copies()),
                formatSites(placement.readLeaseSites()),
                !placement.equals(part.current())
              });
        }
      }
    }
    return rows;
  }

  private List<@Nullable Object[]> planCapacity(Arguments arguments) {
    String siteName = arguments.getValue("site", String.class);
    double rate = arguments.getValue("operations_per_second", Double.class);
    SiteId lostSite =
        arguments
            .findValue("lost_site", String.class)
            .map(name -> SystemProcedures.resolveSite(topology, name))
            .orElse(null);
    if (!(rate >= 0 && Double.isFinite(rate))) {
      throw SystemProcedures.createInvalidArgument(
          "operations_per_second=" + rate + " must be finite and not negative");
    }
    if (lostSite != null && topology.getSites().size() < 3) {
      throw SystemProcedures.createInvalidArgument(
          "lost_site needs at least 3 sites, since fewer keep no majority without one");
    }
    List<CapacityPlan.NodeUtilization> nodes =
        arguments.await(
            control.planCapacity(
                new CapacityPlan.Scenario(
                    SystemProcedures.resolveSite(topology, siteName), rate, lostSite)));
    if (nodes.isEmpty()) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "site \""
              + siteName
              + "\" has had no requests in the last minute, so its mix is unknown");
    }
    return nodes.stream()
        .<@Nullable Object[]>map(
            node ->
                new Object[] {
                  topology.getNode(node.node()).name(), node.utilization(), node.fits()
                })
        .toList();
  }

  private List<@Nullable Object[]> showHeadroom(Arguments arguments) {
    return arguments.await(control.listHeadrooms()).stream()
        .<@Nullable Object[]>map(
            row ->
                new @Nullable Object[] {
                  topology.getSiteName(row.site()),
                  row.operationsPerSecond(),
                  row.limit() == null ? null : row.limit().operationsPerSecond(),
                  row.standby() == null ? null : topology.getSiteName(row.standby()),
                  row.standbyLimit() == null ? null : row.standbyLimit().operationsPerSecond()
                })
        .toList();
  }

  /** The first row, without an alpha, is the present layout. */
  private List<@Nullable Object[]> showTradeOff(Arguments arguments) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    for (double alpha : TRADE_OFF_ALPHAS) {
      AllocatorControl.Proposal proposal = arguments.await(control.proposeLayout(alpha));
      if (rows.isEmpty()) {
        rows.add(summarizeProposal(null, proposal, LayoutProposal.Part::currentCost, 0));
      }
      long copiedBytes =
          proposal.parts().stream().mapToLong(LayoutProposal.Part::copiedBytes).sum();
      rows.add(summarizeProposal(alpha, proposal, LayoutProposal.Part::proposedCost, copiedBytes));
    }
    return rows;
  }

  private static @Nullable Object[] summarizeProposal(
      @Nullable Double alpha,
      AllocatorControl.Proposal proposal,
      Function<LayoutProposal.Part, Cost> costOf,
      long copiedBytes) {
    Cost total = proposal.parts().stream().map(costOf).reduce(Cost.ZERO, Cost::then);
    double rate = proposal.operationsPerSecond();
    return new Object[] {
      alpha,
      Objective.computeTotalCoreSeconds(total),
      rate == 0 ? null : 1e3 * total.responseSeconds() / rate,
      total.wideAreaBytes(),
      copiedBytes
    };
  }

  private String formatSites(List<SiteId> sites) {
    return sites.stream().map(topology::getSiteName).sorted().collect(Collectors.joining(","));
  }
}
