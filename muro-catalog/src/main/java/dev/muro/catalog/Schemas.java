package dev.muro.catalog;

import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Acl;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.types.CurrentRole;
import dev.muro.types.NameString;
import dev.muro.types.SearchPath;
import dev.muro.types.StoredNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The schemas of a catalog, whose objects have {@link StoredNames}. */
public final class Schemas {
  private Schemas() {}

  /** Returns whether {@code name} is a schema that can have users' objects. */
  public static boolean isUserSchema(Catalog catalog, String name) {
    return name.equals(SearchPath.USER_SCHEMA)
        || SearchPath.isTemporarySchema(name)
        || catalog.objects().contains(new SchemaObject.Schema(name));
  }

  /** Returns the created schemas, which exclude {@code public} and the temporary ones. */
  public static List<String> listCreatedNames(Catalog catalog) {
    return catalog.listObjects(SchemaObject.Schema.class).stream()
        .map(SchemaObject.Schema::name)
        .toList();
  }

  /** Returns the temporary schemas that have objects. */
  public static List<String> listTemporaryNames(Catalog catalog) {
    return streamMembers(catalog)
        .map(member -> getSchema(catalog, member.name()))
        .filter(SearchPath::isTemporarySchema)
        .distinct()
        .toList();
  }

  public static NameString splitName(Catalog catalog, String storedName) {
    return StoredNames.split(storedName, prefix -> isUserSchema(catalog, prefix));
  }

  /** Returns the schema of {@code storedName}, which may also be the signature of a routine. */
  public static String getSchema(Catalog catalog, String storedName) {
    // A signature quotes a name with a dot.
    boolean isQuoted = storedName.startsWith("\"") && storedName.endsWith(")");
    return Objects.requireNonNull(
        splitName(catalog, isQuoted ? storedName.substring(1).replace("\"\"", "\"") : storedName)
            .schema());
  }

  /** Returns the temporary schema of {@code definition}, or of an object that it names; or null. */
  public static @Nullable String findTemporarySchema(Catalog catalog, ViewDescriptor definition) {
    return Stream.concat(Stream.of(definition.name()), definition.dependencies().stream())
        .filter(name -> isTemporary(catalog, name))
        .map(name -> getSchema(catalog, name))
        .findFirst()
        .orElse(null);
  }

  public static boolean isTemporary(Catalog catalog, String storedName) {
    return SearchPath.isTemporarySchema(getSchema(catalog, storedName));
  }

  /**
   * Returns the stored name of {@code name} in {@code schema}, or null if no object can have it.
   */
  public static @Nullable String findStoredName(Catalog catalog, String schema, String name) {
    String storedName = StoredNames.join(schema, name);
    return getSchema(catalog, storedName).equals(schema) ? storedName : null;
  }

  /** As {@link #findStoredName} in the existing {@code schema}, but fails with 0A000. */
  public static String toStoredName(Catalog catalog, String schema, String name) {
    String storedName = findStoredName(catalog, schema, name);
    if (storedName == null) {
      throw createAmbiguityError(name);
    }
    return storedName;
  }

  /** Returns the stored name of {@code name} in the schema of the object {@code storedName}. */
  public static String toSiblingName(Catalog catalog, String storedName, String name) {
    return toStoredName(catalog, getSchema(catalog, storedName), name);
  }

  /**
   * Returns the stored name of a constraint of {@code table}. Only that of a key has the schema.
   */
  public static String toConstraintName(Catalog catalog, TableDescriptor table, String name) {
    String indexName = StoredNames.join(getSchema(catalog, table.name()), name);
    return table.indexes().stream()
            .anyMatch(index -> index.constraint() && index.name().equals(indexName))
        ? indexName
        : name;
  }

  /** Returns the tables, views, sequences, routines and types of {@code schema}. */
  public static List<SecuredObject> listMembers(Catalog catalog, String schema) {
    return streamMembers(catalog)
        .filter(member -> getSchema(catalog, member.name()).equals(schema))
        .toList();
  }

