package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.RowType;
import dev.muro.types.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The OIDs of types in one system catalog. Of the names with one hash, later ones take free OIDs.
 */
public final class TypeOids {
  /** By type name, the difference from {@link SqlType#getCatalogOid}. */
  private final Map<String, Integer> offsets = new HashMap<>();

  public TypeOids(Catalog catalog) {
    // The protocol has the hashes of composite types, but not those of domains.
    List<SqlType> types =
        TypeRows.listNamedTypes(catalog).stream()
            .sorted(Comparator.comparing(SqlType::isDomain))
            .toList();
    Set<Integer> usedOids = new HashSet<>();
    List<SqlType> displaced = new ArrayList<>();
    for (SqlType type : types) {
      if (!usedOids.add(type.getCatalogOid())) {
        displaced.add(type);
      }
    }
    for (SqlType type : displaced) {
      // An array type has the next number.
      int offset = 2;
      while (!usedOids.add(type.getCatalogOid() + offset)) {
        offset += 2;
      }
      offsets.put(type.getUserTypeName(), offset);
    }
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
    return type.getCatalogOid() + offsets.getOrDefault(type.getUserTypeName(), 0);
  }

  int getRowTypeOid(String relationName) {
    return getOid(new RowType(relationName, List.of()).toSqlType());
  }
}
