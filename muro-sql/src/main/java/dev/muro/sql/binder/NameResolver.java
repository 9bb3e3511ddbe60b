package dev.muro.sql.binder;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.EnumDescriptor;
import dev.muro.catalog.EnumTypes;
import dev.muro.catalog.InstalledExtension;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.Requirement;
import dev.muro.catalog.access.Requirements;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.catalog.dependency.Dependencies;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.catalog.postgres.BaseTable;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.binder.ddl.ObjectBinder;
import dev.muro.sql.plan.SystemView;
import dev.muro.types.EnumType;
import dev.muro.types.NameString;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.function.Extension;
import dev.muro.types.function.SystemRelations;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of one statement by its search path, and records each lookup among the users'
 * objects as a {@link Dependency}. Those objects are in the schema {@code public}. Not thread-safe.
 */
public final class NameResolver {

  private final Catalog catalog;
  private final List<SystemView> systemViews;
  private final SearchPath searchPath;
  private final Set<Dependency> dependencies;
  private final Set<Requirement> requirements;

  /** The view whose text has the names. It sees only the objects that it was created with. */
  private final @Nullable ViewDescriptor view;

  public NameResolver(Catalog catalog, List<SystemView> systemViews, SearchPath searchPath) {
    this(catalog, systemViews, searchPath, new LinkedHashSet<>(), new LinkedHashSet<>(), null);
  }

  private NameResolver(
      Catalog catalog,
      List<SystemView> systemViews,
      SearchPath searchPath,
      Set<Dependency> dependencies,
      Set<Requirement> requirements,
      @Nullable ViewDescriptor view) {
    this.catalog = catalog;
    this.systemViews = systemViews;
    this.searchPath = searchPath;
    this.dependencies = dependencies;
    this.requirements = requirements;
    this.view = view;
  }

  /** Returns a resolver that finds no user's object. */
  public static NameResolver ofBuiltIns() {
    return new NameResolver(Catalog.EMPTY, List.of(), SearchPath.DEFAULT);
  }

