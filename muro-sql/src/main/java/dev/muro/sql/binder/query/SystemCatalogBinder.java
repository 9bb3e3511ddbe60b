package dev.muro.sql.binder.query;

import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.Requirement;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.catalog.postgres.BaseTable;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.MuroException;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.SqlResources;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.RoutineSpecification;
import dev.muro.sql.ast.SelectItem;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.VariableType;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.ddl.ViewBinder;
import dev.muro.sql.binder.expression.DeferredValue;
import dev.muro.sql.binder.expression.ExpressionBinder;
import dev.muro.sql.binder.routine.VariableTypeResolver;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.EvaluationContext;
import dev.muro.types.NameString;
import dev.muro.types.NamedOid;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.format.TextFormat;
import dev.muro.types.function.CastContext;
import dev.muro.types.function.Casts;
import dev.muro.types.function.CatalogFunctions;
import dev.muro.types.function.MonitoringFunctions;
import dev.muro.types.function.PlanFunctions;
import dev.muro.types.function.PrivilegeFunctions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inlines the views and functions of {@code pg_catalog} and {@code information_schema}. */
public record SystemCatalogBinder(BindContext context) {
  private static final String BASE_SCHEMA = "muro_catalog";
  private static final SearchPath SYSTEM_PATH = new SearchPath(List.of());
  private static final String EXPAND_ARRAY = "information_schema._pg_expandarray";

  /** Like a view without dependencies, the body of a function sees no routine or variable. */
  private static final ViewDescriptor FUNCTION_TEXT =
      new ViewDescriptor("", "", List.of(), List.of(), List.of(), SYSTEM_PATH);

  /** The base tables whose rows depend on the schema. */
  public static final Set<BaseTable> SCHEMA_TABLES =
      Set.copyOf(
          EnumSet.complementOf(
              EnumSet.of(BaseTable.SETTINGS, BaseTable.KEYWORDS, BaseTable.AGGREGATES)));

  /** The functions with several result columns. The first item of FROM gets their arguments. */
  private static final Map<String, String> TABLE_FUNCTIONS =
      Map.of(
          "pg_options_to_table",
          """
          SELECT split_part(option, '=', 1) option_name, substring(option FROM '=(.*)') option_value
          FROM unnest() option
          """,
          "pg_get_publication_tables",
          """
          SELECT relid, array_to_string(attnums, ' ')::int2vector attrs, NULL::text qual
          FROM concat() requested_name, muro_catalog.published_tables t
          WHERE t.pubname = requested_name
          """);

  /** By qualified name. */
  private static final Map<String, ViewDescriptor> VIEWS = new HashMap<>();

  private static final Map<String, RoutineSpecification> FUNCTIONS = new HashMap<>();

  static {
    for (Statement statement :
        SqlParser.parse(
            SqlResources.readText(SystemCatalogBinder.class, "system-catalog.sql")
                + SqlResources.readText(SystemCatalogBinder.class, "empty-catalogs.sql"))) {
      if (statement instanceof Statement.CreateTable table) {
        String sql =
            table.columns().stream()
                .map(column -> "NULL::" + column.type().name() + " AS " + column.name())
                .collect(Collectors.joining(", ", "SELECT ", ", 0::oid tableoid WHERE false"));
        VIEWS.put(
            "pg_catalog." + table.name(),
            new ViewDescriptor(
                table.name().name(), sql, List.of(), List.of(), List.of(), SYSTEM_PATH));
      } else if (statement instanceof Statement.CreateView view) {
        VIEWS.put(
            view.name().toString(),
            new ViewDescriptor(
                view.name().name(), view.sql(), view.columns(), List.of(), List.of(), SYSTEM_PATH));
      } else {
        RoutineSpecification function = ((Statement.CreateRoutine) statement).routine();
        FUNCTIONS.put(function.name().name(), function);
      }
    }
  }

  static Map<String, ViewDescriptor> getRelations() {
    return VIEWS;
  }

