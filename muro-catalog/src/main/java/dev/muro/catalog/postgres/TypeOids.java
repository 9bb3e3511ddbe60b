package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ObjectKeys;
import dev.muro.catalog.RelationOid;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import dev.muro.types.StoredNames;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The OIDs of types in one catalog. A type from protocol version 8 has the hash of its name, or a
 * free OID if an earlier type has that.
 */
public final class TypeOids {
  /** By type name. An array type has the next number. */
  private final Map<String, Integer> oidsByName = new HashMap<>();

  private final Set<Integer> usedOids = new HashSet<>();

  public TypeOids(Catalog catalog) {
    // The protocol has the hashes of composite types, but not those of domains.
    List<SqlType> types =
        TypeRows.listNamedTypes(catalog).stream()
            .sorted(Comparator.comparing(SqlType::isDomain))
            .toList();
    Map<String, Long> storedOids = new HashMap<>();
    catalog
        .listObjects(RelationOid.class)
        .forEach(each -> storedOids.put(each.relationName(), each.oid()));
    List<SqlType> displaced = new ArrayList<>();
    for (SqlType type : types) {
      Long stored = storedOids.get(ObjectKeys.ofType(type.getUserTypeName()));
      int oid = stored == null ? type.getCatalogOid() : stored.intValue();
      if (usedOids.add(oid)) {
        oidsByName.put(type.getUserTypeName(), oid);
      } else {
        displaced.add(type);
      }
    }
    displaced.forEach(
        type -> oidsByName.put(type.getUserTypeName(), assignOid(type.getUserTypeName())));
  }

  /** Returns the first free OID from the hash of {@code name} on. */
  public int assignOid(String name) {
    int oid = new RowType(name, List.of()).toSqlType().getOid();
    while (!usedOids.add(oid)) {
      oid += 2;
    }
    return oid;
  }

  /** Returns {@code type} with the OIDs of {@code catalog}, as clients must see it. */
  public static SqlType resolveOids(Catalog catalog, SqlType type) {
    return type.rowType() == null && type.domain() == null
        ? type
        : new TypeOids(catalog).resolveOids(type);
  }

  private SqlType resolveOids(SqlType type) {
    RowType rowType = type.rowType();
    SqlType result = rowType == null ? type : type.withRowType(rowType.mapTypes(this::resolveOids));
    // Protocol version 8 cannot decode a type with an OID.
    return getOid(type) == type.getCatalogOid()
        ? result
        : result.withUserTypeOid(getOid(type) & ~1);
  }

  /**
   * Returns the OID of the user's type or row type whose name in SQL is {@code sqlName}, or null.
   */
  public @Nullable Integer findOid(String sqlName) {
    return oidsByName.entrySet().stream()
        .filter(entry -> StoredNames.quoteName(entry.getKey()).equals(sqlName))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns {@code type}, or that for which it is a {@linkplain RowType#createPlaceholder
   * placeholder}.
   */
  public static SqlType resolvePlaceholder(Catalog catalog, SqlType type) {
    int oid = type.rowType() == null ? 0 : type.rowType().getPlaceholderOid();
    if (oid == 0) {
      return type;
    }
    TypeOids oids = new TypeOids(catalog);
    return TypeRows.listNamedTypes(catalog).stream()
        .filter(candidate -> oids.getOid(candidate) == (oid & ~1))
        .map(found -> oid % 2 == 0 ? found : found.getArrayType())
        .findFirst()
        .orElseThrow(
            () ->
                new MuroException(
                    SqlState.UNDEFINED_OBJECT, "type with OID " + oid + " does not exist"));
  }

  public int getOid(SqlType type) {
    return type.withUserTypeOid(oidsByName.getOrDefault(type.getUserTypeName(), 0)).getCatalogOid();
  }

  int getRowTypeOid(String relationName) {
    return getOid(new RowType(relationName, List.of()).toSqlType());
  }
}
