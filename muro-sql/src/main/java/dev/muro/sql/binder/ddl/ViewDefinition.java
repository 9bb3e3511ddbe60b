package dev.muro.sql.binder.ddl;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.postgres.Definitions;
import dev.muro.common.MuroException;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.SelectItem;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.NamedValue;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.expression.CompositeBinder;
import dev.muro.sql.binder.query.FromBinder;
import dev.muro.sql.binder.query.QueryBinder;
import dev.muro.sql.parser.SourceRanges;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.Identifiers;
import dev.muro.types.NameString;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import dev.muro.types.TypeKind;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionPrinter;
import dev.muro.types.function.FunctionRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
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

  /** By the offset of a call, its schema. Each follows all other text that is added there. */
  private final NavigableMap<Integer, String> qualifiers = new TreeMap<>();

  private final SourceRanges ranges = new SourceRanges();
  private Set<ViewColumnUsage.Column> usedColumns = Set.of();

  /** The names with an overload that the view does not see, but that its text would. */
  private final Set<String> overloadedNames;

  /** The aliases of the tables that a subquery replaces, which has no primary key. */
  private final Set<String> subqueryAliases = new HashSet<>();

  /**
   * By the alias of an altered table, the edit that lets its whole row have the present columns.
   */
  private final IdentityHashMap<FromItem.Alias, Runnable> wholeRowEdits = new IdentityHashMap<>();

  private final Set<String> wholeRowAliases = new HashSet<>();

  /** The aliases whose text has columns that the view lacks, so that a star must be spelled out. */
  private final Set<String> widenedAliases = new HashSet<>();

  private final List<Runnable> starEdits = new ArrayList<>();

  /** The offsets of the field names that have changed. */
  private final NavigableSet<Integer> renamedFields = new TreeSet<>();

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
    NameResolver reader = new NameResolver(catalog, systemViews, path);
    try {
      return formatQuery(reader, ViewBinder.keepWholeRows(reader, view));
    } catch (MuroException _) {
      // One definition that no longer binds must not hide the whole system catalog.
      return view.sql();
    }
  }

  private static String formatQuery(NameResolver reader, ViewDescriptor view) {
    Catalog catalog = reader.getCatalog();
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
    ViewDefinition definition = new ViewDefinition(view, overloadedNames, reader);
    LongNames longNames = new LongNames(catalog, view.truncatesByBytes());
    List<String> outputNames = definition.bindText(longNames);
    definition.starEdits.forEach(Runnable::run);
    StringBuilder text = definition.formatRange(0, view.sql().length());
    String query = new NameQualifier(view, reader).qualifyRoutinesAndTypes(text, longNames);
    return outputNames.equals(view.columnNames()) ? query : definition.addColumnNames(query);
  }

  /** Returns the text from the offset {@code start} up to {@code end}, with the edits so far. */
  private StringBuilder formatRange(int start, int end) {
    NavigableMap<Integer, Replacement> edits = new TreeMap<>(replacements);
    qualifiers.forEach(
        (offset, schema) ->
            edits.merge(
                offset,
                new Replacement(offset, schema),
                (other, _) -> new Replacement(other.end(), other.text() + schema)));
    insertions.forEach(
        (offset, inserted) ->
            edits.merge(
                offset,
                new Replacement(offset, inserted),
                (other, _) -> new Replacement(other.end(), inserted + other.text())));
    StringBuilder text = new StringBuilder(view.sql().substring(0, end));
    edits
        .subMap(start, true, end, end == view.sql().length())
        .descendingMap()
        .forEach(
            (offset, edit) ->
                text.replace(
                    offset,
                    edit.end(),
                    (offset < text.length() && text.charAt(offset) == '"' ? " " : "")
                        + edit.text()));
    return text.delete(0, start);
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
    if (!view.alteredTables().isEmpty()) {
      usedColumns = ViewColumnUsage.collectUsedColumns(reader, view);
    }
    Query query =
        ((Statement.Select) SqlParser.parseWithRanges(view.sql(), longNames, ranges)).query();
    if (routine == null) {
      return context.bindViewText(
          view, () -> new QueryBinder(context).bindQuery(query, Scope.EMPTY).getOutputNames());
    }
    context.bindRoutineBody(view, () -> ReturnBodyBinder.bindBody(routine, context, query));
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
    editItem(item, alias, table, false);
    wholeRowEdits.put(alias, () -> editItem(item, alias, table, true));
  }

  /**
   * Declares that the text uses the whole row of {@code alias}, an argument of {@link #recordItem}.
   */
  public void recordWholeRow(FromItem.Alias alias) {
    wholeRowAliases.add(alias.name());
    Runnable edit = wholeRowEdits.get(alias);
    if (edit != null) {
      edit.run();
    }
  }

  /** Removes the schema of {@code column} if its table is altered, and so gets an alias. */
  public void recordQualifiedColumn(Expr.Column column) {
    SourceRanges.Selection range = ranges.findSelection(column);
    String table = requireNonNull(column.table());
    String originalName = StoredNames.join(requireNonNull(column.schema()), table);
    if (range != null
        && view.alteredTables().stream()
            .anyMatch(altered -> altered.originalName().equals(originalName))) {
      replacements.put(
          range.start(),
          new Replacement(range.nameStart(), Identifiers.quoteIfNeeded(table) + "."));
    }
  }

  /** Returns an alias for the column {@code index}, which no name in the text denotes. */
  public static String nameAddedColumn(FromItem.Alias alias, int index) {
    return Identifiers.truncateName("added column " + (index + 1) + " of " + alias.name());
  }

  /** A subquery hides added columns. With {@code keepsRowType}, they get unused names instead. */
  private void editItem(
      FromItem item, FromItem.Alias alias, TableDescriptor table, boolean keepsRowType) {
    List<String> presentNames = table.listColumnNames();
    List<String> originalNames = view.listOriginalColumnNames(table);
    List<String> knownNames =
        originalNames.stream()
            .filter(name -> !name.isEmpty())
            .collect(Collectors.toCollection(ArrayList::new));
    if (item instanceof FromItem.Function function && function.withOrdinality()) {
      knownNames.add("ordinality");
    }
    Iterator<String> aliases =
        FromBinder.applyColumnAliases(alias.name(), knownNames, alias.columns()).iterator();
    List<String> names = new ArrayList<>();
    List<String> values = new ArrayList<>();
    boolean needsSubquery = false;
    for (int index = 0; index < presentNames.size(); index++) {
      boolean isKnown = index < originalNames.size() && !originalNames.get(index).isEmpty();
      boolean isPresent = !presentNames.get(index).isEmpty();
      needsSubquery |= isKnown != isPresent && !keepsRowType;
      String name = isKnown ? aliases.next() : nameAddedColumn(alias, index);
      if (keepsRowType ? isPresent : isKnown) {
        names.add(name);
        // Selecting an unused column would need its privilege, and prevent its drop.
        boolean isSelected =
            isPresent && usedColumns.contains(new ViewColumnUsage.Column(table.name(), index));
        values.add(isSelected ? Identifiers.quoteIfNeeded(presentNames.get(index)) : "NULL");
      }
      if (keepsRowType && isPresent && !isKnown) {
        widenedAliases.add(alias.name());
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
        names.add(aliases.next());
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
        names.stream().map(Identifiers::quoteIfNeeded).collect(Collectors.joining(", ", "(", ")"));
    replacements.put(
        position.aliasStart(),
        new Replacement(
            position.end(),
            (needsSubquery ? ") " : " ")
                + Identifiers.quoteIfNeeded(alias.name())
                + (names.isEmpty() ? "" : columnList)));
  }

  /** Declares that {@code star} stands for {@code columns} of FROM items. */
  public void recordStar(Object star, List<NamedValue> columns, BindContext context) {
    SourceRanges.Selection range = ranges.findSelection(star);
    StringJoiner list = new StringJoiner(", ", " ", " ");
    Set<String> aliases = new HashSet<>();
    for (NamedValue column : columns) {
      BindContext.ColumnOrigin origin =
          column.value() instanceof Expression.ColumnReference reference
              ? context.findOrigin(reference)
              : null;
      // A column that USING has merged, or of a subquery without an alias, has only its name.
      boolean hasAlias = origin != null && !origin.tableAlias().matches("subquery \\d+");
      String alias = hasAlias ? requireNonNull(origin).tableAlias() : "";
      aliases.add(alias);
      list.add(
          (hasAlias ? Identifiers.quoteIfNeeded(alias) + "." : "")
              + Identifiers.quoteIfNeeded(column.name()));
    }
    starEdits.add(
        () -> {
          if (range != null && !Collections.disjoint(aliases, widenedAliases)) {
            replacements.put(range.start(), new Replacement(range.end(), list.toString()));
          }
        });
  }

  /** Declares that {@code star} stands for {@code fields} of the composite value {@code row}. */
  public void recordFields(
      Expr star, Expression row, List<NamedValue> fields, boolean isSelectItem) {
    SourceRanges.Selection range = ranges.findSelection(star);
    if (range == null
        || fields.stream()
            .map(NamedValue::name)
            .toList()
            .equals(requireNonNull(row.type().rowType()).listFieldNames())) {
      return;
    }
    replacements.put(
        range.nameStart(),
        new Replacement(
            range.end(),
            fields.stream()
                .map(
                    field ->
                        Identifiers.quoteIfNeeded(findPresentName(row, field))
                            + (isSelectItem
                                ? " AS " + Identifiers.quoteIfNeeded(field.name())
                                : ""))
                .collect(
                    Collectors.joining(
                        ", " + formatRange(range.start(), range.nameStart()), "", " "))));
  }

  /** Declares that {@code selection} denotes {@code field} of the composite value {@code row}. */
  public void recordField(Expr selection, Expression row, NamedValue field) {
    SourceRanges.Selection range = ranges.findSelection(selection);
    String name = findPresentName(row, field);
    if (range != null && !name.equals(field.name())) {
      replacements.put(
          range.nameStart(), new Replacement(range.end(), Identifiers.quoteIfNeeded(name) + " "));
      renamedFields.add(range.nameStart());
    }
  }

  /** Declares that {@code selection} of a field stands for its whole operand. */
  public void removeField(Expr selection) {
    SourceRanges.Selection range = ranges.findSelection(selection);
    if (range != null) {
      replacements.put(range.dotStart(), new Replacement(range.end(), " "));
      renamedFields.add(range.dotStart());
    }
  }

  private static String findPresentName(Expression row, NamedValue field) {
    List<NamedValue> matches =
        CompositeBinder.listFields(row).stream()
            .filter(present -> present.value().equals(field.value()))
            .toList();
    return matches.stream().anyMatch(present -> present.name().equals(field.name()))
        ? field.name()
        : matches.getFirst().name();
  }

  /**
   * Declares that {@code item} has the output name {@code name}, which a renamed field would
   * change.
   */
  public void recordOutput(SelectItem.Value item, String name) {
    SourceRanges.Range range = ranges.findRange(item);
    if (range != null
        && item.alias() == null
        && !view.columnNames().isEmpty()
        && !renamedFields.subSet(range.start(), range.end()).isEmpty()) {
      insertText(range.end(), " AS " + Identifiers.quoteIfNeeded(name) + " ");
    }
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
    // PostgreSQL does not derive a whole row from its grouped columns.
    for (String alias : isForDump ? new TreeSet<>(wholeRowAliases) : Set.<String>of()) {
      if (dependentColumns.stream().anyMatch(column -> column.tableAlias().equals(alias))) {
        keys += ", " + Identifiers.quoteIfNeeded(alias) + ".*";
      }
    }
    if (!keys.isEmpty()) {
      insertText(requireNonNull(ranges.findRange(select.groupingSets())).end(), keys + " ");
    }
  }

  public void recordRoutineCall(Expr.Call call, RoutineDescriptor routine) {
    String qualifier = new NameQualifier(view, reader).formatQualifier(call, routine);
    Integer offset = ranges.findNameOffset(call);
    if (offset != null && !qualifier.isEmpty()) {
      qualifiers.put(offset, qualifier);
    }
    if (!overloadedNames.contains(routine.name())) {
      return;
    }
    List<RoutineDescriptor.Parameter> parameters = routine.listCallParameters();
    List<String> names = parameters.stream().map(RoutineDescriptor.Parameter::name).toList();
    for (int index = 0; index < call.arguments().size(); index++) {
      Expr argument = call.arguments().get(index);
      if (argument instanceof Expr.NamedArgument(String name, Expr value)) {
        castArgument(
            value,
            (name.equals(Expr.NamedArgument.VARIADIC)
                    ? parameters.getLast()
                    : parameters.get(names.indexOf(name)))
                .type());
      } else if (parameters.get(index).isVariadic()) {
        // An overload for the elements would fit them better.
        insertText(requireNonNull(ranges.findRange(argument)).start(), "VARIADIC ARRAY[");
        insertText(
            requireNonNull(ranges.findRange(call.arguments().getLast())).end(),
            "]::" + formatType(reader.getCatalog(), parameters.get(index).type()));
        return;
      } else {
        castArgument(argument, parameters.get(index).type());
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
      replaceLiteral(literal, formatName(storedName));
    }
  }

  /** Declares that {@code literal} is cast to {@code kind}, such as regtype. */
  public void recordObjectLiteral(Expr.StringLiteral literal, TypeKind kind) {
    String name =
        new Definitions(reader.getCatalog(), reader.getSearchPath())
            .qualifyObjectName(kind, literal.value(), reader.enterView(view).getRelationPath());
    if (!name.equals(literal.value())) {
      replaceLiteral(literal, name);
    }
  }

  public void replaceLiteral(Expr.StringLiteral literal, String value) {
    replacements.put(
        literal.startOffset(),
        new Replacement(literal.endOffset(), ExpressionPrinter.printLiteral(value)));
  }

  /** Gives the constructor {@code row} the fields at {@code positions}, and NULL for each -1. */
  public void replaceFields(Expr.Row row, List<Integer> positions) {
    SourceRanges.Selection range = requireNonNull(ranges.findSelection(row));
    long keptCount = positions.stream().filter(position -> position >= 0).count();
    if (keptCount >= row.fields().size()) {
      replacements.put(
          range.nameStart(),
          new Replacement(range.end(), ", NULL".repeat(positions.size() - (int) keptCount) + ")"));
      return;
    }
    StringJoiner text = new StringJoiner(", ", " ROW(", ")");
    for (int position : positions) {
      SourceRanges.Range field = position < 0 ? null : ranges.findRange(row.fields().get(position));
      text.add(field == null ? "NULL" : formatRange(field.start(), field.end()));
    }
    replacements.subMap(range.start(), range.end()).clear();
    qualifiers.subMap(range.start(), range.end()).clear();
    insertions.keySet().removeIf(offset -> offset > range.start() && offset < range.end());
    replacements.put(range.start(), new Replacement(range.end(), text.toString()));
  }

  /**
   * Puts {@code prefix} before {@code item}, and {@code suffix} in place of what follows its call.
   */
  public void wrapFunction(FromItem.Function item, String prefix, String suffix) {
    FromItem.Position position = item.position();
    replacements.put(position.start(), new Replacement(position.start(), prefix));
    replacements.put(
        view.sql().lastIndexOf(')', position.aliasStart() - 1) + 1,
        new Replacement(position.end(), suffix));
  }

  private void castArgument(Expr argument, SqlType type) {
    SourceRanges.Range range = ranges.findRange(argument);
    if (range != null) {
      insertText(range.start(), "(");
      insertText(range.end(), ")::" + formatType(reader.getCatalog(), type));
    }
  }

  /** Qualifies a user's type, since the paths of the view and of the reader may differ. */
  static String formatType(Catalog catalog, SqlType type) {
    return new Definitions(catalog, new SearchPath(List.of())).formatType(type);
  }

  private void insertText(int offset, String text) {
    insertions.put(offset, text);
  }

  private static String formatSubqueryStart(List<String> values) {
    return "(SELECT " + String.join(", ", values) + " FROM ";
  }
}
