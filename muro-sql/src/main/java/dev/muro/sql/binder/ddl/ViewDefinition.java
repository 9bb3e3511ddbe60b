package dev.muro.sql.binder.ddl;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.postgres.Definitions;
import dev.muro.common.MuroException;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.query.FromBinder;
import dev.muro.sql.binder.query.QueryBinder;
import dev.muro.sql.parser.SourceRanges;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.Identifiers;
import dev.muro.types.NameString;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionPrinter;
import dev.muro.types.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Adapts the text of a view to the present names and columns of its tables, and to newer overloads.
 */
public final class ViewDefinition {
  private record Replacement(int end, String text) {}

  private final ViewDescriptor view;

  /** By start offset. */
  private final NavigableMap<Integer, Replacement> replacements = new TreeMap<>();

  /** By offset. Each precedes a replacement that starts there. */
  private final Map<Integer, String> insertions = new TreeMap<>();

  private final SourceRanges ranges = new SourceRanges();

  /** The names with an overload that the view does not see, but that its text would. */
  private final Set<String> overloadedNames;

  /** The aliases of the tables that a subquery replaces, which has no primary key. */
  private final Set<String> subqueryAliases = new HashSet<>();

  /** Resolves names as the reader of the result does. */
  private final NameResolver reader;

  private ViewDefinition(ViewDescriptor view, Set<String> overloadedNames, NameResolver reader) {
    this.reader = reader;
    this.view = view;
    this.overloadedNames = overloadedNames;
  }

  public ViewDescriptor getView() {
    return view;
  }

  /**
   * Returns a query that has the meaning of {@code view}, which may be a RETURN body, in {@code
   * catalog} under {@code path}.
   */
  public static String formatQuery(
      Catalog catalog, List<SystemView> systemViews, ViewDescriptor view, SearchPath path) {
    String lowerCaseText = view.sql().toLowerCase(Locale.ROOT);
    Set<String> overloadedNames =
        catalog.listObjects(RoutineDescriptor.class).stream()
            .filter(routine -> !view.dependencies().contains(routine.getSignature()))
            .map(RoutineDescriptor::name)
            .filter(
                name ->
                    lowerCaseText.contains(
                        Schemas.splitName(catalog, name)
                            .name()
                            .toLowerCase(Locale.ROOT)
                            .replace("\"", "\"\"")))
            .collect(Collectors.toSet());
    NameResolver reader = new NameResolver(catalog, systemViews, path);
    ViewDefinition definition = new ViewDefinition(view, overloadedNames, reader);
    LongNames longNames = new LongNames(catalog, view.truncatesByBytes());
    List<String> outputNames;
    try {
      outputNames = definition.bindText(longNames);
    } catch (MuroException _) {
      // One definition that no longer binds must not hide the whole system catalog.
      return view.sql();
    }
    definition.insertions.forEach(
        (offset, inserted) ->
            definition.replacements.merge(
                offset,
                new Replacement(offset, inserted),
                (other, _) -> new Replacement(other.end(), inserted + other.text())));
    StringBuilder text = new StringBuilder(view.sql());
    definition
        .replacements
        .descendingMap()
        .forEach(
            (start, replacement) ->
                text.replace(
                    start,
                    replacement.end(),
                    (start < text.length() && text.charAt(start) == '"' ? " " : "")
                        + replacement.text()));
    String query = definition.qualifyRoutinesAndTypes(text, longNames);
    return outputNames.equals(view.columnNames()) ? query : definition.addColumnNames(query);
  }

  /** Names the outputs of {@code query} as the view does. pg_dump writes no column list. */
  private String addColumnNames(String query) {
    String columns =
        view.columnNames().stream()
            .map(Identifiers::quoteIfNeeded)
            .collect(Collectors.joining(", "));
    return "SELECT %s FROM (%s) %s(%s)"
        .formatted(
            columns, query, Identifiers.quoteIfNeeded(reader.removeSchema(view.name())), columns);
  }

  /** Returns the names that the text gives to the columns of the view; none for a RETURN body. */
  private List<String> bindText(LongNames longNames) {
    RoutineDescriptor routine = reader.getCatalog().findRoutine(view.name()).orElse(null);
    BindContext context =
        new BindContext(
            reader, routine == null ? List.of() : ReturnBodyBinder.listInputTypes(routine), null);
    context.setViewDefinition(this);
    if (routine == null) {
      Query query =
          ((Statement.Select) SqlParser.parseWithRanges(view.sql(), longNames, ranges)).query();
      return context.bindViewText(
          view, () -> new QueryBinder(context).bindQuery(query, Scope.EMPTY).getOutputNames());
    }
    context.bindRoutineBody(view, () -> ReturnBodyBinder.bindBody(routine, context));
    return List.of();
  }

