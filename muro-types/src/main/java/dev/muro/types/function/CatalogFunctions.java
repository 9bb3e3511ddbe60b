package dev.muro.types.function;

import static dev.muro.types.TypeKind.ANY;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.OID;
import static dev.muro.types.TypeKind.RECORD;
import static dev.muro.types.TypeKind.REGCLASS;
import static dev.muro.types.TypeKind.TEXT;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.CatalogAccess;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.NameString;
import dev.muro.types.NamedOid;
import dev.muro.types.SearchPath;
import dev.muro.types.SequenceAccess;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions that read a {@link CatalogAccess}. */
public final class CatalogFunctions {
  private static final Set<String> LITERAL_CAST_NAMES =
      Set.of("$catalog_constant", "$catalog_object");
  private static final Set<String> LOOKUP_NAMES =
      Set.of(
          "$catalog_lookup",
          "to_regclass",
          "to_regtype",
          "format_type",
          "current_schema",
          "current_schemas");

  private CatalogFunctions() {}

  static void register(FunctionList functions) {
    functions.addStable(
        "$catalog_rows",
        List.of(TEXT),
        RECORD,
        (values, context) -> getCatalog(context).readRows((String) values[0]));
    functions.addStable(
        "$sequence_row",
        List.of(TEXT),
        RECORD,
        (values, context) -> {
          Map.Entry<Long, Boolean> position =
              context.getAttachment(SequenceAccess.class).readPosition((String) values[0]);
          return SqlArray.of(
              List.of(SqlArray.of(List.<Object>of(position.getKey(), 0L, position.getValue()))));
        });
    functions.addUnary("$number_elements", ANY, RECORD, value -> numberElements((SqlArray) value));
    functions.addStable(
        "to_regclass",
        List.of(TEXT),
        REGCLASS,
        (values, context) ->
            findObject(REGCLASS, (String) values[0], SearchPath.of(context), context));
    functions.addStable(
        "to_regtype",
        List.of(TEXT),
        TypeKind.REGTYPE,
        (values, context) -> findType((String) values[0], context));
    // Only in stored defaults.
    functions.addStable(
        "$catalog_object",
        List.of(TEXT, TEXT),
        ANY,
        (values, context) -> getObject(values, SearchPath.USER_SCHEMA_FIRST, context));
    functions.addStable(
        "$catalog_lookup",
        List.of(TEXT, TEXT),
        ANY,
        (values, context) -> {
          if (values[0].equals(TypeKind.REGPROC.name())) {
            getCatalog(context).checkSingleRoutine((String) values[1], SearchPath.of(context));
          }
          return getObject(values, SearchPath.of(context), context);
        });
    functions.addStable(
        "$catalog_constant",
        List.of(TEXT, TEXT, TEXT),
        ANY,
        (values, context) -> getObject(values, SearchPath.parse((String) values[2]), context));
    functions.add(
        new FunctionDefinition(
            "format_type",
            List.of(OID, INT4),
            false,
            TEXT,
            Volatility.STABLE,
            (FunctionBody.NullAware)
                (values, context) ->
                    values[0] instanceof Long oid
                        ? getCatalog(context)
                            .formatType(
                                oid,
                                values[1] instanceof Long modifier ? modifier.intValue() : -1,
                                SearchPath.of(context))
                        : null));
  }

  /** Returns a call of {@link CatalogAccess#readRows}. */
  public static Expression buildRows(String tableName) {
    return PlanFunctions.call(
        "catalog_rows", List.of(Expression.Constant.of(tableName, SqlType.TEXT)), SqlType.RECORD);
  }

  /** Returns the only row of the sequence {@code name}, in the form of {@link #buildRows}. */
  public static Expression buildSequenceRow(String name) {
    return PlanFunctions.call(
        "sequence_row", List.of(Expression.Constant.of(name, SqlType.TEXT)), SqlType.RECORD);
  }

  static List<String> listExistingSchemas(
      SearchPath listedPath, boolean includesImplicit, EvaluationContext context) {
    SearchPath path =
        listedPath.roleId() == CurrentRole.BOOTSTRAP_ID
            ? listedPath
            : getCatalog(context).removeHiddenSchemas(listedPath);
    return (includesImplicit ? path.listSearchedSchemas() : path.schemas())
        .stream()
            .map(path::resolveAlias)
            .filter(schema -> containsSchema(schema, context))
            .toList();
  }

  static void checkSchemaExists(NameString name, EvaluationContext context) {
    if (name.schema() != null
        && !containsSchema(SearchPath.of(context).resolveAlias(name.schema()), context)) {
      throw SearchPath.createMissingSchemaError(name.schema());
    }
  }

  private static boolean containsSchema(String schema, EvaluationContext context) {
    return schema.equals(SearchPath.USER_SCHEMA)
        || SearchPath.isBuiltInSchema(schema)
        || getCatalog(context).containsSchema(schema);
  }

  /** Returns the cast of {@code text}, a name or a number, to {@code type}, such as regclass. */
  public static Expression buildCast(Expression text, SqlType type) {
    return PlanFunctions.call(
        "catalog_lookup",
        List.of(Expression.Constant.of(type.kind().name(), SqlType.TEXT), text),
        type);
  }

