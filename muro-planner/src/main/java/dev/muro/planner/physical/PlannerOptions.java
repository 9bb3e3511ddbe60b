package dev.muro.planner.physical;

import dev.muro.common.ClusterTopology;
import dev.muro.common.MuroException;
import dev.muro.common.SiteId;
import dev.muro.common.SqlState;
import dev.muro.cost.Objective;
import dev.muro.exec.plan.CopyPreference;
import dev.muro.types.QuerySettings;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The session settings that steer planning. A forced choice is followed wherever the query allows
 * it; it never makes a query fail.
 *
 * @param costWeight the weight of total cost against response time, from 0 to 1
 * @param joinSite {@code auto}, {@code gateway}, {@code data} or the name of a site
 * @param copies null to let the cost model choose
 */
public record PlannerOptions(
    double costWeight,
    JoinMethod joinMethod,
    String joinSite,
    boolean keepsJoinOrder,
    Reduction reduction,
    PartialAggregation partialAggregation,
    @Nullable CopyPreference copies) {
  static final String GATEWAY = "gateway";
  static final String DATA = "data";

  /** How the rows of a join's inputs meet. */
  public enum JoinMethod {
    AUTO,
    COLOCATED,
    LOOKUP,
    BROADCAST,
    /** Both inputs are sent: partitioned over several nodes, or all to the gateway. */
    REPARTITION
  }

  /** How a join's probe side is reduced before it is sent. */
  public enum Reduction {
    AUTO,
    NONE,
    EXACT,
    BLOOM
  }

  /** Whether rows are aggregated before they are sent. */
  public enum PartialAggregation {
    AUTO,
    OFF,
    /** Above all joins. */
    ON,
    BELOW_JOINS
  }

  /** Reads the options from a session's validated {@code settings}; absent ones are automatic. */
  public static PlannerOptions parse(Map<String, String> settings) {
    Function<String, String> getName =
        key -> settings.getOrDefault(key, QuerySettings.AUTO).toUpperCase(Locale.ROOT);
    String copyName = getName.apply(QuerySettings.COPY);
    String weight = settings.get(QuerySettings.COST_WEIGHT);
    return new PlannerOptions(
        weight == null ? Objective.ANALYTIC.alpha() : Double.parseDouble(weight),
        JoinMethod.valueOf(getName.apply(QuerySettings.JOIN_METHOD)),
        settings.getOrDefault(QuerySettings.JOIN_SITE, QuerySettings.AUTO),
        !getName.apply(QuerySettings.JOIN_ORDER).equals("AUTO"),
        Reduction.valueOf(getName.apply(QuerySettings.REDUCTION)),
        PartialAggregation.valueOf(getName.apply(QuerySettings.PARTIAL_AGGREGATION)),
        copyName.equals("AUTO") ? null : CopyPreference.valueOf(copyName));
  }

  /** Returns whether any option differs from its default. */
  public boolean isForced() {
    return !equals(parse(Map.of()));
  }

  /** Returns the site that {@code joinSite} names, if any, or fails with 22023. */
  @Nullable SiteId findJoinSite(ClusterTopology topology) {
    if (List.of(QuerySettings.AUTO, GATEWAY, DATA).contains(joinSite)) {
      return null;
    }
    return topology.getSites().stream()
        .filter(site -> topology.getSiteName(site).equals(joinSite))
        .findFirst()
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s is \"%s\", but must be auto, gateway, data or the name of a site"
                        .formatted(QuerySettings.JOIN_SITE, joinSite)));
  }
}
