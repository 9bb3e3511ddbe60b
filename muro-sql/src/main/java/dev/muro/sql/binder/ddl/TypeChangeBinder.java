package dev.muro.sql.binder.ddl;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.GeneratedColumns;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.StoredRows;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.Triggers;
import dev.muro.catalog.TypeChange;
import dev.muro.catalog.postgres.Definitions;
import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.SequenceOptions;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.expression.TimeLiterals;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.IndexTerms;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Binds the clauses ALTER COLUMN TYPE for {@code table}. */
record TypeChangeBinder(BindContext context, SchemaBinder definitions, TableDescriptor table) {
  BoundStatement.SchemaChange bindClauses(List<TableAction.SetType> clauses) {
    List<ColumnDescriptor> columns = new ArrayList<>(table.columns());
    Map<Integer, Expression> conversions = new TreeMap<>();
    List<CatalogEdit> sequenceEdits = new ArrayList<>();
    BitSet retyped = new BitSet();
    for (TableAction.SetType clause : clauses) {
      int index = table.getColumnIndex(clause.column());
      if (retyped.get(index)) {
        throw SqlErrors.createUnsupported(
            "altering the type of column " + clause.column() + " twice");
      }
      retyped.set(index);
      checkNoDependents(index);
      ColumnDescriptor old = columns.get(index);
      SqlType type = context.getNames().resolveType(clause.type());
      definitions.checkColumnType(type);
      // A clustering path alone is no index of the user's.
      if (table.primaryKey().contains(index)
          || table.indexes().stream().skip(1).anyMatch(each -> each.columns().contains(index))) {
        IndexBinder.checkKeyType(type);
      }
      Expression value =
          context
              .getBuilder()
              .coerceForAssignment(bindOverRow(clause.value(), table.columns()), type, old.name());
      if (GatewayFunctions.hasSideEffects(value)) {
        throw SqlErrors.createUnsupported("a function with side effects in USING");
      }
      if (!keepsStoredValue(value, index)) {
        conversions.put(index, value);
      }
      Expression oldDefault =
          old.defaultValue() == null ? null : DomainChecker.removeChecks(old.defaultValue());
      Expression defaultValue =
          oldDefault instanceof Expression.Cast cast && !cast.explicit()
              ? cast.operand()
              : oldDefault;
      columns.set(
          index,
          new ColumnDescriptor(
              old.name(),
              type,
              old.notNull(),
              defaultValue == null ? null : coerceDefault(context, defaultValue, type, old.name()),
              false));
      context
          .getNames()
          .getCatalog()
          .findOwnedSequence(table.name(), index)
          .filter(sequence -> sequence.getIdentity() != SequenceDescriptor.Identity.NONE)
          .ifPresent(
              sequence ->
                  sequenceEdits.add(
                      SequenceBinder.bindAlteration(
                          sequence.name(),
                          new SequenceOptions(Map.of(), clause.type(), null, null, null))));
    }
    Map<Expression, Expression> expressions = new HashMap<>();
    Consumer<Expression> rebinder =
        old -> {
          if (Expressions.getReferencedColumns(old).intersects(retyped)) {
            expressions.put(old, rebindExpression(old, columns));
          }
        };
    table.checks().forEach(check -> rebinder.accept(check.condition()));
    for (IndexDescriptor index : table.indexes()) {
      index.listSpellings().stream()
          .filter(spelling -> !mayChangeMeaning(spelling.value(), columns))
          .forEach(
              spelling -> {
                rebinder.accept(spelling.value());
                spelling.operands().forEach(rebinder);
              });
      for (Expression old :
          Stream.concat(index.expressions().stream(), Stream.ofNullable(index.predicate()))
              .toList()) {
        rebinder.accept(old);
        SqlType newType = expressions.getOrDefault(old, old).type();
        if (newType.kind() != old.type().kind()) {
          IndexBinder.checkKeyType(newType);
        }
        if (expressions.containsKey(old) && mayChangeMeaning(old, columns)) {
          // A conversion, even one that changes no value, rebuilds the indexes.
          retyped.stream()
              .forEach(
                  column ->
                      conversions.putIfAbsent(
                          column,
                          new Expression.ColumnReference(column, columns.get(column).type())));
        }
      }
    }
    return new BoundStatement.AlterTypes(
        new TypeChange(table.name(), List.copyOf(columns), conversions, expressions),
        sequenceEdits);
  }