  /** Returns whether a routine that contains {@code word} may read the system catalog. */
  public static boolean isCatalogName(String word) {
    return VIEWS.containsKey("pg_catalog." + word)
        || FUNCTIONS.containsKey(word)
        || PrivilegeFunctions.NAMES.contains(word)
        || word.equals("information_schema")
        || MonitoringFunctions.RELATION_FUNCTION_NAMES.contains(word)
        || word.equals("to_regclass")
        || word.equals("to_regtype");
  }

  /** Returns the parameter kinds with which the function {@code name} can be called. */
  public static List<List<TypeKind>> listSignatures(String name) {
    RoutineSpecification function = FUNCTIONS.get(name);
    if (function == null) {
      return List.of();
    }
    VariableTypeResolver types = new VariableTypeResolver(NameResolver.ofBuiltIns());
    List<List<TypeKind>> signatures = new ArrayList<>();
    List<TypeKind> kinds = new ArrayList<>();
    for (RoutineSpecification.Parameter parameter : function.parameters()) {
      if (parameter.defaultValue() != null) {
        signatures.add(List.copyOf(kinds));
      }
      if (parameter.isInput()) {
        kinds.add(types.resolveType(parameter.type()).kind());
      }
    }
    signatures.add(kinds);
    return signatures;
  }

  /** Returns the query of the resolved {@code name}, or null if the system catalog has none. */
  @Nullable QueryBlock bindRelation(QualifiedName name) {
    ViewDescriptor view = VIEWS.get(name.toString());
    if (view == null && BASE_SCHEMA.equals(name.schema())) {
      return Arrays.stream(BaseTable.values())
          .filter(table -> table.name().equalsIgnoreCase(name.name()))
          .findFirst()
          .map(this::bindBaseTable)
          .orElse(null);
    }
    if (view == null) {
      return null;
    }
    context.countViewReference();
    QueryBlock block =
        context.bindViewText(
            view,
            () ->
                new QueryBinder(context).bindQuery(ViewBinder.parseQuery(view.sql()), Scope.EMPTY));
    Relation rows = new BlockPlanner(context).planBlock(block);
    List<String> names =
        FromBinder.applyColumnAliases(view.name(), block.getOutputNames(), view.columnNames());
    Long oid = PostgresCatalog.findSystemRelationOid(view.name());
    return oid == null || names.contains("tableoid")
        ? QueryBinder.selectAll(block.firstColumnId(), rows, names)
        : QueryBinder.selectAll(
            block.firstColumnId(),
            rows.append(
                Expression.Constant.of(oid, SqlType.of(TypeKind.OID)),
                context.createColumn(SqlType.of(TypeKind.OID))),
            Relation.concatenate(names, List.of("tableoid")));
  }

  /** Returns the query for {@code item} if it calls one of {@link #TABLE_FUNCTIONS}, or null. */
  static @Nullable Query findFunctionQuery(FromItem.Function item) {
    String sql = TABLE_FUNCTIONS.get(item.call().name());
    if (sql == null) {
      return null;
    }
    Query.SelectBlock template = (Query.SelectBlock) ViewBinder.parseQuery(sql).body();
    FromItem.Function input = (FromItem.Function) template.from().getFirst();
    List<FromItem> from = new ArrayList<>(template.from());
    from.set(
        0,
        new FromItem.Function(
            Expr.Call.of(input.call().name(), item.call().arguments().toArray(Expr[]::new)),
            false,
            input.alias(),
            item.position()));
    return Query.of(
        new Query.SelectBlock(
            false,
            List.of(),
            template.items(),
            from,
            template.where(),
            List.of(),
            false,
            null,
            Map.of()));
  }

  /** Returns the row that a query reads from the sequence {@code name}. */
  Relation bindSequenceRow(String name) {
    context
        .getNames()
        .requirePrivilege(
            new SecuredObject(SecuredObject.Kind.SEQUENCE, name),
            Privilege.SELECT,
            Requirement.ANY_COLUMN);
    context.getNamedRelations().add(name);
    context.getRoutineUsage().recordGatewayCall();
    context.getRoutineUsage().recordCatalogRead();
    return new RowSetPlanner(context)
        .readRows(
            CatalogFunctions.buildSequenceRow(name),
            List.of(SqlType.INT8, SqlType.INT8, SqlType.BOOLEAN));
  }