  /**
   * Adds the schema to each name in {@code text} for which the reader would not find the view's
   * object.
   */
  private String qualifyRoutinesAndTypes(StringBuilder text, LongNames longNames) {
    SourceRanges names = new SourceRanges();
    SqlParser.parseWithRanges(text.toString(), longNames, names);
    NameResolver own = reader.enterView(view);
    names
        .getNamedNodes()
        .descendingMap()
        .forEach(
            (offset, node) ->
                listObjects(own, node).stream()
                    .findFirst()
                    .filter(name -> !listObjects(reader, node).contains(name))
                    .ifPresent(
                        name ->
                            text.insert(
                                offset.intValue(),
                                (text.charAt(offset) == '"' ? " " : "")
                                    + Identifiers.quoteIfNeeded(
                                        Schemas.getSchema(reader.getCatalog(), name))
                                    + ".")));
    return text.toString();
  }

  /**
   * Returns the stored names that the call or type name {@code node} can denote, if it is
   * unqualified.
   */
  private static List<String> listObjects(NameResolver resolver, Object node) {
    if (node instanceof Expr.Call call && call.getQualifiedName().schema() == null) {
      return resolver.findExtensionOfFunction(call.getQualifiedName()).isPresent()
          ? List.of(call.name())
          : resolver.listRoutines(call.getQualifiedName()).stream()
              .map(RoutineDescriptor::name)
              .toList();
    }
    if (node instanceof TypeName type && type.schema() == null) {
      QualifiedName resolved = resolver.resolveTypeName(new QualifiedName(null, type.name()));
      return NameResolver.isUserObject(resolved)
              && UserType.findType(resolver.getCatalog(), resolved.name()).isPresent()
          ? List.of(resolved.name())
          : List.of();
    }
    return List.of();
  }

  /** Declares that {@code item} names the user's relation {@code storedName}. */
  public void recordRelation(FromItem.Table item, String storedName) {
    FromItem.Position position = item.position();
    if (position != null && !denotesRelation(item.name(), storedName)) {
      replacements.put(
          position.start(),
          new Replacement(
              position.aliasStart(),
              (position.isTableCommand() ? "TABLE " : "")
                  + formatName(storedName)
                  + (position.aliasStart() < position.end()
                          && !Character.isWhitespace(view.sql().charAt(position.aliasStart()))
                      ? " "
                      : "")));
    }
  }

  private boolean denotesRelation(QualifiedName name, String storedName) {
    return reader
        .resolveRelation(name)
        .equals(new QualifiedName(SearchPath.USER_SCHEMA, storedName));
  }

  private String formatName(String storedName) {
    return Schemas.splitName(reader.getCatalog(), storedName).toSql();
  }

  /** Gives {@code item}, which has the rows of {@code table}, its original columns. */
  public void recordItem(FromItem item, FromItem.Alias alias, TableDescriptor table) {
    if (view.alteredTables().stream().noneMatch(altered -> altered.name().equals(table.name()))) {
      return;
    }
    List<String> presentNames = table.listColumnNames();
    List<String> originalNames = view.listOriginalColumnNames(table);
    List<String> names = new ArrayList<>();
    List<String> values = new ArrayList<>();
    boolean needsSubquery = false;
    for (int index = 0; index < presentNames.size(); index++) {
      boolean isKnown = index < originalNames.size() && !originalNames.get(index).isEmpty();
      boolean isPresent = !presentNames.get(index).isEmpty();
      needsSubquery |= isKnown != isPresent;
      if (isKnown) {
        names.add(originalNames.get(index));
        values.add(isPresent ? Identifiers.quoteIfNeeded(presentNames.get(index)) : "NULL");
      }
    }
    if (needsSubquery) {
      subqueryAliases.add(alias.name());
    }
    FromItem.Position position;
    String head = "";
    if (item instanceof FromItem.Function function) {
      position = function.position();
      if (function.withOrdinality()) {
        names.add("ordinality");
        values.add("ordinality");
      }
      if (needsSubquery) {
        head = "LATERAL " + formatSubqueryStart(values);
      }
      replacements.put(position.start(), new Replacement(position.start(), head));
    } else {
      position = requireNonNull(((FromItem.Table) item).position());
      head =
          (position.isTableCommand() ? "SELECT * FROM " : "")
              + (needsSubquery ? formatSubqueryStart(values) : "");
      replacements.put(
          position.start(),
          new Replacement(position.aliasStart(), head + formatName(table.name())));
    }
    String columnList =
        FromBinder.applyColumnAliases(alias.name(), names, alias.columns()).stream()
            .map(Identifiers::quoteIfNeeded)
            .collect(Collectors.joining(", ", "(", ")"));
    replacements.put(
        position.aliasStart(),
        new Replacement(
            position.end(),
            (needsSubquery ? ") " : " ")
                + Identifiers.quoteIfNeeded(alias.name())
                + (names.isEmpty() ? "" : columnList)));
  }

