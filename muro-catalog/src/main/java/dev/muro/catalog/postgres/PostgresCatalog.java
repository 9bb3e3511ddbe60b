package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.EnumDescriptor;
import dev.muro.catalog.LongNames;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.types.CatalogAccess;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Identifiers;
import dev.muro.types.NamedOid;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.format.TextFormat;
import dev.muro.types.function.GatewayFunctions;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system catalog of one execution of a statement. Its rows are computed at their first use. */
public final class PostgresCatalog implements CatalogAccess {
  private static final Map<String, Long> SCHEMA_OIDS =
      Map.of(
          "pg_catalog",
          11L,
          "public",
          CatalogRows.PUBLIC_SCHEMA_OID,
          "information_schema",
          13_000L);

  /** Clients recognize an array type by this input function. */
  private static final long ARRAY_IN_OID = 750;

  private static final Pattern ARRAY_SUFFIX = Pattern.compile("(?i)(\\[[0-9 ]*+]|\\sarray)\\s*+$");

  private final Catalog catalog;
  private final Map<String, String> settings;
  private final Function<ViewDescriptor, String> viewFormatter;
  private final Map<TypeKind, Map<String, NamedOid>> objects = new EnumMap<>(TypeKind.class);
  private @Nullable CatalogRows rows;

  public PostgresCatalog(
      Catalog catalog,
      Map<String, String> settings,
      Function<ViewDescriptor, String> viewFormatter) {
    this.viewFormatter = viewFormatter;
    this.catalog = catalog;
    this.settings = settings;
  }

  /** Returns whether {@code first} and {@code second} have equal rows in {@code tables}. */
  public static boolean hasEqualRows(Catalog first, Catalog second, Set<BaseTable> tables) {
    CatalogRows firstRows = new CatalogRows(first, Map.of(), ViewDescriptor::sql);
    CatalogRows secondRows = new CatalogRows(second, Map.of(), ViewDescriptor::sql);
    return tables.stream()
        .allMatch(table -> firstRows.getRows(table).equals(secondRows.getRows(table)));
  }

  @Override
  public SqlArray readRows(String tableName) {
    return SqlArray.of(getRows().getRows(BaseTable.valueOf(tableName)));
  }

  @Override
  public @Nullable NamedOid findObject(TypeKind kind, String text) {
    boolean isNumber = text.matches("-|[0-9]+");
    String elementName =
        kind == TypeKind.REGTYPE ? ARRAY_SUFFIX.matcher(text).replaceFirst("") : text;
    String key =
        isNumber
            ? text
            : Identifiers.quoteIfNeeded(
                    new LongNames(catalog)
                        .resolveIdentifier(
                            GatewayFunctions.parseRelationName(
                                elementName.replaceFirst("^pg_catalog\\.", ""))))
                + (elementName.equals(text) ? "" : "[]");
    NamedOid object = objects.computeIfAbsent(kind, this::indexObjects).get(key);
    return object == null && (isNumber || kind == TypeKind.REGTYPE)
        ? (NamedOid) TextFormat.parse(text, SqlType.of(kind), EvaluationContext.EMPTY)
        : object;
  }

  @Override
  public String formatType(long typeOid, int typeModifier) {
    return Arrays.stream(TypeKind.values())
        .filter(kind -> kind.getOid() == typeOid)
        .findFirst()
        .map(kind -> SqlType.of(kind).withTypeModifier(typeModifier).toString())
        .or(
            () ->
                Optional.ofNullable(findObject(TypeKind.REGTYPE, Long.toString(typeOid)))
                    .map(NamedOid::name))
        .filter(name -> !name.equals(Long.toString(typeOid)))
        .orElse("???");
  }

  /**
   * Returns the objects of {@code kind} by number and by quoted name. Built-in types need no entry.
   */
  private Map<String, NamedOid> indexObjects(TypeKind kind) {
    Map<String, NamedOid> index = new HashMap<>();
    Consumer<NamedOid> addObject =
        object -> {
          index.put(object.name(), object);
          index.put(Long.toString(object.oid()), object);
        };
    BiConsumer<String, Long> addName =
        (name, oid) -> addObject.accept(new NamedOid(oid, Identifiers.quoteIfNeeded(name)));
    switch (kind) {
      case REGCLASS -> getRows().getRelationOids().forEach(addName);
      case REGNAMESPACE -> SCHEMA_OIDS.forEach(addName);
      case REGPROC -> {
        addName.accept("array_in", ARRAY_IN_OID);
        catalog
            .listObjects(RoutineDescriptor.class)
            .forEach(
                routine ->
                    addName.accept(
                        routine.name(), getRows().getRoutineOid(routine.getSignature())));
      }
      default ->
          catalog.listObjects(EnumDescriptor.class).stream()
              .map(EnumDescriptor::toSqlType)
              .flatMap(type -> Stream.of(type, type.getArrayType()))
              .forEach(type -> addObject.accept(new NamedOid(type.getOid(), type.toString())));
    }
    return index;
  }

  private CatalogRows getRows() {
    if (rows == null) {
      rows = new CatalogRows(catalog, settings, viewFormatter);
    }
    return rows;
  }
}
