package dev.muro.sql.binder;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.UserType;
import dev.muro.sql.SqlResources;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.SelectItem;
import dev.muro.sql.ast.Statement;
import dev.muro.types.EvaluationContext;
import dev.muro.types.NamedOid;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the queries of {@code pg_type} that drivers send while they connect, which must need
 * no other site. Callers pass only bound statements that use no relation or routine of a user.
 */
public final class TypeLookup {
  private static final int FIRST_USER_OID = 16_384;

  private static final Pattern WHITESPACE = Pattern.compile("\\s+");

  /** Describes the types in its array parameter, and their elements, before their first use. */
  private static final String ASYNCPG_LOOKUP =
      collapseWhitespace(SqlResources.readText(TypeLookup.class, "asyncpg-type-lookup.sql"));

  private final Catalog catalog;
  private final EvaluationContext evaluation;
  private int typeTableCount;
  private boolean readsNamespaces;

  /** The name that qualifies the columns of {@code pg_type}. */
  private String typeTableAlias = "";

  private TypeLookup(Catalog catalog, EvaluationContext evaluation) {
    this.catalog = catalog;
    this.evaluation = evaluation;
  }

  /**
   * Returns whether {@code statement}, with the parameters of {@code evaluation}, has the same
   * result in {@code catalog} and all later catalogs. False for every form that this class does not
   * analyze.
   */
  public static boolean hasConstantResult(
      Statement statement, Catalog catalog, EvaluationContext evaluation) {
    return statement instanceof Statement.Select(Query query)
        && new TypeLookup(catalog, evaluation).isConstantQuery(query);
  }

  /**
   * Returns whether {@code sql} is asyncpg's lookup, and {@code evaluation} passes only built-in
   * types.
   */
  public static boolean describesBuiltInTypes(String sql, EvaluationContext evaluation) {
    return evaluation.getParameterCount() == 1
        && evaluation.getParameter(0) instanceof SqlArray oids
        && oids.getElements().stream().allMatch(TypeLookup::isBuiltInOid)
        && collapseWhitespace(sql).equals(ASYNCPG_LOOKUP);
  }

  private static String collapseWhitespace(String sql) {
    return WHITESPACE.matcher(sql.strip()).replaceAll(" ");
  }

  private static boolean isBuiltInOid(@Nullable Object value) {
    return value instanceof Long oid && oid >= 0 && oid < FIRST_USER_OID;
  }

  private boolean isConstantQuery(Query query) {
    return query.body() instanceof Query.SelectBlock block
        && query.with().isEmpty()
        && block.distinctOn().isEmpty()
        && block.groupingSets().isEmpty()
        && block.windows().isEmpty()
        && block.from().stream().allMatch(this::addFromItem)
        && typeTableCount == 1
        && block.items().stream()
            .allMatch(
                item ->
                    item instanceof SelectItem.Value value
                        ? dependsOnlyOnRow(value.expression())
                        : !readsNamespaces)
        && query.orderBy().stream()
            .map(Query.OrderItem::expression)
            .allMatch(this::dependsOnlyOnRow)
        && Stream.of(block.where(), block.having(), query.limit(), query.offset())
            .allMatch(this::dependsOnlyOnRow)
        && rejectsEnumRows(block.where());
  }

  /** Returns false if {@code item} reads anything but {@code pg_type} and {@code pg_namespace}. */
  private boolean addFromItem(FromItem item) {
    if (item instanceof FromItem.Join join) {
      return join.kind() == FromItem.JoinKind.INNER
          && dependsOnlyOnRow(join.on())
          && addFromItem(join.left())
          && addFromItem(join.right());
    }
    if (!(item instanceof FromItem.Table(var name, var alias, _, _))
        || (alias != null && !alias.columns().isEmpty())) {
      return false;
    }
    if (!name.name().equals("pg_type")) {
      readsNamespaces = true;
      return name.name().equals("pg_namespace");
    }
    typeTableCount++;
    typeTableAlias = alias == null ? name.name() : alias.name();
    return true;
  }

  private boolean dependsOnlyOnRow(@Nullable Expr expression) {
    return switch (expression) {
      case null -> true;
      case Expr.Column column -> !Set.of("nspowner", "nspacl").contains(column.name());
      case Expr.StringLiteral _, Expr.NumberLiteral _, Expr.Parameter _ -> true;
      case Expr.And(var operands) -> operands.stream().allMatch(this::dependsOnlyOnRow);
      case Expr.Or(var operands) -> operands.stream().allMatch(this::dependsOnlyOnRow);
      case Expr.Operator(_, var operands) -> operands.stream().allMatch(this::dependsOnlyOnRow);
      case Expr.InList(var operand, var values) ->
          dependsOnlyOnRow(operand) && values.stream().allMatch(this::dependsOnlyOnRow);
      case Expr.Call call when call.star() -> call.window() == null && !call.hasAggregateClause();
      case Expr.Cast(var operand, var type)
          when Set.of("text", "int", "int4", "integer", "oid").contains(type.name()) ->
          dependsOnlyOnRow(operand);
      case Expr.Cast(var operand, var type)
          when type.name().equals("regtype") && isTypeColumn(operand, "oid") ->
          true;
      default -> isReservedOid(expression);
    };
  }

  private boolean rejectsEnumRows(@Nullable Expr condition) {
    return switch (condition) {
      case Expr.And(var operands) -> operands.stream().anyMatch(this::rejectsEnumRows);
      case Expr.Or(var operands) -> operands.stream().allMatch(this::rejectsEnumRows);
      case Expr.Operator(var symbol, var operands) ->
          symbol.equals("=")
              && (isReservedValue(operands.getFirst(), operands.getLast())
                  || isReservedValue(operands.getLast(), operands.getFirst()));
      case Expr.InList(var operand, var values) ->
          values.stream().allMatch(value -> isReservedValue(operand, value));
      case null, default -> false;
    };
  }

  /** Returns whether no enum's row can have {@code value} in {@code column}. */
  private boolean isReservedValue(Expr column, Expr value) {
    return (isTypeColumn(column, "typname") && isReservedName(value))
        || (isTypeColumn(column, "oid") && isReservedOid(value));
  }

  private boolean isTypeColumn(Expr expression, String name) {
    return expression.equals(new Expr.Column(null, name))
        || expression.equals(new Expr.Column(typeTableAlias, name));
  }

  private boolean isReservedName(Expr expression) {
    return findValue(expression) instanceof String name
        && (SqlType.isBuiltInName(name)
            || (UserType.EXTENSION_TYPE_NAMES.contains(name)
                && UserType.findType(catalog, name).isEmpty()));
  }

  private boolean isReservedOid(Expr expression) {
    return switch (expression) {
      case Expr.Cast(var operand, var type) ->
          type.name().equals("regtype") && (isReservedName(operand) || isReservedOid(operand));
      case Expr.Call call ->
          call.name().equals("to_regtype") && isReservedName(call.arguments().getFirst());
      default -> isBuiltInOid(findValue(expression));
    };
  }

  private @Nullable Object findValue(Expr expression) {
    return switch (expression) {
      case Expr.StringLiteral literal -> literal.value();
      case Expr.NumberLiteral(String text) when text.matches("[0-9]{1,18}") -> Long.valueOf(text);
      case Expr.Parameter(int number) -> {
        Object value = evaluation.getParameter(number - 1);
        yield value instanceof NamedOid type ? (Object) type.oid() : value;
      }
      default -> null;
    };
  }
}
