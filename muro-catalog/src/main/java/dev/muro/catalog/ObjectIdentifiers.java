package dev.muro.catalog;

import dev.muro.types.EnumType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Assigns the OIDs of one catalog. Those of tables and views depend on no other object. */
public final class ObjectIdentifiers {
  private static final int FIRST_USER_OID = 16_384;

  private final Set<Long> usedOids = new HashSet<>();
  private final Map<String, Long> relationOids = new HashMap<>();

  public ObjectIdentifiers(Catalog catalog) {
    catalog
        .listObjects(RelationOid.class)
        .forEach(stored -> relationOids.put(stored.relationName(), stored.oid()));
    usedOids.addAll(relationOids.values());
    streamNames(catalog).forEach(name -> relationOids.computeIfAbsent(name, this::assignOid));
  }

  /**
   * Gives new OIDs to the tables and views that {@code before} lacks. Drivers cache column names by
   * OID, so a new table must not have that of an earlier one, even if that was never committed.
   *
   * @param salt differs between calls
   */
  public static Catalog assignNewOids(Catalog before, Catalog after, long salt) {
    Set<String> oldNames = streamNames(before).collect(Collectors.toSet());
    ObjectIdentifiers oids = new ObjectIdentifiers(before);
    return SchemaObjects.replaceObjects(
        after,
        _ -> false,
        streamNames(after)
            .filter(name -> !oldNames.contains(name))
            .map(name -> new RelationOid(name, oids.assignOid(name + salt)))
            .toList());
  }

  /** Returns the OIDs that {@code catalog} must store, so that no later change alters them. */
  static List<RelationOid> listIrregularOids(Catalog catalog) {
    ObjectIdentifiers oids = new ObjectIdentifiers(catalog);
    return streamNames(catalog)
        .filter(name -> oids.getRelationOid(name) != deriveOid(name))
        .map(name -> new RelationOid(name, oids.getRelationOid(name)))
        .toList();
  }

  private static Stream<String> streamNames(Catalog catalog) {
    return Stream.concat(
        catalog.tables().values().stream().map(TableDescriptor::name),
        catalog.views().keySet().stream());
  }

  private static long deriveOid(String name) {
    return FIRST_USER_OID + Math.floorMod(name.hashCode(), (long) EnumType.FIRST_OID / 2);
  }

  public long getRelationOid(String name) {
    return relationOids.computeIfAbsent(name, this::assignOid);
  }

  public Map<String, Long> getRelationOids() {
    return relationOids;
  }

  /** Derives the identifier from the name, since a rewrite changes a table's own identifier. */
  public long assignOid(String name) {
    long oid = deriveOid(name);
    while (!usedOids.add(oid)) {
      oid++;
    }
    return oid;
  }
}