  /**
   * Returns the value of {@code call} and the name of its column, or null if it calls no function
   * of the system catalog.
   */
  public @Nullable NamedValue bindCall(Expr.Call call, ExpressionBinder binder) {
    if (call.name().equals("to_regclass")
        || MonitoringFunctions.RELATION_FUNCTION_NAMES.contains(call.name())) {
      context.getRoutineUsage().recordCatalogRead(BaseTable.RELATIONS);
    } else if (call.name().startsWith("current_schema")) {
      context.getRoutineUsage().recordGatewayCall();
    } else if (call.name().equals("to_regtype")) {
      context.getRoutineUsage().recordCatalogRead(BaseTable.TYPES);
    } else if (PrivilegeFunctions.NAMES.contains(call.name())) {
      Stream.of(BaseTable.RELATIONS, BaseTable.ROLES, BaseTable.MEMBERS, BaseTable.GRANTS)
          .forEach(context.getRoutineUsage()::recordCatalogRead);
    } else if (call.name().equals("pg_get_serial_sequence")) {
      context.getRoutineUsage().recordCatalogRead();
    }
    if (call.name().equals(EXPAND_ARRAY) && call.arguments().size() == 1) {
      Expression array =
          context
              .getBuilder()
              .coerce(
                  binder.bind(call.arguments().getFirst()),
                  SqlType.INT2.getArrayType(),
                  CastContext.IMPLICIT);
      return new NamedValue(
          call.name(),
          context.defer(
              new DeferredValue.Element(
                  PlanFunctions.call("number_elements", List.of(array), SqlType.RECORD)),
              SqlType.RECORD));
    }
    RoutineSpecification function = FUNCTIONS.get(call.name());
    if (function == null) {
      return null;
    }
    VariableTypeResolver types = new VariableTypeResolver(NameResolver.ofBuiltIns());
    List<RoutineSpecification.Parameter> inputs =
        function.parameters().stream().filter(RoutineSpecification.Parameter::isInput).toList();
    List<NamedValue> arguments = new ArrayList<>();
    for (RoutineSpecification.Parameter parameter : inputs) {
      Expr argument =
          arguments.size() < call.arguments().size()
              ? call.arguments().get(arguments.size())
              : parameter.defaultValue();
      if (argument == null || call.arguments().size() > inputs.size()) {
        return null;
      }
      Expression value = binder.bindOnce(argument);
      SqlType type = types.resolveType(parameter.type());
      if (call.name().equals("pg_get_viewdef")
          && arguments.size() == 1
          && value.type().kind().isInteger()) {
        throw SqlErrors.createUnsupported("the line width of pg_get_viewdef");
      }
      arguments.add(
          new NamedValue(
              parameter.name(),
              (type.kind() == TypeKind.REGCLASS
                      && Casts.canCast(value.type().kind(), TypeKind.TEXT, CastContext.IMPLICIT))
                  ? castValue(value, type)
                  : context.getBuilder().coerce(value, type, CastContext.IMPLICIT)));
    }
    Expr body =
        ((SelectItem.Value)
                ((Query.SelectBlock) ViewBinder.parseQuery(function.body()).body())
                    .items()
                    .getFirst())
            .expression();
    Expression value =
        context.bindViewText(
            FUNCTION_TEXT,
            () ->
                new ExpressionBinder(
                        context,
                        Scope.EMPTY.createChild(arguments),
                        call.name(),
                        null,
                        new WindowBinder(context, Map.of()))
                    .bind(body));
    VariableType resultType = function.resultType();
    return resultType == null
        ? new NamedValue(function.parameters().getLast().name(), value)
        : new NamedValue(
            call.name(), context.getBuilder().cast(value, types.resolveType(resultType)));
  }

  /**
   * Returns a field of a row of {@code _pg_expandarray}, which is the only source of records in a
   * query.
   */
  public static Expression selectField(Expression row, String field) {
    if (row.type().kind() != TypeKind.RECORD || !List.of("x", "n").contains(field)) {
      throw SqlErrors.createUnsupported("selection of the field \"" + field + "\"");
    }
    return field.equals("x")
        ? PlanFunctions.getField(row, 0, SqlType.INT2)
        : PlanFunctions.getField(row, 1, SqlType.INT4);
  }

