package dev.muro.catalog.postgres;

import dev.muro.types.Identifiers;
import dev.muro.types.NameString;
import dev.muro.types.NamedOid;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.function.SystemRelations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The objects that the values of one type such as regclass denote, by name and by OID. */
final class ObjectIndex {
  private record Key(String schema, String name, boolean isArray) {}

  private final TypeKind kind;
  private final Map<Key, Long> oidsByKey = new HashMap<>();
  private final Map<Long, Key> keysByOid = new HashMap<>();

  /** The input types of each overload. Empty unless the objects are routines. */
  private final Map<Key, Set<String>> signaturesByKey = new HashMap<>();

  ObjectIndex(TypeKind kind) {
    this.kind = kind;
  }

  void addObject(String schema, String name, boolean isArray, long oid) {
    Key key = new Key(schema, name, isArray);
    oidsByKey.put(key, oid);
    keysByOid.put(oid, key);
  }

  void addSignature(String schema, String name, String inputTypes) {
    signaturesByKey
        .computeIfAbsent(new Key(schema, name, false), _ -> new HashSet<>())
        .add(inputTypes);
  }

  /** Returns whether {@code path} finds routines with different input types for {@code name}. */
  boolean isOverloaded(NameString name, SearchPath path) {
    List<String> schemas =
        name.schema() == null
            ? path.listSearchedSchemas()
            : List.of(path.resolveAlias(name.schema()));
    return schemas.stream()
            .map(schema -> new Key(schema, name.name(), false))
            .flatMap(key -> signaturesByKey.getOrDefault(key, Set.of()).stream())
            .distinct()
            .count()
        > 1;
  }

  /** Returns the OID that {@code path} finds for {@code name} or its array type, or null. */
  @Nullable Long findOid(NameString name, boolean isArray, SearchPath path) {
    String schema =
        name.schema() == null ? findSchema(name.name(), path) : path.resolveAlias(name.schema());
    return schema == null ? null : oidsByKey.get(new Key(schema, name.name(), isArray));
  }

  /** Returns the object {@code oid}, with its schema unless {@code path} finds only it; or null. */
  @Nullable NamedOid findObject(long oid, SearchPath path) {
    Key key = keysByOid.get(oid);
    if (key == null) {
      return null;
    }
    String qualifier =
        key.schema().equals(findSchema(key.name(), path))
                && (kind != TypeKind.REGPROC
                    || !isOverloaded(new NameString(null, key.name()), path))
            ? ""
            : Identifiers.quoteIfNeeded(key.schema()) + ".";
    return new NamedOid(
        oid, qualifier + Identifiers.quoteIfNeeded(key.name()) + (key.isArray() ? "[]" : ""));
  }

  private @Nullable String findSchema(String name, SearchPath path) {
    return path.findSchema(
        schema ->
            oidsByKey.containsKey(new Key(schema, name, false))
                || (kind == TypeKind.REGCLASS && SystemRelations.containsName(schema, name))
                || (kind == TypeKind.REGTYPE
                    && schema.equals(SearchPath.SYSTEM_SCHEMA)
                    && SqlType.isSystemName(name)));
  }
}
