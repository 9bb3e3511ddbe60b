package dev.muro.catalog;

import java.util.List;
import java.util.Set;

/**
 * The last TRUNCATE of a table or partition, or the last removal of its slices. It lets a consumer
 * of changes tell these from a rewrite, which also replaces key spaces.
 *
 * @param nextKeySpaceId that of the catalog before it, which tells it from earlier ones
 */
public record RowRemoval(long relationOid, boolean isTruncation, int nextKeySpaceId)
    implements SchemaObject.Replication {
  /** Records a removal from {@code relationName}, unless no consumer can receive it. */
  static Catalog recordRemoval(Catalog catalog, String relationName, boolean isTruncation) {
    if (catalog.listObjects(Publication.class).isEmpty()
        || Schemas.isTemporary(catalog, relationName)) {
      return catalog;
    }
    ObjectIdentifiers oids = new ObjectIdentifiers(catalog);
    long oid = oids.getRelationOid(relationName);
    Set<Long> presentOids = Set.copyOf(oids.getRelationOids().values());
    return SchemaObjects.replaceObjects(
        catalog,
        object ->
            object instanceof RowRemoval other
                && (!presentOids.contains(other.relationOid)
                    || (other.relationOid == oid && other.isTruncation == isTruncation)),
        List.of(new RowRemoval(oid, isTruncation, catalog.nextKeySpaceId())));
  }
}
