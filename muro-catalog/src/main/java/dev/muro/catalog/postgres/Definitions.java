package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ForeignKeyRules;
import dev.muro.catalog.GeneratedColumns;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.IndexOptions;
import dev.muro.catalog.ReferentialAction;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.RowTypes;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.Spelling;
import dev.muro.catalog.StoredRows;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.UserType;
import dev.muro.types.Identifiers;
import dev.muro.types.NameString;
import dev.muro.types.NamedOid;
import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Composites;
import dev.muro.types.expr.DomainChecker;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionPrinter;
import dev.muro.types.expr.Expressions;
import dev.muro.types.function.CatalogFunctions;
import dev.muro.types.function.FunctionRegistry;
import dev.muro.types.function.GatewayFunctions;
import dev.muro.types.function.SystemRelations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats the definitions of objects as PostgreSQL's {@code pg_get_*} functions do. Expressions are
 * equivalent, but may be spelled differently.
 */
public record Definitions(Catalog catalog, SearchPath path) {
  /** Returns the relation {@code storedName}, with its schema unless the path finds it. */
  String formatRelationName(String storedName) {
    return formatName(storedName, catalog::containsName);
  }

  private String formatName(String storedName, Predicate<String> exists) {
    NameString name = Schemas.splitName(catalog, storedName);
    String foundSchema =
        path.findSchema(
            schema ->
                schema.equals(name.schema())
                    || SystemRelations.containsName(schema, name.name())
                    || (Schemas.isUserSchema(catalog, schema)
                        && exists.test(StoredNames.join(schema, name.name()))));
    return Objects.equals(foundSchema, name.schema()) || Schemas.isTemporary(catalog, storedName)
        ? Identifiers.quoteIfNeeded(name.name())
        : name.toSql();
  }

  public String formatType(SqlType type) {
    String userName = type.getUserTypeName();
    if (userName.isEmpty()) {
      // The name "character" alone means one character.
      return type.toString().replaceFirst("^character(?=\\[|$)", "bpchar");
    }
    return formatName(userName, name -> UserType.findType(catalog, name).isPresent())
        + (type.kind().isArray() && !type.isDomain() ? "[]" : "");
  }

  /**
   * Returns the stored name of the sequence, if {@code node} calls a sequence function with a
   * constant.
   */
  static Optional<String> findSequenceName(Expression node) {
    return node instanceof Expression.Call call
            && GatewayFunctions.SEQUENCE_FUNCTION_NAMES.contains(call.getName())
            && call.arguments().getFirst() instanceof Expression.Constant name
            && name.getValue() instanceof String text
        ? Optional.of(GatewayFunctions.parseRelationName(text))
        : Optional.empty();
  }

