package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CompositeDescriptor;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Authorizer;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.CatalogAccess;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.NameString;
import dev.muro.types.NamedOid;
import dev.muro.types.SearchPath;
import dev.muro.types.SessionValues;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.format.TextFormat;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system catalog of one execution of a statement. Its rows are computed at their first use. */
public final class PostgresCatalog implements CatalogAccess {

  /** Clients recognize an array type by this input function. */
  private static final long ARRAY_IN_OID = 750;

  private static final Pattern ARRAY_SUFFIX = Pattern.compile("(?i)(\\[[0-9 ]*+]|\\sarray)\\s*+$");

  private final Catalog catalog;
  private final Map<String, String> settings;
  private final @Nullable ViewFormatter viewFormatter;
  private final Map<TypeKind, ObjectIndex> objects = new EnumMap<>(TypeKind.class);
  private @Nullable SharedCatalogRows sharedRows;

  /** Prints the query of a view. Its result depends only on the catalog and {@link #getPath}. */
  public interface ViewFormatter {
    SearchPath getPath();

    String formatQuery(ViewDescriptor view);

    BuiltInRows getBuiltInRows();
  }

  /** Without a {@code viewFormatter}, views have their stored text. */
  public PostgresCatalog(
      Catalog catalog, Map<String, String> settings, @Nullable ViewFormatter viewFormatter) {
    this.viewFormatter = viewFormatter;
    this.catalog = catalog;
    this.settings = settings;
  }

  /** Returns {@code evaluation} with {@code catalog}, for the lookups of checks and defaults. */
  public static EvaluationContext attachCatalog(EvaluationContext evaluation, Catalog catalog) {
    return evaluation.attach(new PostgresCatalog(catalog, Map.of(), null));
  }

  /** Returns the OIDs of the tables, views, indexes and sequences of {@code catalog} by name. */
  public static Map<String, Long> mapRelationOids(Catalog catalog) {
    return new PostgresCatalog(catalog, Map.of(), null).getRows().getRelationOids();
  }

  /** Returns whether {@code first} and {@code second} have equal rows in {@code table}. */
  public static boolean hasEqualRows(Catalog first, Catalog second, BaseTable table) {
    return new CatalogRows(first, Map.of(), SearchPath.DEFAULT, ViewDescriptor::sql)
        .getRows(table)
        .equals(
            new CatalogRows(second, Map.of(), SearchPath.DEFAULT, ViewDescriptor::sql)
                .getRows(table));
  }

  @Override
  public SqlArray readRows(String tableName) {
    BaseTable table = BaseTable.valueOf(tableName);
    return SqlArray.of(
        table == BaseTable.SETTINGS
            ? new TreeMap<>(settings)
                .entrySet().stream()
                    .map(entry -> SqlArray.of(List.of(entry.getKey(), entry.getValue())))
                    .toList()
            : streamRows(table).toList());
  }

  private Stream<SqlArray> streamRows(BaseTable table) {
    return Stream.concat(
        viewFormatter == null
            ? Stream.empty()
            : viewFormatter.getBuiltInRows().getRows(table).stream(),
        getRows().getRows(table).stream());
  }

  @Override
  public @Nullable NamedOid findObject(
      TypeKind kind, String text, SearchPath listedInputPath, SearchPath listedOutputPath) {
    SearchPath inputPath = removeHiddenSchemas(listedInputPath);
    SearchPath outputPath = removeHiddenSchemas(listedOutputPath);
    ObjectIndex index = objects.computeIfAbsent(kind, this::indexObjects);
    if (text.matches("-|[0-9]+")) {
      NamedOid number = parseWithoutCatalog(kind, text);
      return Objects.requireNonNullElse(index.findObject(number.oid(), outputPath), number);
    }
    String elementText =
        kind == TypeKind.REGTYPE ? ARRAY_SUFFIX.matcher(text).replaceFirst("") : text;
    NameString name = NameString.tryParse(elementText);
    Long oid =
        name == null
            ? null
            : index.findOid(resolveLongName(name), !elementText.equals(text), inputPath);
    if (oid != null) {
      return index.findObject(oid, outputPath);
    }
    return kind == TypeKind.REGTYPE ? parseWithoutCatalog(kind, text) : null;
  }

  @Override
  public void checkSingleRoutine(String text, SearchPath path) {
    NameString name = NameString.tryParse(text);
    if (name != null
        && objects
            .computeIfAbsent(TypeKind.REGPROC, this::indexObjects)
            .isOverloaded(resolveLongName(name), removeHiddenSchemas(path))) {
      throw new MuroException(
          SqlState.AMBIGUOUS_FUNCTION, "more than one function named \"" + text + "\"");
    }
  }

  private NameString resolveLongName(NameString name) {
    return new NameString(name.schema(), new LongNames(catalog).resolveIdentifier(name.name()));
  }

  @Override
  public @Nullable Boolean hasPrivilege(
      String functionName, List<Object> arguments, EvaluationContext context) {
    SearchPath path = SearchPath.of(context);
    // A view can select rows by the answer, so a REVOKE must hold in an open snapshot too.
    Authorizer authorizer = context.findAttachment(Authorizer.class);
    Catalog newest =
        (authorizer == null || isBootstrapUser(arguments.getFirst()))
            ? catalog
            : authorizer.awaitPrivilegeCatalog();
    return new PrivilegeInquiry(
            catalog,
            newest,
            settings,
            getRows(),
            this::streamRows,
            removeHiddenSchemas(path),
            (kind, text) -> findObject(kind, text, path, path))
        .evaluateCall(functionName, arguments);
  }