  /** Does not fold a cast that changes a literal, since ALTER COLUMN TYPE converts the literal. */
  static Expression coerceDefault(
      BindContext context, Expression value, SqlType type, String columnName) {
    if (type.domain() != null) {
      return DomainChecker.addChecks(
          value.type().equals(type)
              ? value
              : coerceDefault(context, value, type.toBaseType(), columnName),
          type);
    }
    Expression coerced = context.getBuilder().coerceForAssignment(value, type, columnName);
    // The field restriction of an interval decides the unit of a literal.
    if (!(coerced instanceof Expression.Constant folded)
        || (value.type().equals(SqlType.UNKNOWN) && type.kind() == TypeKind.INTERVAL)) {
      return coerced;
    }
    Expression typed =
        value.type().equals(SqlType.UNKNOWN)
            ? context.getBuilder().coerceForAssignment(value, type.withoutModifiers(), columnName)
            : value;
    return typed instanceof Expression.Constant literal
            && !literal.encodedValue().equals(folded.encodedValue())
        ? new Expression.Cast(literal, type, false)
        : folded;
  }

  private void checkNoDependents(int index) {
    NameResolver names = context.getNames();
    if (table.columns().get(index).isGenerated()
        || !GeneratedColumns.listReaders(table.columns(), index).isEmpty()
        || !ViewColumnUsage.listReadingViews(names, table, index).isEmpty()
        || Triggers.listTriggers(names.getCatalog(), table.name()).stream()
            .anyMatch(trigger -> StoredRows.usesColumn(trigger, table, index))) {
      throw SqlErrors.createUnsupported(
          "altering the type of column "
              + table.columns().get(index).name()
              + ", which is generated, or which a generated column, view, function or trigger uses,");
    }
  }

  /**
   * Returns whether {@code value} is the column {@code index} under casts that change and reject
   * nothing.
   */
  private static boolean keepsStoredValue(Expression value, int index) {
    if (value instanceof Expression.DomainCheck check
        && !DomainChecker.hasConstraints(check.type())) {
      return keepsStoredValue(check.operand(), index);
    }
    if (!(value instanceof Expression.Cast(Expression operand, SqlType target, var _))) {
      return value instanceof Expression.ColumnReference column && column.index() == index;
    }
    SqlType source = operand.type();
    boolean isWider =
        switch (target.kind()) {
          case INT4, INT8 ->
              source.kind().isInteger() && source.kind().compareTo(target.kind()) <= 0;
          case TEXT, VARCHAR, NUMERIC, TIME, TIMESTAMP, TIMESTAMPTZ ->
              source.kind().hasSameRepresentation(target.kind())
                  && (!target.hasModifiers()
                      || (source.hasModifiers()
                          && source.precision() <= target.precision()
                          && source.scale() == target.scale()));
          default -> false;
        };
    return isWider && keepsStoredValue(operand, index);
  }

  /** Returns whether {@code expression} may resolve to other functions for {@code columns}. */
  private boolean mayChangeMeaning(Expression expression, List<ColumnDescriptor> columns) {
    // A row constructor applies the modifiers of its fields.
    return Expressions.containsNode(
            expression, node -> Composites.findConstructorArguments(node) != null)
        || Expressions.getReferencedColumns(expression).stream()
            .anyMatch(
                index -> {
                  TypeKind oldKind = table.columns().get(index).type().kind();
                  SqlType newType = columns.get(index).type();
                  return newType.getOid() != table.columns().get(index).type().getOid()
                      && !(oldKind.isString() && newType.kind().isString());
                });
  }

