package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.EnumDescriptor;
import dev.muro.catalog.ObjectComment;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TriggerDescriptor;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Acl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.SearchPath;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Limits what temporary objects, which every role may create by default, cost the other roles. */
public final class TemporaryObjects {
  private static final long MAX_ROLE_BYTES = 8 << 20;

  /** Half of the largest catalog. */
  private static final long MAX_TOTAL_BYTES = 16 << 20;

  private static final long GRANT_BYTES = 16;
  static final String PERMANENT = "";

  private TemporaryObjects() {}

  /** Fails with 54000 if the change enlarges the temporary objects of a role beyond a limit. */
  public static void checkSize(Catalog before, Catalog after) {
    Map<Integer, Long> sizes = measureSizes(after);
    long totalBytes = sizes.values().stream().mapToLong(Long::longValue).sum();
    if (totalBytes <= MAX_ROLE_BYTES) {
      return;
    }
    Map<Integer, Long> oldSizes = measureSizes(before);
    sizes.forEach(
        (roleId, sizeBytes) -> {
          if (sizeBytes > oldSizes.getOrDefault(roleId, 0L)
              && (sizeBytes > MAX_ROLE_BYTES || totalBytes > MAX_TOTAL_BYTES)) {
            throw new MuroException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the definitions of temporary objects may take %d bytes for one role, and %d for all"
                    .formatted(MAX_ROLE_BYTES, MAX_TOTAL_BYTES));
          }
        });
  }

  /**
   * As {@link SchemaObjects#listAffectedTables}, without the routines and types that only their own
   * session can reach. That session knows its changes without a fence.
   */
  public static Set<TableDescriptor> listAffectedTables(Catalog before, Catalog after) {
    Set<TableDescriptor> affected = SchemaObjects.listAffectedTables(before, after);
    if (affected.isEmpty()) {
      return affected;
    }
    Set<String> privateSchemas =
        Stream.of(before, after)
            .flatMap(
                catalog ->
                    catalog.objects().stream()
                        .filter(TemporaryObjects::affectsAllTables)
                        .map(object -> findSchema(catalog, findName(object))))
            .filter(schema -> !schema.equals(PERMANENT))
            .collect(Collectors.toSet());
    if (privateSchemas.isEmpty()) {
      return affected;
    }
    // Every kind of reference stores the schema's name, which is unique.
    Parts permanent = groupParts(before, Function.identity()).getOrDefault(PERMANENT, new Parts());
    String definitions = new String(permanent.encode().unwrap(), StandardCharsets.ISO_8859_1);
    privateSchemas.removeIf(definitions::contains);
    Predicate<SchemaObject> isPrivate =
        object ->
            affectsAllTables(object)
                && privateSchemas.contains(findSchema(before, findName(object)));
    return SchemaObjects.listAffectedTables(
        SchemaObjects.replaceObjects(before, isPrivate, List.of()),
        SchemaObjects.replaceObjects(after, isPrivate, List.of()));
  }

  private static boolean affectsAllTables(SchemaObject object) {
    return object instanceof RoutineDescriptor
        || (object instanceof UserType && !(object instanceof EnumDescriptor));
  }

  /**
   * Returns the stored bytes by role, without superusers. A schema counts for one of its owners.
   */
  private static Map<Integer, Long> measureSizes(Catalog catalog) {
    AccessControl access = AccessControl.of(catalog);
    Map<String, Integer> ownerIdsBySchema = new HashMap<>();
    Map<Integer, Long> sizes = new HashMap<>();
    for (Map.Entry<SecuredObject, Acl> entry : access.acls().entrySet()) {
      String schema = findSchema(catalog, entry.getKey().name());
      Acl acl = entry.getValue();
      if (!schema.equals(PERMANENT) && !access.isSuperuser(acl.ownerId())) {
        ownerIdsBySchema.putIfAbsent(schema, acl.ownerId());
        sizes.merge(acl.ownerId(), GRANT_BYTES * acl.grants().size(), Long::sum);
      }
    }
    if (!sizes.isEmpty()) {
      groupParts(catalog, ownerIdsBySchema::get)
          .forEach(
              (roleId, parts) -> sizes.merge(roleId, (long) parts.encode().length(), Long::sum));
    }
    return sizes;
  }

  /** Groups the definitions by the key of their temporary schema, or of {@link #PERMANENT}. */
  private static <K> Map<K, Parts> groupParts(
      Catalog catalog, Function<String, ? extends @Nullable K> keyOfSchema) {
    Map<K, Parts> groups = new HashMap<>();
    Function<String, Parts> finder =
        name -> {
          K key = keyOfSchema.apply(findSchema(catalog, name));
          return key == null ? new Parts() : groups.computeIfAbsent(key, _ -> new Parts());
        };
    catalog.tables().forEach((id, table) -> finder.apply(table.name()).tables().put(id, table));
    catalog.views().forEach((name, view) -> finder.apply(name).views().put(name, view));
    for (SchemaObject object : catalog.objects()) {
      String name = findName(object);
      if (name != null) {
        finder.apply(name).objects().add(object);
      }
    }
    return groups;
  }

  /** Returns the stored name that decides the schema of {@code object}, if it has a definition. */
  static @Nullable String findName(SchemaObject object) {
    return switch (object) {
      case RoutineDescriptor routine -> routine.name();
      case UserType type -> type.name();
      case TriggerDescriptor trigger -> trigger.tableName();
      case SequenceDescriptor sequence -> sequence.name();
      case ObjectComment comment -> comment.objectName();
      default -> null;
    };
  }

  static String findSchema(Catalog catalog, @Nullable String storedName) {
    // The first test spares most names a search for their schema.
    return storedName != null
            && storedName.contains(SearchPath.TEMPORARY_SCHEMA)
            && Schemas.isTemporary(catalog, storedName)
        ? Schemas.getSchema(catalog, storedName)
        : PERMANENT;
  }

  private record Parts(
      Map<Integer, TableDescriptor> tables,
      Map<String, ViewDescriptor> views,
      List<SchemaObject> objects) {
    Parts() {
      this(new LinkedHashMap<>(), new LinkedHashMap<>(), new ArrayList<>());
    }

    Bytes encode() {
      return StoredCatalog.EMPTY.withCatalog(new Catalog(0, 0, tables, views, objects)).encode();
    }
  }
}
