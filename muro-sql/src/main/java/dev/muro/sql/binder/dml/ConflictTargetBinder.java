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
import dev.muro.types.TypeKind;
import dev.muro.types.expr.ComparisonOperator;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.expr.Implications;
import java.util.List;
import java.util.Set;

/**
 * Selects the unique indexes of an ON CONFLICT clause; {@code target} is the scan of {@code table}.
 */
record ConflictTargetBinder(BindContext context, TableDescriptor table, FromBinder.Source target) {
  List<IndexDescriptor> findArbiters(Statement.OnConflict clause) {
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
      return List.of(arbiter);
    }
    if (clause.keys().isEmpty()) {
      return candidates;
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
    List<Expression> conjuncts =
        target.relation().resolveAll(binder.bindConjuncts(clause.keyPredicate())).stream()
            .map(this::normalizeExpression)
            .toList();
    List<IndexDescriptor> arbiters =
        candidates.stream()
            .filter(
                index ->
                    keys.equals(
                            Set.copyOf(
                                index.listKeys(table).stream()
                                    .map(this::normalizeExpression)
                                    .toList()))
                        && (index.predicate() == null
                            || Implications.isImplied(
                                normalizeExpression(index.predicate()), conjuncts)))
            .toList();
    if (arbiters.isEmpty()) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    return arbiters;
  }

  private Expression normalizeExpression(Expression expression) {
    return Expressions.rewrite(
        Expressions.foldConstants(Expressions.rewrite(expression, this::rebindNode)),
        ConflictTargetBinder::simplifyCondition);
  }

  /** Gives the spellings of a condition one form, as PostgreSQL's planner does. */
  private static Expression simplifyCondition(Expression node) {
    return switch (node) {
      case Expression.Not(Expression.Not(var operand)) -> operand;
      case Expression.Not(Expression.Comparison(var operator, var left, var right))
          when operator.isStrict() ->
          new Expression.Comparison(operator.negate(), left, right);
      case Expression.Comparison(var operator, Expression.Constant left, var right)
          when !(right instanceof Expression.Constant) ->
          simplifyCondition(new Expression.Comparison(operator.commute(), right, left));
      case Expression.Comparison(var operator, var left, Expression.Constant right)
          when (operator == ComparisonOperator.EQUAL || operator == ComparisonOperator.NOT_EQUAL)
              && right.getValue() instanceof Boolean value ->
          value == (operator == ComparisonOperator.EQUAL)
              ? left
              : simplifyCondition(new Expression.Not(left));
      default -> node;
    };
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
