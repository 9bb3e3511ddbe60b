package dev.muro.types;

/**
 * The keys of {@link EvaluationContext#getSettings} that control how a query is planned and run.
 */
public final class QuerySettings {
  /** The value that leaves a choice to the cost model. */
  public static final String AUTO = "auto";

  public static final String COPY = "muro.copy";
  public static final String COST_WEIGHT = "muro.cost_weight";
  public static final String JOIN_METHOD = "muro.join_method";
  public static final String JOIN_ORDER = "muro.join_order";
  public static final String JOIN_SITE = "muro.join_site";
  public static final String PARTIAL_AGGREGATION = "muro.partial_aggregation";
  public static final String REDUCTION = "muro.reduction";
  public static final String SKEW_SPLITTING = "muro.skew_splitting";
  public static final String WORK_REASSIGNMENT = "muro.work_reassignment";

  private QuerySettings() {}
}