  /** As {@link #buildCast}, for a literal that {@code path} resolves whoever evaluates it. */
  public static Expression buildLiteralCast(Expression text, SqlType type, SearchPath path) {
    return PlanFunctions.call(
        "catalog_constant",
        List.of(
            Expression.Constant.of(type.kind().name(), SqlType.TEXT),
            text,
            Expression.Constant.of(path.toString(), SqlType.TEXT)),
        type);
  }

  /** Returns the regclass literal for the qualified relation {@code name}. */
  public static Expression buildRelationLiteral(NameString name) {
    return buildLiteralCast(
        Expression.Constant.of(name.toSql(), SqlType.TEXT),
        SqlType.of(REGCLASS),
        SearchPath.USER_SCHEMA_FIRST);
  }

  /** Returns the stored name that {@code node} denotes, if it is a regclass literal. */
  public static Optional<String> findLiteralRelation(Expression node) {
    return findLiteralName(node)
        .filter(_ -> node.type().kind() == REGCLASS)
        .map(NameString::tryParse)
        .flatMap(
            name ->
                Optional.ofNullable(findRelationSchema(name, getLiteralPath(node)))
                    .filter(schema -> !SearchPath.isBuiltInSchema(schema))
                    .map(schema -> StoredNames.join(schema, name.name())));
  }

  /** Returns the text of {@code node}, if it is a literal of a type such as regclass. */
  public static Optional<String> findLiteralName(Expression node) {
    return node instanceof Expression.Call call
            && LITERAL_CAST_NAMES.contains(call.getName())
            && call.arguments().get(1) instanceof Expression.Constant literal
            && literal.getValue() instanceof String text
        ? Optional.of(text)
        : Optional.empty();
  }

  /** Returns the path that resolves the {@link #findLiteralName} of {@code literal}. */
  public static SearchPath getLiteralPath(Expression literal) {
    List<Expression> arguments = Expressions.getChildren(literal);
    return arguments.size() > 2
            && arguments.get(2) instanceof Expression.Constant constant
            && constant.getValue() instanceof String pathText
        ? SearchPath.parse(pathText)
        : SearchPath.USER_SCHEMA_FIRST;
  }

  /** Returns the schema of the relation {@code name}, assuming that {@code public} has one. */
  static @Nullable String findRelationSchema(NameString name, SearchPath path) {
    return name.schema() != null
        ? name.schema()
        : path.findSchema(
            candidate ->
                candidate.equals(SearchPath.USER_SCHEMA)
                    || SystemRelations.containsName(candidate, name.name()));
  }

  /** Returns whether the check or default {@code expression} needs a {@link CatalogAccess}. */
  public static boolean needsCatalog(Expression expression) {
    return Expressions.containsNode(
        expression,
        node ->
            node instanceof Expression.Call call
                && (LITERAL_CAST_NAMES.contains(call.getName())
                    || LOOKUP_NAMES.contains(call.getName())));
  }

  private static SqlArray numberElements(SqlArray array) {
    return SqlArray.of(
        IntStream.range(0, array.size())
            .mapToObj(index -> SqlArray.of(Arrays.asList(array.get(index), index + 1L)))
            .toList());
  }

  private static @Nullable NamedOid findType(String name, EvaluationContext context) {
    try {
      return findObject(TypeKind.REGTYPE, name, SearchPath.of(context), context);
    } catch (MuroException e) {
      // A type of PostgreSQL that Muro lacks has no row in pg_type either.
      if (e.getSqlState() != SqlState.UNDEFINED_OBJECT
          && e.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
        throw e;
      }
      return null;
    }
  }

  private static @Nullable NamedOid findObject(
      TypeKind kind, String text, SearchPath inputPath, EvaluationContext context) {
    return getCatalog(context).findObject(kind, text, inputPath, SearchPath.of(context));
  }

  /** Returns the object that {@code values}, the name of a kind and a text, denote. */
  private static NamedOid getObject(
      Object[] values, SearchPath inputPath, EvaluationContext context) {
    TypeKind kind = TypeKind.valueOf((String) values[0]);
    String text =
        NameString.removeDatabase(
            (String) values[1], context.getSettings().get(SessionValues.DATABASE));
    NameString name = NameString.tryParse(text);
    if (name != null) {
      checkSchemaExists(name, context);
    }
    NamedOid object = findObject(kind, text, inputPath, context);
    if (object != null) {
      return object;
    }
    String suffix = " \"" + text + "\" does not exist";
    throw switch (kind) {
      case REGCLASS -> new MuroException(SqlState.UNDEFINED_TABLE, "relation" + suffix);
      case REGPROC -> new MuroException(SqlState.UNDEFINED_FUNCTION, "function" + suffix);
      default -> new MuroException(SqlState.INVALID_SCHEMA_NAME, "schema" + suffix);
    };
  }

  private static CatalogAccess getCatalog(EvaluationContext context) {
    return context.getAttachment(CatalogAccess.class);
  }
}