  /**
   * Returns whether the OID or name {@code role} denotes the only role whose rights cannot change.
   * It does not matter who asks: a SECURITY DEFINER routine asks about its caller.
   */
  private boolean isBootstrapUser(Object role) {
    return role instanceof String name
        ? AccessControl.of(catalog)
            .findRole(name, settings)
            .filter(found -> found.id() == CurrentRole.BOOTSTRAP_ID)
            .isPresent()
        : role.equals((long) CurrentRole.BOOTSTRAP_ID);
  }

  /** Parses a number, or the name of a built-in type. */
  private static NamedOid parseWithoutCatalog(TypeKind kind, String text) {
    return (NamedOid) TextFormat.parse(text, SqlType.of(kind), EvaluationContext.EMPTY);
  }

  @Override
  public @Nullable String findUserRelation(String schema, String name) {
    String storedName =
        Schemas.findStoredName(catalog, schema, new LongNames(catalog).resolveIdentifier(name));
    return storedName != null && catalog.containsName(storedName) ? storedName : null;
  }

  @Override
  public SearchPath removeHiddenSchemas(SearchPath path) {
    return Schemas.removeHidden(catalog, path);
  }

  @Override
  public boolean containsSchema(String name) {
    return Schemas.isUserSchema(catalog, name);
  }

  public static @Nullable Long findSystemRelationOid(String name) {
    return CatalogRows.SYSTEM_RELATION_OIDS.get(name);
  }

  @Override
  public String formatType(long typeOid, int typeModifier, SearchPath path) {
    return Arrays.stream(TypeKind.values())
        .filter(kind -> kind.getOid() == typeOid)
        .findFirst()
        .map(kind -> SqlType.of(kind).withTypeModifier(typeModifier).toString())
        .or(
            () ->
                Optional.ofNullable(
                        findObject(TypeKind.REGTYPE, Long.toString(typeOid), path, path))
                    .map(NamedOid::name))
        .filter(name -> !name.equals(Long.toString(typeOid)))
        .orElse("???");
  }

  /** Returns the objects of {@code kind}. Built-in types need no entry. */
  private ObjectIndex indexObjects(TypeKind kind) {
    ObjectIndex index = new ObjectIndex(kind);
    BiConsumer<String, Long> addSystemName =
        (name, oid) -> index.addObject(SearchPath.SYSTEM_SCHEMA, name, false, oid);
    BiConsumer<String, Long> addUserName =
        (name, oid) ->
            index.addObject(
                Schemas.getSchema(catalog, name),
                Schemas.splitName(catalog, name).name(),
                false,
                oid);
    if (viewFormatter != null && kind != TypeKind.REGNAMESPACE) {
      BuiltInRows.addObjects(
          getBaseTable(kind), viewFormatter.getBuiltInRows().getRows(getBaseTable(kind)), index);
    }
    switch (kind) {
      case REGCLASS -> {
        CatalogRows.SYSTEM_RELATION_OIDS.forEach(addSystemName);
        getRows().getRelationOids().forEach(addUserName);
        catalog
            .listObjects(CompositeDescriptor.class)
            .forEach(
                type ->
                    addUserName.accept(type.name(), (long) getRows().getTypeOid(type.toSqlType())));
      }
      case REGNAMESPACE -> getRows().getSchemaOids().forEach(addSystemName);
      case REGPROC -> {
        addSystemName.accept("array_in", ARRAY_IN_OID);
        BuiltInRows.addObjects(BaseTable.ROUTINES, getRows().getRows(BaseTable.ROUTINES), index);
      }
      default -> {
        TypeOids oids = new TypeOids(catalog);
        for (SqlType type : TypeRows.listNamedTypes(catalog)) {
          String name = type.getUserTypeName();
          addUserName.accept(name, (long) oids.getOid(type));
          if (!type.kind().isArray()) {
            index.addObject(
                Schemas.getSchema(catalog, name),
                Schemas.splitName(catalog, name).name(),
                true,
                oids.getOid(type.getArrayType()));
          }
        }
      }
    }
    return index;
  }

  private static BaseTable getBaseTable(TypeKind kind) {
    return switch (kind) {
      case REGCLASS -> BaseTable.RELATIONS;
      case REGPROC -> BaseTable.ROUTINES;
      default -> BaseTable.TYPES;
    };
  }

  private CatalogRows getRows() {
    if (sharedRows == null) {
      sharedRows =
          SharedCatalogRows.getInstance(
              catalog,
              Arrays.asList(
                  settings.get(SessionValues.BOOTSTRAP_USER),
                  parsePath(),
                  viewFormatter == null ? null : viewFormatter.getPath()));
    }
    return sharedRows.getRows(
        () ->
            new CatalogRows(
                catalog,
                settings,
                parsePath(),
                viewFormatter == null ? ViewDescriptor::sql : viewFormatter::formatQuery));
  }

  private SearchPath parsePath() {
    return removeHiddenSchemas(
        SearchPath.parse(
            settings.getOrDefault(SearchPath.SETTING_NAME, SearchPath.USER_SCHEMA), settings));
  }
}
