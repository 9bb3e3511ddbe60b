package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.IndexOptions;
import dev.muro.catalog.InstalledExtension;
import dev.muro.catalog.InvalidIndexes;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.Spelling;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.SpellingRecorder;
import dev.muro.sql.binder.query.ColumnNames;
import dev.muro.sql.binder.query.FromBinder;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.Extension;
import dev.muro.types.function.IndexTerms;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the keys and the predicate of {@code create}, and collects their {@code spellings}. */
record IndexBinder(BindContext context, Statement.CreateIndex create, Set<Spelling> spellings) {
  IndexBinder(BindContext context, Statement.CreateIndex create) {
    this(context, create, new LinkedHashSet<>());
  }

  IndexDefinition bindIndex() {
    List<IndexDefinition.Column> columns = new ArrayList<>();
    for (Statement.IndexColumn column : create.columns()) {
      if (column.value() instanceof Expr.Column plain) {
        checkColumnType(plain.name());
        columns.add(new IndexDefinition.Column(plain.name(), column.descending()));
      } else {
        Expression value = bindKey(column);
        String name = ColumnNames.deriveName(context, column.value(), value);
        columns.add(
            new IndexDefinition.Column(
                chooseUnusedName(name.equals("?column?") ? "expr" : name, columns),
                column.descending(),
                value));
      }
    }
    Expression predicate =
        create.predicate() == null
            ? null
            : bindOverRow(
                create.predicate(), value -> context.getBuilder().coerceToBoolean(value, "WHERE"));
    String tableName = new TargetResolver(context.getNames()).requireRelation(create.table());
    IndexOptions options =
        bindOptions(
            Stream.concat(
                    columns.stream().map(IndexDefinition.Column::expression), Stream.of(predicate))
                .filter(Objects::nonNull)
                .anyMatch(
                    value ->
                        Expressions.containsNode(value, InvalidIndexes::mayDifferFromVersion8)));
    if (options != null && options.isInverted()) {
      String name =
          columns.stream().map(IndexDefinition.Column::name).collect(Collectors.joining("_"));
      columns =
          List.of(
              new IndexDefinition.Column(
                  name,
                  false,
                  IndexTerms.buildTerms(create.columns().stream().map(this::bindKey).toList())));
    }
    return new IndexDefinition(
        create.name() == null
            ? null
            : Schemas.toSiblingName(context.getNames().getCatalog(), tableName, create.name()),
        tableName,
        columns,
        create.unique(),
        predicate,
        options);
  }

  /** Binds REINDEX. A clustered index is the rows themselves, and so needs no rebuild. */
  static BoundStatement.SchemaChange bindReindex(String name, boolean isTable) {
    return new BoundStatement.EditAndRewrite(
        "REINDEX",
        (catalog, _) -> {
          TableDescriptor table =
              catalog.getIdleTable(
                  isTable ? name : catalog.getOwner(getIndex(catalog, name)).name());
          List<IndexDescriptor> indexes =
              isTable ? table.indexes() : List.of(getIndex(catalog, name));
          return InvalidIndexes.replaceIndexes(
              catalog,
              table,
              indexes.stream()
                  .filter(index -> index.kind() != IndexDescriptor.Kind.CLUSTERED)
                  .toList());
        });
  }

  static IndexDescriptor getIndex(Catalog catalog, String name) {
    return catalog
        .findIndex(name)
        .orElseThrow(
            () ->
                new MuroException(
                    catalog.containsName(name)
                        ? SqlState.WRONG_OBJECT_TYPE
                        : SqlState.UNDEFINED_TABLE,
                    "there is no index \"" + name + "\""));
  }

  /** Returns null if the statement has none. */
  private @Nullable IndexOptions bindOptions(boolean hasCorrectedFunction) {
    String method = create.method();
    boolean hasNullOrder =
        create.columns().stream().anyMatch(column -> column.nullsFirst() != column.descending());
    if (method.equals("btree")
        && !hasNullOrder
        && spellings.isEmpty()
        && !hasCorrectedFunction
        && create.includedColumns().isEmpty()
        && create.columns().stream().allMatch(column -> column.operatorClass() == null)) {
      return null;
    }
    if (!List.of("btree", "hash", "brin", "gin", "gist").contains(method)) {
      throw SqlErrors.createUnsupported("index method \"" + method + "\"");
    }
    if (!method.equals("btree")
        && (create.unique()
            || hasNullOrder
            || !create.includedColumns().isEmpty()
            || create.columns().stream().anyMatch(Statement.IndexColumn::descending))) {
      throw SqlErrors.createUnsupported("UNIQUE, INCLUDE or an order with index method " + method);
    }
    List<Integer> includedColumns =
        create.includedColumns().stream()
            .map(context.getNames().resolveTable(create.table())::getColumnIndex)
            .toList();
    return new IndexOptions(
        method,
        create.columns().stream().map(this::formatKeyClause).toList(),
        includedColumns,
        List.copyOf(spellings),
        hasCorrectedFunction,
        includedColumns);
  }

