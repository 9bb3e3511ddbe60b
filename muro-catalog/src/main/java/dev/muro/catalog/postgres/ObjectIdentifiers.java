package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.types.EnumType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Assigns the OIDs of one catalog. Those of tables and views depend on no other object. */
public final class ObjectIdentifiers {
  private static final int FIRST_USER_OID = 16_384;

  private final Set<Long> usedOids = new HashSet<>();
  private final Map<String, Long> relationOids = new HashMap<>(CatalogRows.SYSTEM_RELATION_OIDS);

  public ObjectIdentifiers(Catalog catalog) {
    catalog
        .tables()
        .values()
        .forEach(table -> relationOids.computeIfAbsent(table.name(), this::assignOid));
    catalog.views().keySet().forEach(name -> relationOids.computeIfAbsent(name, this::assignOid));
  }

  public long getRelationOid(String name) {
    return relationOids.computeIfAbsent(name, this::assignOid);
  }

  Map<String, Long> getRelationOids() {
    return relationOids;
  }

  /** Derives the identifier from the name, since a rewrite changes a table's own identifier. */
  long assignOid(String name) {
    long oid = FIRST_USER_OID + Math.floorMod(name.hashCode(), (long) EnumType.FIRST_OID / 2);
    while (!usedOids.add(oid)) {
      oid++;
    }
    return oid;
  }
}
