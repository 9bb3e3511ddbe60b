package dev.muro.sql.binder.routine;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.JoinType;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.LogicalPlans;
import dev.muro.types.function.GatewayFunctions;
import java.util.stream.Stream;

/**
 * Rejects plans that would call a writing function more often than PostgreSQL. Operators evaluate
 * whole batches, so they compute rows that a consumer which stops early never reads.
 */
public final class WritingCallValidator {
  private WritingCallValidator() {}

  public static void validateAction(BoundStatement.Action action) {
    LogicalPlan plan =
        action instanceof BoundStatement.Modification modification
            ? modification.source()
            : ((BoundStatement.Query) action).plan();
    if (LogicalPlans.streamOperators(plan)
        .flatMap(WritingCallValidator::streamPartlyReadInputs)
        .flatMap(LogicalPlans::streamOperators)
        .anyMatch(WritingCallValidator::writesPerRow)) {
      throw SqlErrors.createUnsupported(
          "a function that writes rows, called per row below LIMIT, EXISTS or IN,");
    }
  }

  private static Stream<LogicalPlan> streamPartlyReadInputs(LogicalPlan operator) {
    return switch (operator) {
      // A recheck reads the select list row by row.
      case LogicalPlan.Limit(
              LogicalPlan.Filter(LogicalPlan.Project outputs, var condition),
              var count,
              var _)
          when count != null && GatewayFunctions.isRowRecheck(condition) ->
          Stream.of(outputs.input());
      case LogicalPlan.Limit limit when limit.count() != null -> Stream.of(limit.input());
      case LogicalPlan.Join join
          when join.type() == JoinType.SEMI || join.type() == JoinType.ANTI ->
          Stream.of(join.right());
      default -> Stream.empty();
    };
  }

  private static boolean writesPerRow(LogicalPlan operator) {
    return switch (operator) {
      case LogicalPlan.Values values -> hasWritingCall(values) && !isSingleRow(values);
      case LogicalPlan.Apply apply ->
          // Without arguments, the subquery runs at most once.
          !apply.arguments().isEmpty()
              && !isSingleRow(apply.input())
              && LogicalPlans.streamOperators(apply.subquery())
                  .anyMatch(WritingCallValidator::hasWritingCall);
      default ->
          hasWritingCall(operator)
              && !LogicalPlans.getInputs(operator).stream()
                  .allMatch(WritingCallValidator::isSingleRow);
    };
  }

  private static boolean hasWritingCall(LogicalPlan operator) {
    return LogicalPlans.streamExpressions(operator).anyMatch(GatewayFunctions::callsWritingRoutine);
  }

  private static boolean isSingleRow(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Values values -> values.rows().size() <= 1;
      case LogicalPlan.Project project -> isSingleRow(project.input());
      case LogicalPlan.Filter filter -> isSingleRow(filter.input());
      case LogicalPlan.Join join ->
          (join.type() == JoinType.SINGLE || !join.type().outputsRightColumns())
              && isSingleRow(join.left());
      case LogicalPlan.Apply apply -> apply.type() == JoinType.SINGLE && isSingleRow(apply.input());
      default -> false;
    };
  }
}
