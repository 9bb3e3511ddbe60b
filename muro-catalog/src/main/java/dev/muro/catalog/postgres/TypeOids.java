package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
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

  public int getOid(SqlType type) {
    return type.getCatalogOid() + offsets.getOrDefault(type.getUserTypeName(), 0);
  }

  int getRowTypeOid(String relationName) {
    return getOid(new RowType(relationName, List.of()).toSqlType());
  }
}