  /** Formats the nodes that name an object, or whose plain text would have another type. */
  private @Nullable String formatNode(Expression node, Function<Expression, String> printer) {
    RoutineDescriptor routine =
        Optional.ofNullable(GatewayFunctions.findRoutineKey(node))
            .flatMap(catalog::findRoutine)
            .orElse(null);
    if (routine != null) {
      List<Expression> arguments = Expressions.getChildren(node);
      return IntStream.range(1, arguments.size())
          .mapToObj(
              index ->
                  (routine.listCallParameters().get(index - 1).isVariadic() ? "VARIADIC " : "")
                      // An overload that is created later must not fit the argument better.
                      + printer.apply(makeCastExplicit(arguments.get(index))))
          .collect(
              Collectors.joining(
                  ", ",
                  formatName(routine.name(), name -> !catalog.listRoutines(name).isEmpty()) + "(",
                  ")"));
    }
    if (node instanceof Expression.Cast cast
        && cast.operand().type().equals(SqlType.RECORD)
        && GatewayFunctions.findRoutineKey(cast.operand()) != null) {
      return printer.apply(cast.operand());
    }
    Expression testedRow = Composites.findNullTestedRow(node);
    if (testedRow != null) {
      return (node instanceof Expression.Or ? "(NOT (%s IS NOT NULL))" : "(%s IS NULL)")
          .formatted(printer.apply(testedRow));
    }
    Expression completeRow =
        node instanceof Expression.Not(Expression.Or test)
            ? Composites.findNullTestedRow(test)
            : null;
    if (completeRow != null) {
      return "(" + printer.apply(completeRow) + " IS NOT NULL)";
    }
    if (node instanceof Expression.Cast cast && !cast.explicit()) {
      return printer.apply(cast.operand());
    }
    if (node instanceof Expression.DomainCheck check && !check.explicit()) {
      return printer.apply(check.operand());
    }
    if (Composites.findConstructorArguments(node) != null) {
      return formatConstructor(node, printer);
    }
    Optional<String> literal =
        findSequenceName(node)
            .or(() -> CatalogFunctions.findLiteralRelation(node))
            .map(name -> ExpressionPrinter.printLiteral(formatRelationName(name)) + "::regclass");
    return switch (node) {
      case Expression.Call call when literal.isPresent() ->
          call.type().kind() == TypeKind.REGCLASS
              ? literal.get()
              : Stream.concat(literal.stream(), call.arguments().stream().skip(1).map(printer))
                  .collect(Collectors.joining(", ", call.getName() + "(", ")"));
      case Expression.Call call when CatalogFunctions.findLiteralName(call).isPresent() ->
          formatObjectLiteral(call);
      case Expression.Call call -> CallSyntax.formatCall(call, printer, path);
      case Expression.Cast cast ->
          "(" + printer.apply(cast.operand()) + ")::" + formatType(cast.type());
      case Expression.DomainCheck check ->
          "(" + printer.apply(check.operand()) + ")::" + formatType(check.type());
      case Expression.Constant constant
          when constant.getValue() instanceof NamedOid value
              && constant.type().kind() == TypeKind.REGTYPE ->
          ExpressionPrinter.printLiteral(formatTypeName(value)) + "::regtype";
      case Expression.Constant constant ->
          ConstantSyntax.formatConstant(constant, this::formatType);
      // Only nested constructors compare as values, in which NULL equals NULL.
      case Expression.Comparison(var operator, var left, var right)
          when isAnonymousRecord(left) && isAnonymousRecord(right) ->
          "(ROW(%s) %s ROW(%s))"
              .formatted(printer.apply(left), operator.getSymbol(), printer.apply(right));
      case Expression.InList(var operand, var elements) when isAnonymousRecord(operand) ->
          elements.stream()
              .map(printer)
              .collect(
                  Collectors.joining(", ", "(" + printer.apply(operand) + " = ANY (ARRAY[", "]))"));
      // IS NULL would test the fields.
      case Expression.IsNull(var operand) when operand.type().kind() == TypeKind.COMPOSITE ->
          "(" + printer.apply(operand) + " IS NOT DISTINCT FROM NULL)";
      case Expression.Not(Expression.IsNull(var operand))
          when operand.type().kind() == TypeKind.COMPOSITE ->
          "(" + printer.apply(operand) + " IS DISTINCT FROM NULL)";
      default -> null;
    };
  }

  /**
   * An index keeps the fields that a table's row had, also once that table is changed or dropped.
   */
  private String formatConstructor(Expression row, Function<Expression, String> printer) {
    String name = row.type().getUserTypeName();
    List<SqlType> types = row.type().getFields().stream().map(RowType.Field::type).toList();
    List<SqlType> presentTypes =
        catalog
            .findTable(name)
            .map(
                table ->
                    RowTypes.describeRow(table).fields().stream().map(RowType.Field::type).toList())
            .orElse(types);
    boolean hasType =
        (catalog.findTable(name).isPresent() || UserType.findType(catalog, name).isPresent())
            && Collections.indexOfSubList(presentTypes, types) == 0;
    return Composites.expandFields(row).stream()
        .map(printer)
        .collect(
            Collectors.joining(
                ", ",
                "ROW(",
                hasType
                    ? ", NULL".repeat(presentTypes.size() - types.size())
                        + ")::"
                        + formatType(row.type())
                    : ")"));
  }

  private static boolean isAnonymousRecord(Expression value) {
    SqlType type = value.type();
    return type.equals(SqlType.RECORD)
        || (type.kind() == TypeKind.COMPOSITE && type.getUserTypeName().isEmpty());
  }

  private String formatTypeName(NamedOid type) {
    TypeOids oids = new TypeOids(catalog);
    for (SqlType found : TypeRows.listNamedTypes(catalog)) {
      if (oids.getOid(found) == (type.oid() & ~1)) {
        return formatType(found) + (oids.getOid(found) == type.oid() ? "" : "[]");
      }
    }
    return type.name();
  }

  private String formatObjectLiteral(Expression.Call literal) {
    String name = CatalogFunctions.findLiteralName(literal).orElseThrow();
    return ExpressionPrinter.printLiteral(
            qualifyObjectName(
                literal.type().kind(), name, CatalogFunctions.getLiteralPath(literal)))
        + "::"
        + literal.type();
  }

