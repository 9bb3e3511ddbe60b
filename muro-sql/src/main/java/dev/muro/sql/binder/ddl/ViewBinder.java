package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.Scope;
import dev.muro.sql.binder.query.BlockPlanner;
import dev.muro.sql.binder.query.FromBinder;
import dev.muro.sql.binder.query.QueryBinder;
import dev.muro.sql.binder.query.QueryBlock;
import dev.muro.sql.binder.query.Relation;
import dev.muro.sql.parser.SourceRanges;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the definitions of views, and inlines their queries where a statement reads them. */
public final class ViewBinder {
  private final BindContext context;

  public ViewBinder(BindContext context) {
    this.context = context;
  }

  BoundStatement.CreateView bindCreation(Statement.CreateView create) {
    QueryBlock block =
        new QueryBinder(context).bindQuery(parseUserQuery(create.sql(), true), Scope.EMPTY);
    Relation relation = new BlockPlanner(context).planBlock(block);
    if (!context.getParameterTypes().isEmpty()) {
      throw SqlErrors.createUnsupported("parameter in a view");
    }
    boolean readsTemporary =
        context.getNamedRelations().stream()
            .anyMatch(
                relationName -> Schemas.isTemporary(context.getNames().getCatalog(), relationName));
    String name =
        context
            .getNames()
            .resolveNewName(
                readsTemporary && create.name().schema() == null
                    ? new QualifiedName(SearchPath.TEMPORARY_SCHEMA, create.name().name())
                    : create.name());
    if (readsTemporary && !Schemas.isTemporary(context.getNames().getCatalog(), name)) {
      throw new MuroException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    if (create.columns().size() > block.getOutputNames().size()) {
      throw new MuroException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    List<String> columnNames =
        FromBinder.applyColumnAliases(name, block.getOutputNames(), create.columns());
    Set<String> seen = new HashSet<>();
    for (String columnName : columnNames) {
      if (!seen.add(columnName)) {
        throw new MuroException(
            SqlState.DUPLICATE_COLUMN, "column \"" + columnName + "\" specified more than once");
      }
    }
    List<SqlType> types = relation.columns().stream().map(Expression::type).toList();
    return new BoundStatement.CreateView(
        ValuesStars.markView(
            new ViewDescriptor(
                name,
                context.getTimeLiterals().replaceLiterals(create.sql()),
                columnNames,
                types,
                listDependencies(context),
                context.getNames().getSearchPath()),
            context.getNames().getCatalog()),
        create.replace());
  }

  /** Returns the {@link ViewDescriptor#dependencies} of the text that {@code context} has bound. */
  static List<String> listDependencies(BindContext context) {
    return Stream.concat(
            context.getNamedRelations().stream(), context.getNames().getNamedTypes().stream())
        .distinct()
        .toList();
  }

  /** Returns the rows of {@code stored}. Its text sees no name of the statement that reads it. */
  public Relation bindReference(ViewDescriptor stored) {
    ViewDescriptor view = keepWholeRows(context.getNames(), stored);
    Query query = parseUserQuery(view.sql(), view.truncatesByBytes());
    context.countViewReference();
    Set<String> outerNames = Set.copyOf(context.getNamedRelations());

    Relation relation = context.bindViewText(view, () -> planQuery(query));
    context.getNamedRelations().retainAll(outerNames);
    context.getColumnSources().addRelation(view.name(), relation.columns());
    return relation;
  }

  /** Returns {@code view} with the whole rows of its VALUES lists spelled out. */
  static ViewDescriptor keepWholeRows(NameResolver resolver, ViewDescriptor view) {
    List<ViewDescriptor> readings = ValuesStars.listReadings(view, resolver.getCatalog());
    return readings.size() == 1
        ? readings.getFirst()
        : readings.stream()
            .filter(reading -> hasStoredKinds(resolver, reading))
            .findFirst()
            .orElse(readings.getFirst());
  }

  /**
   * Up to protocol version 8, the alias of a scalar function with a column alias was a row, and now
   * it is the value. Corrects the stored types of the views that return it.
   */
  public static Catalog correctRowColumns(Catalog catalog) {
    if (catalog.views().values().stream().noneMatch(ViewBinder::hasAnonymousRowColumn)) {
      return catalog;
    }
    NameResolver resolver = new NameResolver(catalog, List.of(), SearchPath.DEFAULT);
    return Views.replaceColumnTypes(
        catalog,
        view -> {
          List<SqlType> types =
              hasAnonymousRowColumn(view)
                  ? findColumnTypes(resolver, () -> keepWholeRows(resolver, view))
                  : null;
          return types == null || types.size() != view.columnTypes().size()
              ? view.columnTypes()
              : IntStream.range(0, types.size())
                  .mapToObj(
                      index ->
                          (isAnonymousRow(view.columnTypes().get(index))
                                      && !isAnonymousRow(types.get(index))
                                  ? types
                                  : view.columnTypes())
                              .get(index))
                  .toList();
        });
  }

  private static boolean hasAnonymousRowColumn(ViewDescriptor view) {
    return view.columnTypes().stream().anyMatch(ViewBinder::isAnonymousRow);
  }

  private static boolean isAnonymousRow(SqlType type) {
    return type.kind().hasRowType() && type.getUserTypeName().isEmpty();
  }

  /** Returns whether the text of {@code view} binds, with the kinds of its stored columns. */
  private static boolean hasStoredKinds(NameResolver resolver, ViewDescriptor view) {
    List<SqlType> types = findColumnTypes(resolver, () -> view);
    return types != null
        && types.stream()
            .map(SqlType::kind)
            .toList()
            .equals(view.columnTypes().stream().map(SqlType::kind).toList());
  }

  /** Returns the types that the text of a view gives, or null if it does not bind. */
  private static @Nullable List<SqlType> findColumnTypes(
      NameResolver resolver, Supplier<ViewDescriptor> viewSource) {
    ViewBinder binder = new ViewBinder(new BindContext(resolver, List.of(), null));
    try {
      ViewDescriptor view = viewSource.get();
      Query query = binder.parseUserQuery(view.sql(), view.truncatesByBytes());
      return binder.context.bindViewText(view, () -> binder.planQuery(query)).columns().stream()
          .map(Expression::type)
          .toList();
    } catch (MuroException e) {
      if (e.getSqlState() == SqlState.OUT_OF_MEMORY || e.getSqlState() == SqlState.QUERY_CANCELED) {
        throw e;
      }
      return null;
    }
  }

  Relation planQuery(Query query) {
    return new BlockPlanner(context)
        .planBlock(new QueryBinder(context).bindQuery(query, Scope.EMPTY));
  }

  /**
   * Binds {@code definition}, a view or a RETURN body, and reports its columns to {@code usage}.
   */
  static void bindDefinition(
      NameResolver resolver, ViewDescriptor definition, @Nullable ViewColumnUsage usage) {
    RoutineDescriptor routine =
        resolver
            .getCatalog()
            .findRoutine(definition.name())
            .filter(found -> definition.equals(found.boundBody()))
            .orElse(null);
    BindContext context =
        new BindContext(
            resolver, routine == null ? List.of() : ReturnBodyBinder.listInputTypes(routine), null);
    context.setColumnUsage(usage);
    if (routine == null) {
      new ViewBinder(context).bindReference(definition);
    } else {
      context.bindRoutineBody(definition, () -> ReturnBodyBinder.bindBody(routine, context));
    }
  }

  /**
   * Fails with 2BP01 if a RETURN body or the text of a view needs the type {@code droppedName},
   * which {@code resolver} lacks.
   */
  static void checkTypesExist(NameResolver resolver, String droppedName) {
    for (ViewDescriptor view : Views.listDefinitions(resolver.getCatalog())) {
      try {
        bindDefinition(resolver, view, null);
      } catch (MuroException e) {
        if (e.getSqlState() == SqlState.UNDEFINED_OBJECT) {
          throw new MuroException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop type %s because %s depends on it".formatted(droppedName, view.name()),
              e);
        }
      }
    }
  }

  /**
   * Keeps the new type {@code newName} from hiding a type of the definitions that the previous
   * release has stored without their types.
   */
  static Catalog recordHiddenTypes(Catalog catalog, NameResolver outer, String newName) {
    String name = Schemas.splitName(catalog, newName).name();
    List<String> namesakes =
        Stream.concat(
                UserType.listTypes(catalog).stream().map(UserType::name),
                catalog.tables().values().stream().map(TableDescriptor::name))
            .filter(other -> Schemas.splitName(catalog, other).name().equals(name))
            .toList();
    if (namesakes.isEmpty()) {
      return catalog;
    }
    NameResolver resolver =
        new NameResolver(catalog, outer.getSystemViews(), outer.getSearchPath());
    return Views.mapDefinitions(
        catalog,
        view -> {
          if (!Collections.disjoint(view.dependencies(), namesakes)) {
            return view;
          }
          SourceRanges ranges = new SourceRanges();
          SqlParser.parseWithRanges(
              view.sql(), new LongNames(catalog, view.truncatesByBytes()), ranges);
          NameResolver own = resolver.enterView(view);
          for (Object node : ranges.getNamedNodes().values()) {
            if (node instanceof TypeName type
                && type.name().equals(name)
                && type.schema() == null) {
              String used =
                  own.findRowType(type)
                      .map(TableDescriptor::name)
                      .orElse(own.resolveTypeName(new QualifiedName(null, name)).name());
              return namesakes.contains(used) ? view.addDependencies(List.of(used)) : view;
            }
          }
          return view;
        });
  }

  private Query parseUserQuery(String sql, boolean truncatesByBytes) {
    return ((Statement.Select)
            SqlParser.parseForCatalog(
                sql, new LongNames(context.getNames().getCatalog(), truncatesByBytes)))
        .query();
  }

  public static Query parseQuery(String sql) {
    return ((Statement.Select) SqlParser.parse(sql).getFirst()).query();
  }
}