  /**
   * Returns the resolver for the text of {@code referenced}, which adds to the same dependencies.
   */
  NameResolver enterView(ViewDescriptor referenced) {
    String path = referenced.searchPath();
    return new NameResolver(
        catalog,
        systemViews,
        path == null ? SearchPath.DEFAULT : SearchPath.parse(path),
        dependencies,
        requirements,
        referenced);
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public List<SystemView> getSystemViews() {
    return systemViews;
  }

  public SearchPath getSearchPath() {
    return searchPath;
  }

  /** Returns the path of relations and types, which differs for a view that has stored none. */
  public SearchPath getRelationPath() {
    return view != null && view.searchPath() == null ? SearchPath.USER_SCHEMA_FIRST : searchPath;
  }

  /** Returns the lookups so far. */
  public Dependencies getDependencies() {
    return new Dependencies(dependencies, new Requirements(catalog, requirements));
  }

  /**
   * Records that the statement needs {@code privilege}. In a view's text, its owner needs those on
   * relations.
   */
  public void requirePrivilege(SecuredObject object, Privilege privilege, int columnIndex) {
    if (view == null && object.kind() != SecuredObject.Kind.SYSTEM) {
      requirements.add(
          new Requirement(
              null, SecuredObject.PUBLIC_SCHEMA, Privilege.USAGE, Requirement.ANY_COLUMN));
    }
    String viewName =
        view != null
                && privilege != Privilege.EXECUTE
                && view.equals(catalog.views().get(view.name()))
            ? view.name()
            : null;
    requirements.add(new Requirement(viewName, object, privilege, columnIndex));
  }

  /** As above, for each of {@code columnIndexes}, or for any column if there is none. */
  public void requireTablePrivilege(
      String relationName, Privilege privilege, Collection<Integer> columnIndexes) {
    SecuredObject relation = SecuredObject.ofTable(relationName);
    requirePrivilege(relation, privilege, Requirement.ANY_COLUMN);
    columnIndexes.forEach(index -> requirePrivilege(relation, privilege, index));
  }

  public void addDependency(Dependency dependency) {
    dependencies.add(dependency);
  }

  /**
   * Returns the schema and present name of the relation {@code name}. An absent one is in {@code
   * public} if the path includes that, and otherwise has no schema.
   */
  public QualifiedName resolveRelation(QualifiedName name) {
    String presentName = view == null ? name.name() : view.resolveName(name.name());
    String schema =
        findSchema(
            name.schema(),
            new Dependency(Dependency.Kind.RELATION, presentName),
            () ->
                view == null ? catalog.containsName(presentName) : view.namesRelation(name.name()),
            candidate -> SystemRelations.containsName(candidate, name.name()));
    return new QualifiedName(
        schema, SearchPath.USER_SCHEMA.equals(schema) ? presentName : name.name());
  }

  /** As {@link #resolveRelation(QualifiedName)}, for a name inside a string. */
  public QualifiedName resolveRelation(NameString name) {
    return resolveRelation(
        new QualifiedName(name.schema(), new LongNames(catalog).resolveIdentifier(name.name())));
  }

  /**
   * Returns the system view for {@code resolved}, a result of {@link #resolveRelation}, or null.
   */
  public @Nullable SystemView findSystemView(QualifiedName resolved) {
    return systemViews.stream()
        .filter(
            candidate ->
                candidate.schema().equals(resolved.schema())
                    && candidate.name().equals(resolved.name()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the user's view for {@code resolved}, a result of {@link #resolveRelation}, or null.
   */
  public @Nullable ViewDescriptor findView(QualifiedName resolved) {
    return isUserObject(resolved) ? catalog.views().get(resolved.name()) : null;
  }

  /** Returns the table {@code name}, or fails with 42P01, 42809 or 0A000. */
  public TableDescriptor resolveTable(QualifiedName name) {
    QualifiedName resolved = resolveRelation(name);
    if (findView(resolved) != null) {
      throw SqlErrors.createUnsupported("use of view " + name + " as a table");
    }
    if (findSystemView(resolved) != null) {
      throw new MuroException(SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a table");
    }
    if (isSystemRelation(resolved)) {
      throw SqlErrors.createUnsupported("system catalog " + resolved);
    }
    TableDescriptor table =
        catalog
            .findTable(resolved.name())
            .filter(_ -> isUserObject(resolved))
            .orElseThrow(() -> createUndefinedRelationError(name));
    RowRewrite.checkNotLost(catalog, table);
    return table;
  }

  /** As {@link #resolveTable}, with 3F000 for a missing schema, as outside queries and DML. */
  public TableDescriptor resolveUtilityTarget(QualifiedName name) {
    SearchPath.checkSchemaExists(name.schema());
    return resolveTable(name);
  }

  /** Returns the sequence that {@code text} names, or fails with 42P01, 42809 or 42602. */
  public SequenceDescriptor resolveSequence(String text) {
    QualifiedName resolved = resolveRelation(NameString.parse(text));
    SearchPath.checkSchemaExists(resolved.schema());
    if (isUserObject(resolved)) {
      return catalog.getSequence(resolved.name());
    }
    throw isSystemRelation(resolved)
        ? new MuroException(SqlState.WRONG_OBJECT_TYPE, "\"" + resolved + "\" is not a sequence")
        : createUndefinedRelationError(resolved);
  }

  /** As {@link #resolveRelation(QualifiedName)}, for an enum or a built-in type. */
  public QualifiedName resolveTypeName(QualifiedName name) {
    return new QualifiedName(
        findTypeSchema(
            name, Dependency.Kind.TYPE, () -> EnumTypes.findEnum(catalog, name.name()).isPresent()),
        name.name());
  }

  /** Returns the enum or built-in type {@code type}, or fails with 42704 or 0A000. */
  public SqlType resolveType(TypeName type) {
    if (type.isArray()) {
      return resolveType(type.getElementType()).getArrayType();
    }
    QualifiedName name = new QualifiedName(type.schema(), type.name());
    SearchPath.checkSchemaExists(name.schema());
    QualifiedName resolved = resolveTypeName(name);
    if (SearchPath.SYSTEM_SCHEMA.equals(resolved.schema())) {
      return SqlType.resolveName(type.name(), type.modifiers());
    }
    if (SearchPath.INFORMATION_SCHEMA.equals(resolved.schema())
        || (EnumTypes.findEnum(catalog, type.name()).isEmpty() && isRowType(name))) {
      throw SqlErrors.createUnsupported("type " + resolved);
    }
    return EnumTypes.findEnum(catalog, type.name())
        .filter(_ -> isUserObject(resolved))
        .orElseThrow(
            () -> ObjectBinder.createUndefinedError(Statement.ObjectKind.TYPE, name.toString()))
        .toSqlType();
  }

  private boolean isRowType(QualifiedName name) {
    QualifiedName relation = resolveRelation(name);
    return isSystemRelation(relation)
        || findView(relation) != null
        || (isUserObject(relation) && catalog.findTable(relation.name()).isPresent());
  }

  /** Returns the table whose row type {@code type} denotes, if any. */
  public Optional<TableDescriptor> findRowType(TypeName type) {
    Optional<TableDescriptor> table = catalog.findTable(type.name());
    String schema =
        findTypeSchema(
            new QualifiedName(type.schema(), type.name()),
            Dependency.Kind.RELATION,
            table::isPresent);
    return table.filter(_ -> SearchPath.USER_SCHEMA.equals(schema));
  }

  /** Returns {@code type} with the labels that its enum type, if it has one, has in the catalog. */
  SqlType refreshLabels(SqlType type) {
    EnumType enumType = type.enumType();
    if (enumType == null) {
      return type;
    }
    for (EnumDescriptor candidate : catalog.listObjects(EnumDescriptor.class)) {
      if (candidate.toEnumType().isUsedBy(type)) {
        addDependency(new Dependency(Dependency.Kind.TYPE, candidate.name()));
        return type.refreshLabels(candidate.toEnumType());
      }
    }
    addDependency(Dependency.of(BaseTable.TYPES));
    throw ObjectBinder.createUndefinedError(Statement.ObjectKind.TYPE, type.toString());
  }

  /** Returns the user's overloads that {@code name} can denote. */
  public List<RoutineDescriptor> listRoutines(QualifiedName name) {
    if (name.schema() == null ? !searchPath.includesUserSchema() : !isUserObject(name)) {
      return List.of();
    }
    addDependency(new Dependency(Dependency.Kind.ROUTINE, name.name()));
    return catalog.listRoutines(name.name()).stream()
        .filter(routine -> view == null || view.dependencies().contains(routine.getSignature()))
        .toList();
  }

  /** Returns the installed extension that has the function {@code name}. */
  public Optional<Extension> findExtensionOfFunction(QualifiedName name) {
    if (name.schema() == null
        ? !searchPath.schemas().contains(SearchPath.USER_SCHEMA)
        : !SearchPath.USER_SCHEMA.equals(name.schema())) {
      return Optional.empty();
    }
    addDependency(new Dependency(Dependency.Kind.ROUTINE, name.name()));
    return InstalledExtension.findByFunction(catalog, name.name());
  }

  /** Returns whether a built-in function hides a user's routine that fits a call equally well. */
  public boolean prefersBuiltInFunctions() {
    return SearchPath.SYSTEM_SCHEMA.equals(
        searchPath.findSchema(SearchPath.USER_SCHEMA_FIRST.schemas()::contains));
  }

  public static boolean isUserObject(QualifiedName resolved) {
    return SearchPath.USER_SCHEMA.equals(resolved.schema());
  }

  public static boolean isSystemRelation(QualifiedName resolved) {
    return resolved.schema() != null
        && SystemRelations.containsName(resolved.schema(), resolved.name());
  }

  public static MuroException createUndefinedRelationError(QualifiedName name) {
    return new MuroException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  private @Nullable String findTypeSchema(
      QualifiedName name, Dependency.Kind kind, BooleanSupplier isUserName) {
    return findSchema(
        name.schema(),
        new Dependency(kind, name.name()),
        isUserName,
        schema -> schema.equals(SearchPath.SYSTEM_SCHEMA) && SqlType.isSystemName(name.name()));
  }

  /**
   * Returns {@code qualifier}, or else the first schema of the path that has a name. Records {@code
   * dependency} if the outcome depends on the users' objects.
   */
  private @Nullable String findSchema(
      @Nullable String qualifier,
      Dependency dependency,
      BooleanSupplier isUserName,
      Predicate<String> isSystemName) {
    if (qualifier != null) {
      if (qualifier.equals(SearchPath.USER_SCHEMA)) {
        addDependency(dependency);
      }
      return qualifier;
    }
    SearchPath path = getRelationPath();
    String schema =
        path.findSchema(
            candidate -> {
              if (!candidate.equals(SearchPath.USER_SCHEMA)) {
                return isSystemName.test(candidate);
              }
              addDependency(dependency);
              return isUserName.getAsBoolean();
            });
    return schema == null && path.includesUserSchema() ? SearchPath.USER_SCHEMA : schema;
  }
}