  /**
   * Returns a text for the regtype or regproc that {@code text} denotes under {@code inputPath}.
   * Any other text is returned as it is.
   */
  public String qualifyObjectName(TypeKind kind, String text, SearchPath inputPath) {
    String elementText = text.replaceFirst("(\\[[0-9 ]*+])++$", "");
    NameString name = NameString.tryParse(elementText);
    if (name == null
        || name.schema() != null
        || (kind == TypeKind.REGTYPE
            ? SqlType.isBuiltInName(name.name())
            : kind != TypeKind.REGPROC)) {
      return text;
    }
    Predicate<String> exists =
        storedName ->
            kind == TypeKind.REGTYPE
                ? UserType.findType(catalog, storedName).isPresent()
                    || catalog.containsName(storedName)
                : !catalog.listRoutines(storedName).isEmpty();
    String schema =
        inputPath.findSchema(candidate -> exists.test(StoredNames.join(candidate, name.name())));
    return schema == null
        ? text
        : formatName(StoredNames.join(schema, name.name()), exists)
            + text.substring(elementText.length());
  }

  /** Returns the keys of {@code index} that the user declared. */
  static List<Integer> listDeclaredKeys(TableDescriptor table, IndexDescriptor index) {
    return isPrimaryKey(table, index)
        ? table.primaryKey()
        : index.columns().stream()
            .limit(index.columns().size() - index.undeclaredColumnCount())
            .filter(column -> column < 0 || !table.columns().get(column).hidden())
            .toList();
  }

  static boolean isPrimaryKey(TableDescriptor table, IndexDescriptor index) {
    return index.equals(table.findUniqueIndex(table.primaryKey()).orElseThrow());
  }

  private static boolean isDescending(IndexDescriptor index, int column) {
    return index.descending().get(index.columns().indexOf(column));
  }

  /** Returns the values of the keys of {@code index} that the user declared. */
  static List<Expression> listKeyValues(TableDescriptor table, IndexDescriptor index) {
    List<Expression> keys = index.listKeys(table);
    return index.isInverted()
        ? Expressions.getChildren(keys.getFirst())
        : listDeclaredKeys(table, index).stream()
            .map(column -> keys.get(index.columns().indexOf(column)))
            .toList();
  }

  /** Returns the operator class and the order that follow each of {@link #listKeyValues}. */
  static List<String> listKeyClauses(TableDescriptor table, IndexDescriptor index) {
    IndexOptions options = index.options();
    // An earlier release kept the clause of a repeated key, which shifts those of the later keys.
    return options == null || options.keyClauses().size() != listKeyValues(table, index).size()
        ? listDeclaredKeys(table, index).stream()
            .map(column -> isDescending(index, column) ? " DESC" : "")
            .toList()
        : options.keyClauses();
  }

  String formatIndex(TableDescriptor table, IndexDescriptor index) {
    IndexOptions options = index.options();
    List<String> clauses = listKeyClauses(table, index);
    List<String> items = new ArrayList<>();
    for (Expression key : listKeyValues(table, index)) {
      items.add(formatIndexKey(table, index, key) + clauses.get(items.size()));
    }
    return "CREATE %sINDEX %s ON %s USING %s (%s)%s%s"
        .formatted(
            index.unique() ? "UNIQUE " : "",
            Identifiers.quoteIfNeeded(Schemas.splitName(catalog, index.name()).name()),
            Schemas.splitName(catalog, table.name()).toSql(),
            options == null ? "btree" : options.method(),
            String.join(", ", items),
            options == null || options.includedColumns().isEmpty()
                ? ""
                : " INCLUDE " + formatColumns(table, options.includedColumns()),
            index.predicate() == null
                ? ""
                : " WHERE " + formatExpression(table, index.predicate(), index.listSpellings()));
  }

  static String formatRules(TableDescriptor table, ForeignKeyRules rules) {
    return formatAction("UPDATE", rules.onUpdate())
        + formatAction("DELETE", rules.onDelete())
        + (rules.deleteColumns().isEmpty() ? "" : " " + formatColumns(table, rules.deleteColumns()))
        + (rules.isNotValid() ? " NOT VALID" : "");
  }

  private static String formatAction(String event, ReferentialAction action) {
    return action == ReferentialAction.NO_ACTION
        ? ""
        : " ON " + event + " " + action.name().replace('_', ' ');
  }