  /** Returns the cast of {@code value} to {@code type}, which may need the names of objects. */
  public Expression castValue(Expression value, SqlType type) {
    if (type.kind() == TypeKind.REGTYPE || type.kind() == TypeKind.REGPROC) {
      context
          .getNames()
          .addDependency(
              Dependency.of(
                  type.kind() == TypeKind.REGTYPE ? BaseTable.TYPES : BaseTable.ROUTINES));
    }
    if (type.kind() == TypeKind.REGCLASS && !namesUserRelation(value)) {
      context.getRoutineUsage().recordCatalogRead(BaseTable.RELATIONS);
    } else if (type.kind().isNamedOid()
        || type.enumType() != null
        || type.rowType() != null
        || type.domain() != null) {
      context.getRoutineUsage().recordCatalogRead();
    }
    TypeKind source = value.type().kind();
    if (source == TypeKind.UNKNOWN && type.domain() != null) {
      // PostgreSQL reads these with the domain's input function, which does not truncate.
      if (value instanceof Expression.Parameter parameter) {
        return context
            .getBuilder()
            .cast(context.inferParameterType(parameter, type.toBaseType()), type);
      }
      if (!type.isDomain()) {
        return context
            .getBuilder()
            .cast(
                context.getBuilder().coerce(value, type.toBaseType(), CastContext.ASSIGNMENT),
                type);
      }
    }
    boolean needsCatalog =
        type.kind().isNamedOid()
            && source != type.kind()
            && Casts.canCast(source, type.kind(), CastContext.EXPLICIT)
            && (type.kind() != TypeKind.REGTYPE
                || !namesBuiltInType(value)
                || !UserType.listTypes(context.getNames().getCatalog()).isEmpty());
    if (!needsCatalog) {
      return context.getBuilder().cast(value, type);
    }
    context.getRoutineUsage().recordGatewayCall();

    Expression text = context.getBuilder().cast(value, SqlType.TEXT);
    return value instanceof Expression.Constant && source == TypeKind.UNKNOWN
        ? CatalogFunctions.buildLiteralCast(text, type, context.getNames().getRelationPath())
        : CatalogFunctions.buildCast(text, type);
  }

  /** Any other value may denote the row type of a relation. */
  private static boolean namesBuiltInType(Expression value) {
    if (!(value instanceof Expression.Constant constant)) {
      return false;
    }
    if (constant.getValue() == null) {
      return true;
    }
    try {
      String text = String.valueOf(constant.getValue());
      return TextFormat.parse(text, SqlType.of(TypeKind.REGTYPE), EvaluationContext.EMPTY)
              instanceof NamedOid type
          && !type.name().equals(Long.toString(type.oid()));
    } catch (MuroException _) {
      return false;
    }
  }

  private boolean namesUserRelation(Expression value) {
    NameString name =
        value instanceof Expression.Constant constant && constant.getValue() instanceof String text
            ? NameString.tryParse(text)
            : null;
    if (name == null) {
      return false;
    }
    NameResolver names = context.getNames();
    return NameResolver.isUserObject(names.resolveRelation(name))
        && names.getCatalog().containsName(names.resolveRelation(name).name());
  }

  private QueryBlock bindBaseTable(BaseTable table) {
    if (SCHEMA_TABLES.contains(table)) {
      context.getRoutineUsage().recordCatalogRead(table);
    }
    context.getRoutineUsage().recordGatewayCall();
    int firstColumnId = context.getNextColumnId();
    List<ColumnDescriptor> columns = table.listColumns();
    return QueryBinder.selectAll(
        firstColumnId,
        new RowSetPlanner(context)
            .readRows(
                CatalogFunctions.buildRows(table.name()),
                columns.stream().map(ColumnDescriptor::type).toList()),
        columns.stream().map(ColumnDescriptor::name).toList());
  }
}
