package dev.muro.catalog;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The columns by which a consumer finds an updated or deleted row of a table or partition. A
 * catalog stores only those that are not {@link Kind#DEFAULT}.
 *
 * @param indexColumns those of the unique index of {@link Kind#INDEX}; empty for other kinds
 */
public record ReplicaIdentity(String relationName, Kind kind, List<Integer> indexColumns)
    implements SchemaObject.Replication {
  /** The forms of ALTER TABLE ... REPLICA IDENTITY. */
  public enum Kind {
    DEFAULT,
    NOTHING,
    FULL,
    INDEX;

    /** Returns the letter of {@code pg_class.relreplident}. */
    public char getCode() {
      return Character.toLowerCase(name().charAt(0));
    }
  }

  public static ReplicaIdentity find(Catalog catalog, String relationName) {
    return catalog.listObjects(ReplicaIdentity.class).stream()
        .filter(identity -> identity.relationName.equals(relationName))
        .findFirst()
        .orElseGet(() -> new ReplicaIdentity(relationName, Kind.DEFAULT, List.of()));
  }

  /**
   * Returns the indexes of the identifying columns of {@code table}, which stores the relation.
   * They are empty without a primary key, or after the index was dropped.
   */
  public List<Integer> listColumns(TableDescriptor table) {
    return switch (kind) {
      case DEFAULT -> table.hasGeneratedKey() ? List.of() : table.primaryKey();
      case NOTHING -> List.of();
      case FULL ->
          IntStream.range(0, table.columns().size())
              .filter(index -> !table.columns().get(index).hidden())
              .boxed()
              .toList();
      case INDEX -> table.findUniqueIndex(indexColumns).isPresent() ? indexColumns : List.of();
    };
  }

  /** Returns {@code catalog} with this identity instead of its relation's previous one. */
  public Catalog addTo(Catalog catalog) {
    return SchemaObjects.replaceObjects(
        catalog,
        object ->
            object instanceof ReplicaIdentity other && other.relationName.equals(relationName),
        kind == Kind.DEFAULT ? List.of() : List.of(this));
  }
}