  String formatIndexKey(TableDescriptor table, IndexDescriptor index, Expression key) {
    String text = formatExpression(table, key, index.listSpellings());
    if (key.type().kind() == TypeKind.JSON) {
      // An earlier release has created the index, which compares in this way.
      return "((" + text + ")::jsonb)";
    }
    Expression value = removeImplicitCast(key);
    return value instanceof Expression.ColumnReference
            || ((value instanceof Expression.Call
                    || value instanceof Expression.Coalesce
                    || value instanceof Expression.Case)
                && text.endsWith(")")
                && !text.startsWith("("))
        ? text
        : "(" + text + ")";
  }

  static String formatColumns(TableDescriptor table, List<Integer> columns) {
    return columns.stream()
        .map(column -> Identifiers.quoteIfNeeded(table.columns().get(column).name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  public String formatExpression(TableDescriptor table, Expression expression) {
    return formatExpression(table, expression, List.of());
  }

  String formatExpression(TableDescriptor table, Expression expression, List<Spelling> spellings) {
    String tableName = Schemas.splitName(catalog, table.name()).name();
    return ExpressionPrinter.print(
        expression,
        column -> Identifiers.quoteIfNeeded(table.columns().get(column).name()),
        (node, printer) -> {
          for (Spelling spelling : spellings) {
            if (spelling.value().equals(node)) {
              return spelling.formatText(printer);
            }
          }
          if (StoredRows.isWholeRow(node, table)) {
            return Identifiers.quoteIfNeeded(tableName)
                + (table.listColumnNames().contains(tableName) ? ".*" : "");
          }
          // An index keeps the columns that its whole row had.
          return node.type().getUserTypeName().equals(table.name())
                  && Composites.findConstructorArguments(node) != null
              ? Composites.expandFields(node).stream()
                  .map(printer)
                  .collect(Collectors.joining(", ", "ROW(", ")"))
              : formatNode(node, printer);
        });
  }

  String formatExpression(Expression expression, IntFunction<String> columnNames) {
    return ExpressionPrinter.print(expression, columnNames, this::formatNode);
  }

  /**
   * Formats {@code expression} with its implicit casts, which other column types would no longer
   * imply. PostgreSQL keeps them in the same way.
   */
  public String formatWithCasts(TableDescriptor table, Expression expression) {
    return formatExpression(
        table,
        Expressions.rewrite(
            expression,
            node -> Expressions.mapChildren(node, operand -> toWrittenCast(node, operand))));
  }

  /** Returns {@code operand} of {@code parent} with the cast that PostgreSQL would have stored. */
  private static Expression toWrittenCast(Expression parent, Expression operand) {
    if (operand instanceof Expression.Cast cast) {
      // Dropping the modifiers needs no cast there.
      return (cast.type().equals(cast.operand().type().withoutModifiers())
              && !cast.operand().type().isDomain())
          ? cast
          : makeCastExplicit(cast);
    }
    TypeKind kind = operand.type().kind();
    TypeKind expected =
        switch (parent) {
          case Expression.Comparison _, Expression.InList _ -> TypeKind.TEXT;
          case Expression.Call call
              when List.of("%", "mod", "&", "|", "#").contains(call.getName()) ->
              call.type().kind();
          // There, only these operators have overloads for two different integer types.
          case Expression.Call call when !List.of("+", "-", "*", "/").contains(call.getName()) ->
              FunctionRegistry.getFunction(call.signature())
                  .getParameterKind(call.arguments().indexOf(operand));
          default -> kind;
        };
    // Bound expressions omit the casts that keep a value's representation.
    boolean isOmitted =
        kind != expected
            && (kind == TypeKind.VARCHAR
                ? expected == TypeKind.TEXT
                : kind.isInteger() && expected.isInteger());
    Expression value = makeCastExplicit(operand);
    if (operand.type().isDomain()
        && !(isOmitted && kind == TypeKind.VARCHAR)
        && needsBaseType(parent, operand)) {
      value = new Expression.Cast(value, operand.type().withoutModifiers(), true);
    }
    return isOmitted && !(operand instanceof Expression.Constant)
        ? new Expression.Cast(value, SqlType.of(expected), true)
        : value;
  }

  /** Returns whether PostgreSQL casts {@code operand}, of a domain, to its base type. */
  private static boolean needsBaseType(Expression parent, Expression operand) {
    return switch (parent) {
      case Expression.Comparison _,
          Expression.InList _,
          Expression.And _,
          Expression.Or _,
          Expression.Not _ ->
          true;
      case Expression.Call call -> {
        TypeKind kind =
            FunctionRegistry.getFunction(call.signature())
                .getParameterKind(call.arguments().indexOf(operand));
        yield !kind.isPseudoType() && !call.type().equals(operand.type());
      }
      default -> false;
    };
  }

  /** Tools recognize serial columns and string defaults by PostgreSQL's exact text. */
  @Nullable String formatDefault(TableDescriptor table, ColumnDescriptor column) {
    Expression value = column.defaultValue();
    if (value == null) {
      return null;
    }
    Expression generation = GeneratedColumns.findExpression(value);
    return generation == null
        ? formatDefault(value)
        : formatExpression(table, removeImplicitCast(generation));
  }

  String formatDefault(Expression defaultValue) {
    Expression value = removeImplicitCast(defaultValue);
    return value instanceof Expression.Constant constant
        ? ConstantSyntax.formatAssigned(constant, this::formatType)
        : formatExpression(value, _ -> "");
  }

  String formatArguments(RoutineDescriptor routine, boolean hasDefaults) {
    List<String> arguments = new ArrayList<>();
    for (RoutineDescriptor.Parameter parameter :
        returnsTable(routine) ? routine.listCallParameters() : routine.parameters()) {
      String mode = (parameter.isInput() ? "IN" : "") + (parameter.isOutput() ? "OUT " : " ");
      arguments.add(
          (parameter.isVariadic()
                  ? "VARIADIC "
                  : routine.isProcedure() || parameter.isOutput() ? mode : "")
              + formatField(parameter.name(), parameter.type())
              + (!hasDefaults || parameter.defaultValue() == null
                  ? ""
                  : " DEFAULT " + formatDefault(parameter.defaultValue())));
    }
    return String.join(", ", arguments);
  }

  String formatResult(RoutineDescriptor routine) {
    if (routine.resultTableName() != null) {
      return (routine.returnsSet() ? "SETOF " : "") + formatRelationName(routine.resultTableName());
    }
    if (returnsTable(routine)) {
      return routine.resultColumns().stream()
          .map(column -> formatField(column.name(), column.type()))
          .collect(Collectors.joining(", ", "TABLE(", ")"));
    }
    return (routine.returnsSet() ? "SETOF " : "") + formatField("", getResultType(routine));
  }

  /**
   * Returns whether RETURNS TABLE gives each parameter of {@code routine} its position and name.
   */
  static boolean returnsTable(RoutineDescriptor routine) {
    List<RoutineDescriptor.Parameter> parameters = routine.parameters();
    return routine.returnsSet()
        && routine.resultTableName() == null
        && (routine.hasOutputParameters() || routine.resultColumns().size() > 1)
        && parameters.stream()
            .dropWhile(parameter -> !parameter.isOutput())
            .noneMatch(parameter -> parameter.isInput() || parameter.name().isEmpty());
  }

  static SqlType getResultType(RoutineDescriptor routine) {
    if (routine.resultTableName() != null) {
      return routine.getResultType();
    }
    return routine.resultColumns().size() > 1
            || (routine.isProcedure() && routine.hasOutputParameters())
        ? SqlType.RECORD
        : routine.resultColumns().getFirst().type();
  }

  private String formatField(String name, SqlType type) {
    return (name.isEmpty() ? "" : Identifiers.quoteIfNeeded(name) + " ")
        + (type.getUserTypeName().isEmpty() ? type : formatType(type));
  }

  private static Expression removeImplicitCast(Expression expression) {
    Expression value = DomainChecker.removeChecks(expression);
    return value instanceof Expression.Cast cast && !cast.explicit()
        ? removeImplicitCast(cast.operand())
        : value;
  }

  private static Expression makeCastExplicit(Expression node) {
    return switch (node) {
      case Expression.Cast cast -> new Expression.Cast(cast.operand(), cast.type(), true);
      case Expression.DomainCheck check ->
          new Expression.DomainCheck(check.operand(), check.type(), true);
      default -> node;
    };
  }

  /** Returns whether {@code index} of {@code table} is one that a client has defined. */
  static boolean isVisible(TableDescriptor table, IndexDescriptor index) {
    return isPrimaryKey(table, index)
        ? !table.hasGeneratedKey()
        : index.kind() != IndexDescriptor.Kind.CLUSTERED;
  }
}
