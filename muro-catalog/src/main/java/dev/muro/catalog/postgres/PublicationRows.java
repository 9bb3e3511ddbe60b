package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.Partitions;
import dev.muro.catalog.Publication;
import dev.muro.catalog.Publication.Operation;
import dev.muro.catalog.ReplicaIdentity;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.types.SqlArray;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds to {@code rows} the publications and replica identities of {@code catalog}. */
record PublicationRows(
    Catalog catalog, CatalogRows rows, AccessRows access, ObjectIdentifiers oids) {
  void addRows() {
    catalog.listObjects(Publication.class).forEach(this::addPublication);
    catalog.listObjects(ReplicaIdentity.class).forEach(this::addIdentity);
  }

  private void addPublication(Publication publication) {
    long oid = oids.assignOid("publication " + publication.name());
    rows.addRow(
        BaseTable.PUBLICATIONS,
        oid,
        publication.name(),
        access.getOwnerId(SecuredObject.ofPublication(publication.name())),
        publication.members().isAllTables(),
        publication.operations().contains(Operation.INSERT),
        publication.operations().contains(Operation.UPDATE),
        publication.operations().contains(Operation.DELETE),
        publication.operations().contains(Operation.TRUNCATE),
        publication.publishesViaRoot());
    for (String name : publication.members().relationNames()) {
      rows.addRow(
          BaseTable.PUBLICATION_RELATIONS,
          oids.assignOid(oid + " relation " + name),
          oid,
          rows.getRelationOid(name),
          listColumnNumbers(publication, name));
    }
    for (String name : publication.members().schemas()) {
      rows.addRow(
          BaseTable.PUBLICATION_SCHEMAS,
          oids.assignOid(oid + " schema " + name),
          oid,
          rows.getSchemaOid(name));
    }
    for (String name : publication.listPublishedNames(catalog)) {
      rows.addRow(
          BaseTable.PUBLISHED_TABLES,
          publication.name(),
          rows.getRelationOid(name),
          listColumnNumbers(publication, name));
    }
  }

  private @Nullable SqlArray listColumnNumbers(Publication publication, String relationName) {
    List<Integer> columns = publication.findColumnList(relationName);
    if (columns == null) {
      return null;
    }
    TableDescriptor table = Partitions.describeRelation(catalog, relationName);
    return SqlArray.of(
        columns.stream().map(index -> (long) table.computeColumnNumber(index)).toList());
  }

  private void addIdentity(ReplicaIdentity identity) {
    rows.addRow(
        BaseTable.REPLICA_IDENTITIES,
        rows.getRelationOid(identity.relationName()),
        String.valueOf(identity.kind().getCode()),
        Partitions.describeRelation(catalog, identity.relationName())
            .findUniqueIndex(identity.indexColumns())
            .map(index -> rows.getRelationOid(index.name()))
            .orElse(0L));
  }
}
