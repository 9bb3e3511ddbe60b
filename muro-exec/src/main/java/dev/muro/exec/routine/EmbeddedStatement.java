package dev.muro.exec.routine;

import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.LogicalPlan;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionHistory;
import dev.muro.types.expr.Evaluator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionCompiler;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A statement of a routine, bound for one search path and certain fields of its record variables.
 * Compared by identity.
 */
public final class EmbeddedStatement {
  /** Identifies a statement whose time literals a session keeps, and what it was bound to. */
  record LiteralKey(String routineKey, int statementIndex, long definitionHash) {}

  private final BoundStatement bound;
  private final @Nullable LiteralKey literalKey;
  private final SearchPath searchPath;
  private final Map<Integer, List<ResultColumn>> fieldsBySlot;
  private final @Nullable Evaluator evaluator;
  private final boolean setsRowCount;

  EmbeddedStatement(
      BoundStatement bound,
      SearchPath searchPath,
      Map<Integer, List<ResultColumn>> fieldsBySlot,
      boolean setsRowCount,
      @Nullable LiteralKey literalKey) {
    this.literalKey = literalKey;
    this.bound = bound;
    this.setsRowCount = setsRowCount;
    this.searchPath = searchPath;
    this.fieldsBySlot = fieldsBySlot;
    List<Expression> outputs =
        bound.action() instanceof BoundStatement.Query query
            ? findSingleRow(query.plan())
            : List.of();
    // A stable routine reads from its calling statement's snapshot, so that must be an execution.
    this.evaluator =
        outputs.size() == 1 && bound.effects().stableReadSpans().isEmpty()
            ? ExpressionCompiler.compile(outputs.getFirst())
            : null;
  }

  public BoundStatement getBound() {
    return bound;
  }

  /**
   * Returns {@code context} with the time literals of this statement's first run in its session.
   */
  public EvaluationContext applyLiterals(EvaluationContext context) {
    SessionHistory history =
        literalKey == null ? null : context.findAttachment(SessionHistory.class);
    if (literalKey == null || history == null) {
      return context;
    }
    // Each DO statement is a new routine.
    long executionHash =
        literalKey.routineKey().isEmpty() ? context.getStatementTime().hashCode() : 0;
    return context.withLiteralContext(
        history
            .getRoutineLiterals()
            .getContext(
                literalKey.routineKey(),
                literalKey.statementIndex(),
                literalKey.definitionHash() ^ (executionHash << Integer.SIZE),
                context));
  }

  /** Fails with 42501 unless the current role of {@code context} may run it. */
  public void checkPrivileges(EvaluationContext context) {
    bound.dependencies().getRequirements().checkRole(context);
  }

  /** Returns the evaluator of a statement that is one expression, and so needs no plan. */
  @Nullable Evaluator getEvaluator() {
    return evaluator;
  }

  /** Returns whether its evaluation as an expression sets ROW_COUNT. */
  boolean setsRowCount() {
    return setsRowCount;
  }

  boolean isValidFor(Frame frame, SearchPath currentPath) {
    for (Map.Entry<Integer, List<ResultColumn>> entry : fieldsBySlot.entrySet()) {
      if (!entry.getValue().equals(frame.getFields(entry.getKey()))) {
        return false;
      }
    }
    return searchPath.equals(currentPath);
  }

  private static List<Expression> findSingleRow(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Values(var _, var rows) when rows.size() == 1 -> rows.getFirst();
      case LogicalPlan.Project(LogicalPlan.Values(var types, var rows), var expressions)
          when types.isEmpty() && rows.size() == 1 ->
          expressions;
      default -> List.of();
    };
  }
}