  /** Adds the schema {@code name} with {@code acl}. */
  public static Catalog createSchema(Catalog catalog, String name, Acl acl) {
    if (name.startsWith("pg_")) {
      throw new MuroException(
          SqlState.RESERVED_NAME,
          "unacceptable schema name \"" + name + "\": the prefix pg_ is reserved");
    }
    if (isUserSchema(catalog, name) || SearchPath.isBuiltInSchema(name)) {
      throw new MuroException(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists");
    }
    if (name.contains(".")) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the dot in the name of schema \"" + name + "\" is not supported");
    }
    Stream<String> indexNames =
        catalog.tables().values().stream()
            .flatMap(table -> table.listStoredIndexes().stream())
            .map(IndexDescriptor::name);
    Stream.concat(streamMembers(catalog).map(SecuredObject::name), indexNames)
        .filter(other -> other.startsWith(name + "."))
        .findFirst()
        .ifPresent(
            other -> {
              throw createAmbiguityError(other);
            });
    Catalog result =
        SchemaObjects.replaceObjects(catalog, _ -> false, List.of(new SchemaObject.Schema(name)));
    return AccessControl.of(result).putAcl(SecuredObject.ofSchema(name), acl).storeIn(result);
  }

  /**
   * Returns the keys behind the relations of {@code before} that a new one in {@code after} can
   * hide.
   */
  public static List<Span> listHiddenSpans(Catalog before, Catalog after) {
    if (listCreatedNames(after).isEmpty()) {
      return List.of();
    }
    Set<SecuredObject> created = SecuredObject.collectObjects(after);
    created.removeAll(SecuredObject.collectObjects(before));
    created.removeIf(object -> isTemporary(after, object.name()));
    List<Span> spans = new ArrayList<>();
    for (SecuredObject object : created) {
      for (String name : listNamesakes(before, splitName(after, object.name()).name())) {
        before.findTable(name).ifPresent(table -> spans.addAll(table.listSpans()));
        Optional.ofNullable(before.views().get(name))
            .ifPresent(view -> spans.addAll(Views.listSpans(before, view)));
      }
    }
    return spans;
  }

  /**
   * Returns the stored names that {@code name} would have in {@code public} and each created
   * schema.
   */
  public static List<String> listNamesakes(Catalog catalog, String name) {
    return Stream.concat(
            Stream.of(name),
            listCreatedNames(catalog).stream().map(schema -> StoredNames.join(schema, name)))
        .toList();
  }

  /** Returns the names for which {@code catalog} has a relation, a routine or a type. */
  public static Set<String> collectStoredNames(Catalog catalog) {
    Set<String> names = new HashSet<>();
    streamMembers(catalog).forEach(member -> names.add(member.name()));
    catalog.listObjects(RoutineDescriptor.class).forEach(routine -> names.add(routine.name()));
    for (TableDescriptor table : catalog.tables().values()) {
      table
          .listStoredIndexes()
          .forEach(index -> names.addAll(GeneratedNames.listIdentifiers(index.name())));
      if (table.shadow() != null) {
        names.add(table.shadow().table().name());
      }
    }
    return names;
  }

  private static Stream<SecuredObject> streamMembers(Catalog catalog) {
    return SecuredObject.collectObjects(catalog).stream()
        .filter(
            object ->
                object.kind() != SecuredObject.Kind.SCHEMA
                    && object.kind() != SecuredObject.Kind.DATABASE
                    && object.kind() != SecuredObject.Kind.PUBLICATION);
  }

  private static MuroException createAmbiguityError(String name) {
    return new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "the name \""
            + name
            + "\" in public, which begins with a schema and a dot, is not supported");
  }

  /**
   * Returns whether {@code schema} exists, and the existing role {@code roleId} lacks USAGE on it.
   */
  public static boolean isHidden(Catalog catalog, int roleId, String schema) {
    if (roleId == CurrentRole.BOOTSTRAP_ID
        || SearchPath.isTemporarySchema(schema)
        || !isUserSchema(catalog, schema)) {
      return false;
    }
    AccessControl access = AccessControl.of(catalog);
    return access.roles().containsKey(roleId)
        && !access.hasPrivilege(roleId, SecuredObject.ofSchema(schema), Privilege.USAGE);
  }

  /** Returns {@code path} without the schemas that are hidden from its role. */
  public static SearchPath removeHidden(Catalog catalog, SearchPath path) {
    return path.roleId() == CurrentRole.BOOTSTRAP_ID
        ? path
        : new SearchPath(
            path.schemas().stream()
                .filter(schema -> !isHidden(catalog, path.roleId(), schema))
                .toList(),
            path.temporarySchema());
  }
}