  private String formatKeyClause(Statement.IndexColumn column) {
    String operatorClass = Objects.requireNonNullElse(column.operatorClass(), "");
    TypeKind kind = bindKey(column).type().kind();
    String supportedClasses =
        switch (create.method()) {
          case "gin" ->
              kind == TypeKind.JSONB
                  ? "|jsonb_ops|jsonb_path_ops"
                  : kind.isArray() ? "|array_ops" : kind.isString() ? "gin_trgm_ops" : null;
          case "gist" -> kind.isString() ? "gist_trgm_ops" : null;
          default ->
              "|"
                  + (kind.isCharacter()
                      ? "(text|varchar|bpchar)(_pattern)?"
                      : kind.getCatalogName())
                  + "_ops";
        };
    if (supportedClasses == null || !operatorClass.matches(supportedClasses)) {
      throw SqlErrors.createUnsupported(
          "operator class \"%s\" of index method %s for type %s"
              .formatted(operatorClass, create.method(), kind.getSqlName()));
    }
    boolean usesTrigrams = operatorClass.endsWith("_trgm_ops");
    if (usesTrigrams
        && !InstalledExtension.isInstalled(context.getNames().getCatalog(), Extension.PG_TRGM)) {
      throw new MuroException(
          SqlState.UNDEFINED_OBJECT, "operator class \"" + operatorClass + "\" does not exist");
    }
    String prefix = usesTrigrams ? " " + Extension.PREFIX : " ";
    return (operatorClass.matches(".*_(path|pattern|trgm)_ops") ? prefix + operatorClass : "")
        + (column.descending() ? " DESC" : "")
        + (column.nullsFirst() == column.descending()
            ? ""
            : column.nullsFirst() ? " NULLS FIRST" : " NULLS LAST");
  }

  private Expression bindKey(Statement.IndexColumn column) {
    return bindOverRow(
        column.value(),
        value -> {
          checkKeyType(value.type());
          return context.getBuilder().requireComparable(value);
        });
  }

  /** A missing table or column fails when the change is applied. */
  private void checkColumnType(String name) {
    context
        .getNames()
        .getCatalog()
        .findTable(context.getNames().resolveRelation(create.table()).name())
        .stream()
        .flatMap(table -> table.columns().stream())
        .filter(column -> !column.hidden() && column.name().equals(name))
        .forEach(column -> checkKeyType(column.type()));
  }

  static void checkKeyType(SqlType type) {
    if (type.kind() == TypeKind.JSON) {
      throw new MuroException(
          SqlState.UNDEFINED_OBJECT,
          "data type json has no default operator class for an index; use jsonb");
    }
  }

  private static String chooseUnusedName(String base, List<IndexDefinition.Column> earlier) {
    List<String> usedNames = earlier.stream().map(IndexDefinition.Column::name).toList();
    String name = base;
    for (int number = 1; usedNames.contains(name); number++) {
      name = base + number;
    }
    return name;
  }

  private Expression bindOverRow(Expr expr, UnaryOperator<Expression> typeCheck) {
    FromBinder.Source row =
        new FromBinder(context, Scope.EMPTY, null)
            .bindTable(context.getNames().resolveTable(create.table()), null, false);
    SpellingRecorder binder = new SpellingRecorder(context, row.scope());
    UnaryOperator<Expression> finisher =
        bound -> Expressions.foldConstants(row.relation().resolve(bound));
    Expression value = finisher.apply(typeCheck.apply(binder.bindWithoutSubquery(expr)));
    binder.getSpellings().stream()
        .map(spelling -> spelling.mapExpressions(finisher))
        .filter(
            spelling ->
                !(spelling.value() instanceof Expression.Constant)
                    && Expressions.containsNode(value, spelling.value()::equals))
        .forEach(spellings::add);
    if (Expressions.getVolatility(value) != Volatility.IMMUTABLE) {
      throw new MuroException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "functions in an index expression or predicate must be marked IMMUTABLE");
    }
    return value;
  }
}
