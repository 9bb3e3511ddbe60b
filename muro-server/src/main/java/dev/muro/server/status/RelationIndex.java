package dev.muro.server.status;

import dev.muro.allocator.StoredRelation;
import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.postgres.PostgresCatalog;
import dev.muro.common.Bytes;
import dev.muro.types.ClusterAccess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Relates the storage keys of one catalog to its tables, indexes and sequences. Thread-safe. */
final class RelationIndex {
  private final Catalog catalog;
  private final List<StoredRelation> relations;
  private final Map<Integer, String> namesByKeySpace = new HashMap<>();
  private volatile @Nullable Map<String, Long> oidsByName;

  RelationIndex(Catalog catalog) {
    this.catalog = catalog;
    relations = StoredRelation.listRelations(catalog);
    relations.forEach(relation -> namesByKeySpace.put(relation.keySpaceId(), relation.name()));
  }

  Catalog getCatalog() {
    return catalog;
  }

  List<StoredRelation> getRelations() {
    return relations;
  }

  /**
   * Returns the key spaces of the table, index or sequence {@code name} that are in {@code scope}.
   */
  List<StoredRelation> listKeySpaces(String name, ClusterAccess.SizeScope scope) {
    Set<String> names = new HashSet<>();
    if (scope != ClusterAccess.SizeScope.INDEXES) {
      names.add(name);
    }
    if (scope != ClusterAccess.SizeScope.RELATION) {
      catalog
          .findTable(name)
          .ifPresent(table -> table.indexes().forEach(index -> names.add(index.name())));
    }
    return relations.stream().filter(relation -> names.contains(relation.name())).toList();
  }

  /** Returns null for a key of the system group or of a dropped relation. */
  @Nullable String findRelationName(Bytes key) {
    return namesByKeySpace.get(getKeySpaceId(key));
  }

  Optional<String> findRelationName(long oid) {
    return getOidsByName().entrySet().stream()
        .filter(entry -> entry.getValue() == oid)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  @Nullable Long findRelationOid(Bytes key) {
    String name = findRelationName(key);
    return name == null ? null : getOidsByName().get(name);
  }

  private Map<String, Long> getOidsByName() {
    Map<String, Long> oids = oidsByName;
    if (oids == null) {
      oids = PostgresCatalog.mapRelationOids(catalog);
      oidsByName = oids;
    }
    return oids;
  }

  /** Returns 0 for the start of a span that is shorter than a key space. */
  static int getKeySpaceId(Bytes key) {
    return key.length() < StorageKeys.KEY_SPACE_BYTES ? 0 : StorageKeys.getKeySpaceId(key);
  }
}
