package dev.muro.sql.binder;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.EnumDescriptor;
import dev.muro.catalog.InstalledExtension;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.RowTypes;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.UserType;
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
import dev.muro.types.DomainType;
import dev.muro.types.EnumType;
import dev.muro.types.NameString;
import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionAccess;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import dev.muro.types.function.Extension;
import dev.muro.types.function.SystemRelations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names of one statement by its search path, and records each lookup among the users'
 * objects as a {@link Dependency}. A resolved name of such an object has the schema {@code public}
 * and its {@linkplain dev.muro.types.StoredNames stored name}, whichever schema it is in. Not
 * thread-safe.
 */
public final class NameResolver {

  private final Catalog catalog;
  private final List<SystemView> systemViews;
  private SearchPath searchPath;

  /** Null unless the statement is a schema change that is about to run. */
  private @Nullable SessionAccess session;

  private final Set<Dependency> dependencies;
  private final Set<Requirement> requirements;

  /**
   * The stored names of the users' types, and of the tables, that this resolver's text has as
   * types.
   */
  private final Set<String> namedTypes = new LinkedHashSet<>(0);

  /** The view whose text has the names. It sees only the objects that it was created with. */
  private final @Nullable ViewDescriptor view;

  public NameResolver(Catalog catalog, List<SystemView> systemViews, SearchPath searchPath) {
    this(catalog, systemViews, searchPath, new LinkedHashSet<>(), new LinkedHashSet<>(), null);
    dependencies.addAll(Dependency.collectHiddenSchemas(catalog, searchPath));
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
    this.searchPath = Schemas.removeHidden(catalog, searchPath);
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
  public NameResolver enterView(ViewDescriptor referenced) {
    String path = referenced.searchPath();
    return new NameResolver(
        catalog,
        systemViews,
        path == null
            ? SearchPath.DEFAULT
            : new SearchPath(
                SearchPath.parse(path).schemas(), Schemas.findTemporarySchema(catalog, referenced)),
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
    return isInEarlierDefinition() ? SearchPath.USER_SCHEMA_FIRST : searchPath;
  }

  /** Returns whether a release up to 0.4.0 has stored the text. */
  public boolean isInEarlierDefinition() {
    return view != null && view.searchPath() == null;
  }

  void setSession(@Nullable SessionAccess newSession) {
    session = newSession;
  }

  /** Returns whether {@code qualifier} is not null and names no schema. */
  public boolean isMissingSchema(@Nullable String qualifier) {
    boolean isMissing =
        qualifier != null
            && !SearchPath.isBuiltInSchema(qualifier)
            && !Schemas.isUserSchema(catalog, searchPath.resolveAlias(qualifier));
    if (isMissing) {
      addDependency(Dependency.of(BaseTable.SCHEMAS));
    }
    return isMissing;
  }

  /** Fails with 3F000 if {@code qualifier} names no schema. */
  public void checkSchemaExists(@Nullable String qualifier) {
    if (qualifier != null && isMissingSchema(qualifier)) {
      throw SearchPath.createMissingSchemaError(qualifier);
    }
  }

  /** Returns the stored name of the new object {@code name}. */
  public String resolveNewName(QualifiedName name) {
    String schema =
        name.schema() != null
            ? name.schema()
            : searchPath.schemas().stream()
                .filter(
                    candidate ->
                        candidate.equals(SearchPath.TEMPORARY_SCHEMA)
                            || !isMissingSchema(candidate))
                .findFirst()
                .orElseThrow(
                    () ->
                        new MuroException(
                            SqlState.INVALID_SCHEMA_NAME,
                            "no schema has been selected to create in"));
    if (schema.equals(SearchPath.SYSTEM_SCHEMA)) {
      throw new MuroException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to create \"pg_catalog." + name.name() + "\"");
    }
    if (SearchPath.isBuiltInSchema(schema) || isOtherSessionsSchema(schema)) {
      throw SqlErrors.createUnsupported("a schema change in the schema " + schema);
    }
    if (schema.equals(SearchPath.TEMPORARY_SCHEMA) && searchPath.temporarySchema() == null) {
      if (session != null) {
        session.createTemporarySchema();
      }
      // Without a session, the result only describes the statement.
      searchPath =
          new SearchPath(
              searchPath.schemas(),
              session == null ? schema + "_0" : session.getSearchPath().temporarySchema());
    }
    checkSchemaExists(schema);
    return Schemas.toStoredName(catalog, searchPath.resolveAlias(schema), name.name());
  }

  private boolean isOtherSessionsSchema(String schema) {
    return SearchPath.isTemporarySchema(schema) && !schema.equals(searchPath.temporarySchema());
  }

  /** Returns {@code storedName} without its schema. */
  public String removeSchema(String storedName) {
    return Schemas.splitName(catalog, storedName).name();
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
    if (object.kind() != SecuredObject.Kind.SYSTEM) {
      requireSchemaUsage(object.name());
    }
    requireOnlyPrivilege(object, privilege, columnIndex);
  }

  /**
   * As {@link #requirePrivilege}, without USAGE on the schema, for an object that the statement
   * does not name.
   */
  public void requireOnlyPrivilege(SecuredObject object, Privilege privilege, int columnIndex) {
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

  /**
   * Records that the statement needs USAGE on the schema of {@code storedName}. A view's text does
   * not.
   */
  public void requireSchemaUsage(String storedName) {
    if (view == null && !Schemas.isTemporary(catalog, storedName)) {
      requirements.add(
          new Requirement(
              null,
              SecuredObject.ofSchema(Schemas.getSchema(catalog, storedName)),
              Privilege.USAGE,
              Requirement.ANY_COLUMN));
    }
  }

  /**
   * Records that the text depends on {@code type}. Returns false for a view that lacks the record.
   */
  public boolean requireType(SqlType type) {
    namedTypes.add(type.getUserTypeName());
    return view == null || view.dependencies().contains(type.getUserTypeName());
  }

  public Set<String> getNamedTypes() {
    return namedTypes;
  }

  public void addDependency(Dependency dependency) {
    dependencies.add(dependency);
  }

  /**
   * Returns the schema and present name of the relation {@code name}. An absent one is in the
   * path's first user schema, and without one has no schema.
   */
  public QualifiedName resolveRelation(QualifiedName name) {
    QualifiedName resolved =
        resolveName(
            name,
            Dependency.Kind.RELATION,
            storedName ->
                view == null ? catalog.containsName(storedName) : view.namesRelation(storedName),
            schema -> SystemRelations.containsName(schema, name.name()));
    return isUserObject(resolved)
        ? new QualifiedName(resolved.schema(), toPresentName(resolved.name()))
        : resolved;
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
    checkSchemaExists(name.schema());
    return resolveTable(name);
  }

  /** Returns the sequence that {@code text} names, or fails with 42P01, 42809 or 42602. */
  public SequenceDescriptor resolveSequence(String text) {
    QualifiedName resolved = resolveRelation(NameString.parse(text));
    checkSchemaExists(resolved.schema());
    if (isUserObject(resolved)) {
      return catalog.getSequence(resolved.name());
    }
    throw isSystemRelation(resolved)
        ? new MuroException(SqlState.WRONG_OBJECT_TYPE, "\"" + resolved + "\" is not a sequence")
        : createUndefinedRelationError(resolved);
  }

  /** As {@link #resolveRelation(QualifiedName)}, for an enum or a built-in type. */
  public QualifiedName resolveTypeName(QualifiedName name) {
    return resolveTypeName(
        name,
        Dependency.Kind.TYPE,
        storedName -> UserType.findType(catalog, storedName).isPresent());
  }

  private QualifiedName resolveTypeName(
      QualifiedName name, Dependency.Kind kind, Predicate<String> isUserName) {
    Predicate<String> isSystemName =
        schema -> schema.equals(SearchPath.SYSTEM_SCHEMA) && SqlType.isSystemName(name.name());
    if (view != null) {
      // A type that is created later, earlier in the path, does not hide that of a view.
      QualifiedName own = resolveName(name, kind, this::isTypeOfView, isSystemName);
      if (isUserObject(own) && isTypeOfView(own.name())) {
        return new QualifiedName(own.schema(), toPresentName(own.name()));
      }
    }
    return resolveName(name, kind, isUserName, isSystemName);
  }

  private boolean isTypeOfView(String originalName) {
    String name = toPresentName(originalName);
    return view != null
        && view.namesRelation(originalName)
        && (UserType.findType(catalog, name).isPresent() || catalog.findTable(name).isPresent());
  }

  /** Returns the enum or built-in type {@code type}, or fails with 42704 or 0A000. */
  public SqlType resolveType(TypeName type) {
    SqlType resolved = lookUpType(type);
    if (!resolved.getUserTypeName().isEmpty()) {
      namedTypes.add(resolved.getUserTypeName());
    }
    return resolved;
  }

  private SqlType lookUpType(TypeName type) {
    if (type.isArray()) {
      return resolveType(type.getElementType()).getArrayType();
    }
    QualifiedName name = new QualifiedName(type.schema(), type.name());
    checkSchemaExists(name.schema());
    QualifiedName resolved = resolveTypeName(name);
    if (SearchPath.SYSTEM_SCHEMA.equals(resolved.schema()) && findRowType(type).isEmpty()) {
      return SqlType.resolveName(type.name(), type.modifiers());
    }
    Optional<TableDescriptor> table = findRowType(type);
    UserType.findType(catalog, resolved.name())
        .filter(_ -> isUserObject(resolved))
        .map(UserType::name)
        .or(() -> table.map(TableDescriptor::name))
        .ifPresent(this::requireSchemaUsage);
    if (table.isPresent() && UserType.findType(catalog, resolved.name()).isEmpty()) {
      return RowTypes.describeRow(table.get()).toSqlType();
    }
    if (SearchPath.INFORMATION_SCHEMA.equals(resolved.schema())
        || (UserType.findType(catalog, resolved.name()).isEmpty() && isRowType(name))) {
      throw SqlErrors.createUnsupported("type " + resolved);
    }
    return UserType.findType(catalog, resolved.name())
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
    QualifiedName resolved =
        resolveTypeName(
            new QualifiedName(type.schema(), type.name()),
            Dependency.Kind.RELATION,
            storedName -> catalog.findTable(storedName).isPresent());
    return catalog.findTable(resolved.name()).filter(_ -> isUserObject(resolved));
  }

  /** Returns {@code type} with the catalog's definition of its domain, row type or enum type. */
  SqlType refreshType(SqlType type) {
    DomainType domain = type.domain();
    if (domain != null) {
      addDependency(new Dependency(Dependency.Kind.TYPE, domain.name()));
      SqlType current =
          UserType.findType(catalog, domain.name())
              .map(UserType::toSqlType)
              .filter(found -> found.toBaseType().getOid() == domain.baseType().getOid())
              .orElseThrow(
                  () ->
                      ObjectBinder.createUndefinedError(Statement.ObjectKind.TYPE, domain.name()));
      return type.isDomain() ? current : current.getArrayType();
    }
    RowType rowType = type.rowType();
    if (rowType != null) {
      return type.withRowType(refreshRowType(rowType));
    }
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
    // A prepared statement follows a type that was created again, with a new OID.
    addDependency(new Dependency(Dependency.Kind.TYPE, enumType.name()));
    if (UserType.findType(catalog, enumType.name()).orElse(null) instanceof EnumDescriptor found) {
      return type.kind().isArray() ? found.toSqlType().getArrayType() : found.toSqlType();
    }
    addDependency(Dependency.of(BaseTable.TYPES));
    throw ObjectBinder.createUndefinedError(Statement.ObjectKind.TYPE, type.toString());
  }

  private RowType refreshRowType(RowType rowType) {
    if (rowType.isAnonymous()) {
      return rowType;
    }
    addDependency(new Dependency(Dependency.Kind.TYPE, rowType.name()));
    addDependency(new Dependency(Dependency.Kind.RELATION, rowType.name()));
    return catalog
        .findTable(rowType.name())
        .map(RowTypes::describeRow)
        .or(
            () ->
                UserType.findType(catalog, rowType.name()).map(type -> type.toSqlType().rowType()))
        .orElse(rowType);
  }

  /** Returns the user's overloads that {@code name} can denote. */
  public List<RoutineDescriptor> listRoutines(QualifiedName name) {
    List<RoutineDescriptor> overloads = new ArrayList<>();
    Set<String> signatures = new HashSet<>();
    for (String schema :
        name.schema() == null
            ? searchPath.schemas()
            : List.of(searchPath.resolveAlias(name.schema()))) {
      String storedName = findStoredName(schema, name.name(), Dependency.Kind.ROUTINE);
      for (RoutineDescriptor routine :
          storedName == null ? List.<RoutineDescriptor>of() : catalog.listRoutines(storedName)) {
        if ((view == null || view.dependencies().contains(routine.getSignature()))
            && signatures.add(
                RoutineDescriptor.formatSignature(name.name(), routine.parameters()))) {
          overloads.add(routine);
        }
      }
    }
    return overloads;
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
        searchPath.findSchema(
            schema ->
                schema.equals(SearchPath.SYSTEM_SCHEMA)
                    || (Schemas.isUserSchema(catalog, schema)
                        && !SearchPath.isTemporarySchema(schema))));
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

  /** Returns {@code name} in its own schema, or else in the first one of the path that has it. */
  private QualifiedName resolveName(
      QualifiedName name,
      Dependency.Kind kind,
      Predicate<String> isUserName,
      Predicate<String> isSystemName) {
    String absentName = null;
    for (String schema :
        name.schema() == null
            ? getRelationPath().listSearchedSchemas()
            : List.of(searchPath.resolveAlias(name.schema()))) {
      if (isSystemName.test(schema)) {
        return new QualifiedName(schema, name.name());
      }
      String storedName = findStoredName(schema, name.name(), kind);
      if (storedName != null && isUserName.test(storedName)) {
        return new QualifiedName(SearchPath.USER_SCHEMA, storedName);
      }
      if (absentName == null && (name.schema() != null || !SearchPath.isTemporarySchema(schema))) {
        absentName = storedName;
      }
    }
    return absentName != null
        ? new QualifiedName(SearchPath.USER_SCHEMA, absentName)
        : new QualifiedName(isUserObject(name) ? null : name.schema(), name.name());
  }

  /**
   * Records the lookup of {@code name} in {@code schema}. Returns null if it can find no user's
   * object.
   */
  private @Nullable String findStoredName(String schema, String name, Dependency.Kind kind) {
    if (SearchPath.isBuiltInSchema(schema) || isOtherSessionsSchema(schema)) {
      return null;
    }
    String joinedName = StoredNames.join(schema, name);
    addDependency(
        new Dependency(
            kind, kind == Dependency.Kind.RELATION ? toPresentName(joinedName) : joinedName));
    return Schemas.findStoredName(catalog, schema, name);
  }

  private String toPresentName(String storedName) {
    return view == null ? storedName : view.resolveName(storedName);
  }
}