  public void addGroupingKeys(
      Query.SelectBlock select, List<BindContext.ColumnOrigin> dependentColumns) {
    // Only pg_dump reads with an empty path. It restores views before primary keys.
    boolean isForDump = reader.getSearchPath().schemas().isEmpty();
    String keys =
        dependentColumns.stream()
            .filter(column -> isForDump || subqueryAliases.contains(column.tableAlias()))
            .map(
                column ->
                    ", "
                        + Identifiers.quoteIfNeeded(column.tableAlias())
                        + "."
                        + Identifiers.quoteIfNeeded(column.name()))
            .collect(Collectors.joining());
    if (!keys.isEmpty()) {
      insertText(requireNonNull(ranges.findRange(select.groupingSets())).end(), keys + " ");
    }
  }

  public void recordRoutineCall(Expr.Call call, RoutineDescriptor routine) {
    if (!overloadedNames.contains(routine.name())) {
      return;
    }
    List<RoutineDescriptor.Parameter> parameters = routine.listCallParameters();
    List<String> names = parameters.stream().map(RoutineDescriptor.Parameter::name).toList();
    for (int index = 0; index < call.arguments().size(); index++) {
      if (call.arguments().get(index) instanceof Expr.NamedArgument(String name, Expr value)) {
        castArgument(value, parameters.get(names.indexOf(name)).type());
      } else {
        castArgument(call.arguments().get(index), parameters.get(index).type());
      }
    }
  }

  public void recordBuiltInCall(Expr.Call call, Expression value) {
    if (overloadedNames.contains(call.name())
        && value instanceof Expression.Call bound
        && bound.getName().equals(call.name())
        // Such as concat, whose conversion to text is not a cast.
        && !FunctionRegistry.getFunction(bound.signature()).variadic()
        && bound.arguments().size() == call.arguments().size()) {
      for (int index = 0; index < call.arguments().size(); index++) {
        TypeKind kind = FunctionRegistry.getFunction(bound.signature()).getParameterKind(index);
        if (!kind.isPseudoType() && !kind.hasEnumType() && !kind.hasRowType()) {
          castArgument(call.arguments().get(index), SqlType.of(kind));
        }
      }
    }
  }

  public void recordRelationLiteral(Expr.StringLiteral literal, String storedName) {
    NameString name = NameString.parse(literal.value());
    if (!denotesRelation(new QualifiedName(name.schema(), name.name()), storedName)) {
      replacements.put(
          literal.startOffset(),
          new Replacement(
              literal.endOffset(), ExpressionPrinter.printLiteral(formatName(storedName))));
    }
  }

  /** Declares that {@code literal} is cast to {@code kind}, such as regtype. */
  public void recordObjectLiteral(Expr.StringLiteral literal, TypeKind kind) {
    String name =
        new Definitions(reader.getCatalog(), reader.getSearchPath())
            .qualifyObjectName(kind, literal.value(), reader.enterView(view).getRelationPath());
    if (!name.equals(literal.value())) {
      replacements.put(
          literal.startOffset(),
          new Replacement(literal.endOffset(), ExpressionPrinter.printLiteral(name)));
    }
  }

  private void castArgument(Expr argument, SqlType type) {
    SourceRanges.Range range = ranges.findRange(argument);
    if (range != null) {
      insertText(range.start(), "(");
      // The name "character" would truncate the value to one character.
      insertText(
          range.end(), ")::" + type.toString().replaceFirst("^character(?=\\[|$)", "bpchar"));
    }
  }

  private void insertText(int offset, String text) {
    insertions.put(offset, text);
  }

  private static String formatSubqueryStart(List<String> values) {
    return "(SELECT " + String.join(", ", values) + " FROM ";
  }
}