  private Expression rebindExpression(Expression old, List<ColumnDescriptor> columns) {
    if (!mayChangeMeaning(old, columns)) {
      return Expressions.replaceColumns(
          old,
          column ->
              new Expression.ColumnReference(column.index(), columns.get(column.index()).type()));
    }
    if (table.indexes().stream()
        .anyMatch(index -> index.isInverted() && index.expressions().contains(old))) {
      return IndexTerms.buildTerms(
          Expressions.getChildren(old).stream()
              .map(key -> rebindInvertedKey(key, columns))
              .toList());
    }
    Expression value = parseAgain(old, columns);
    if (Expressions.getVolatility(value) != Volatility.IMMUTABLE
        && table.checks().stream().noneMatch(check -> check.condition().equals(old))) {
      throw new MuroException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "an index expression of table " + table.name() + " would not be IMMUTABLE");
    }
    return old.type().equals(SqlType.BOOLEAN)
        ? context.getBuilder().coerceToBoolean(value, "CHECK")
        : value;
  }

  /** Binds the text of {@code old} over {@code columns}, independently of the session's path. */
  private Expression parseAgain(Expression old, List<ColumnDescriptor> columns) {
    NameResolver names = context.getNames();
    SearchPath path = new SearchPath(List.of(), names.getSearchPath().temporarySchema());
    Definitions printer = new Definitions(names.getCatalog(), path);
    SchemaBinder binder =
        new SchemaBinder(
            new BindContext(
                new NameResolver(names.getCatalog(), names.getSystemViews(), path),
                List.of(),
                new TimeLiterals(context.getTimeLiterals().getSession())));
    Function<String, Expression> parser =
        text ->
            binder.bindOverColumns(
                SqlParser.parseExpression(text), table.name(), columns, "ALTER COLUMN TYPE");
    Expression exact = parser.apply(printer.formatWithCasts(table, old));
    try {
      // Where the new types imply the same casts, they stay implicit, so that queries match an
      // index.
      Expression plain = parser.apply(printer.formatExpression(table, old));
      return normalizeCasts(plain).equals(normalizeCasts(exact)) ? plain : exact;
    } catch (MuroException _) {
      CancellationScope.checkCancellation();
      return exact;
    }
  }

  /** Removes the casts that change no value, and marks the others as explicit. */
  private static Expression normalizeCasts(Expression expression) {
    return Expressions.rewrite(
        expression,
        node ->
            !(node instanceof Expression.Cast(Expression operand, SqlType type, var _))
                ? node
                : type.equals(operand.type().withoutModifiers())
                        || isWidening(operand.type().kind(), type)
                    ? operand
                    : new Expression.Cast(operand, type, true));
  }

  private static boolean isWidening(TypeKind source, SqlType target) {
    return target.kind().isInteger()
        ? source.isInteger() && source.compareTo(target.kind()) <= 0
        : source == TypeKind.VARCHAR && target.equals(SqlType.TEXT);
  }

  private Expression rebindInvertedKey(Expression old, List<ColumnDescriptor> columns) {
    Expression key = rebindExpression(old, columns);
    TypeKind oldKind = old.type().kind();
    TypeKind newKind = key.type().kind();
    if (!oldKind.hasSameRepresentation(newKind) && !(oldKind.isArray() && newKind.isArray())) {
      throw new MuroException(
          SqlState.UNDEFINED_OBJECT,
          "an inverted index of table "
              + table.name()
              + " has no operator class for type "
              + key.type());
    }
    return key;
  }

  private Expression bindOverRow(Expr expr, List<ColumnDescriptor> columns) {
    return definitions.bindOverColumns(expr, table.name(), columns, "ALTER COLUMN TYPE");
  }
}
