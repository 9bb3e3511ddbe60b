package dev.muro.sql.binder.dml;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.access.Privilege;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.query.FromBinder;
import dev.muro.sql.plan.Arbiters;
import dev.muro.types.EvaluationContext;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.CanonicalForms;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.List;
import java.util.Set;

/**
 * Selects the unique indexes of an ON CONFLICT clause; {@code target} is the scan of {@code table}.
 */
record ConflictTargetBinder(BindContext context, TableDescriptor table, FromBinder.Source target) {
  Arbiters findArbiters(Statement.OnConflict clause) {
    // A clustered index that extends the primary key, or has a generated one, adds no constraint.
    List<IndexDescriptor> candidates =
        table.indexes().stream()
            .filter(
                index ->
                    index.unique()
                        && (index.kind() != IndexDescriptor.Kind.CLUSTERED
                            || index.columns().size() == table.primaryKey().size())
                        && !(table.hasGeneratedKey()
                            && index.columns().containsAll(table.primaryKey())))
            .toList();
    String name = clause.constraintName();
    if (name != null) {
      IndexDescriptor arbiter =
          candidates.stream()
              .filter(
                  index ->
                      index.constraint()
                          && index
                              .name()
                              .equals(
                                  Schemas.toConstraintName(
                                      context.getNames().getCatalog(), table, name)))
              .findFirst()
              .orElseThrow(
                  () ->
                      new MuroException(
                          SqlState.UNDEFINED_OBJECT,
                          "unique constraint \"%s\" for table \"%s\" does not exist"
                              .formatted(name, table.name())));
      // A conflict shows that a row has the key.
      context.getNames().requireTablePrivilege(table.name(), Privilege.SELECT, arbiter.columns());
      return Arbiters.of(List.of(arbiter));
    }
    if (clause.keys().isEmpty()) {
      return Arbiters.of(candidates);
    }
    ExpressionBinder binder = new ExpressionBinder(context, target.scope(), "index expressions");
    Set<Expression> keys =
        Set.copyOf(
            target
                .relation()
                .resolveAll(
                    clause.keys().stream()
                        .map(binder::bindWithoutSubquery)
                        .map(this::normalizeExpression)
                        .toList()));
    Arbiters arbiters =
        new Arbiters(
            candidates.stream()
                .filter(
                    index ->
                        keys.equals(
                            Set.copyOf(
                                index.listKeys(table).stream()
                                    .map(this::normalizeExpression)
                                    .toList())))
                .map(
                    index ->
                        new Arbiters.Candidate(
                            index,
                            index.predicate() == null
                                ? Expression.Constant.TRUE
                                : rebindExpression(index.predicate())))
                .toList(),
            target.relation().resolveAll(binder.bindConjuncts(clause.keyPredicate())).stream()
                .map(this::rebindExpression)
                .toList());
    return arbiters.dependsOnExecution()
        ? arbiters
        : Arbiters.of(arbiters.selectIndexes(EvaluationContext.EMPTY));
  }

  private Expression normalizeExpression(Expression expression) {
    return CanonicalForms.normalizeExpression(rebindExpression(expression));
  }

  private Expression rebindExpression(Expression expression) {
    return Expressions.foldConstants(Expressions.rewrite(expression, this::rebindNode));
  }

  /** Maps the forms in which an index of format 2 stores a cast or a jsonb subscript to today's. */
  private Expression rebindNode(Expression node) {
    return switch (node) {
      case Expression.Call call
          when call.getName().equals("->") && call.type().kind() == TypeKind.JSONB ->
          ExpressionBinder.buildJsonSubscript(
              context.getBuilder(), call.arguments().getFirst(), call.arguments().getLast());
      case Expression.Cast cast when cast.type().kind() == TypeKind.BYTEA ->
          context.getBuilder().cast(cast.operand(), cast.type());
      default -> node;
    };
  }
}
