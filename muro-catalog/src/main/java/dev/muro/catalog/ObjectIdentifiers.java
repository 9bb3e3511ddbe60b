package dev.muro.catalog;

import dev.muro.catalog.postgres.TypeOids;
import dev.muro.types.EnumType;
import java.util.ArrayList;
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

  /** By one of {@link ObjectKeys}, or by the name of a relation. */
  private final Map<String, Long> storedOids = new HashMap<>();

  public ObjectIdentifiers(Catalog catalog) {
    catalog
        .listObjects(RelationOid.class)
        .forEach(stored -> storedOids.put(stored.relationName(), stored.oid()));
    usedOids.addAll(storedOids.values());
    streamNames(catalog).forEach(this::getRelationOid);
  }

  /**
   * Gives new OIDs to the objects other than tables and views that {@code before} lacks. Drivers
   * cache the fields of a type by its OID. Protocol version 8 would discard them.
   *
   * @param salt differs between calls
   */
  public static Catalog assignOtherOids(Catalog before, Catalog after, long salt) {
    Set<String> newKeys = ObjectKeys.collectKeys(after);
    Map<String, String> formerKeys = ObjectKeys.mapFormerKeys(before, after);
    newKeys.addAll(formerKeys.keySet());
    newKeys.removeAll(ObjectKeys.collectKeys(before));
    if (newKeys.isEmpty()) {
      return after;
    }
    ObjectIdentifiers oids = new ObjectIdentifiers(before);
    TypeOids typeOids = new TypeOids(before);
    List<RelationOid> added = new ArrayList<>();
    for (String key : newKeys) {
      String formerKey = formerKeys.getOrDefault(key, key);
      Long oid = formerKey.equals(key) ? null : oids.storedOids.get(formerKey);
      if (oid == null) {
        String seed = key + salt;
        oid = ObjectKeys.isType(key) ? typeOids.assignOid(seed) : oids.assignOid(seed);
      }
      added.add(new RelationOid(key, oid));
    }
    return SchemaObjects.replaceObjects(
        after,
        object -> object instanceof RelationOid old && newKeys.contains(old.relationName()),
        added);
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
    return Stream.concat(
            streamNames(catalog).filter(name -> oids.getRelationOid(name) != deriveOid(name)),
            ObjectKeys.collectKeys(catalog).stream().filter(oids.storedOids::containsKey))
        .distinct()
        .map(key -> new RelationOid(key, oids.getRelationOid(key)))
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
    return relationOids.computeIfAbsent(name, _ -> assignOid(name, name));
  }

  /** Returns the OID that is stored for {@code key}, or else assigns one for {@code name}. */
  public long assignOid(String key, String name) {
    Long stored = storedOids.get(key);
    return stored == null ? assignOid(name) : stored;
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
