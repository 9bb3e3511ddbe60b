package dev.muro.catalog;

import dev.muro.catalog.Publication.Operation;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Keeps publications and replica identities in step with the tables of a catalog. */
public final class PublishedTables {
  private PublishedTables() {}

  /** Fails with 55000 if {@code event} is published for rows that have no replica identity. */
  public static void checkIdentity(
      Catalog catalog, TableDescriptor table, TriggerDescriptor.Event event) {
    if (event == TriggerDescriptor.Event.INSERT
        || catalog.listObjects(Publication.class).isEmpty()) {
      return;
    }
    Operation operation =
        event == TriggerDescriptor.Event.UPDATE ? Operation.UPDATE : Operation.DELETE;
    Partitioning.Partition restriction = TablePartition.findRestriction(table);
    for (String leaf :
        restriction == null ? Publication.listLeafNames(table) : List.of(restriction.name())) {
      listPublications(catalog, leaf)
          .filter(publication -> publication.operations().contains(operation))
          .forEach(publication -> checkColumnList(catalog, table, leaf, publication));
      if (ReplicaIdentity.find(catalog, leaf).listColumns(table).isEmpty()
          && listPublications(catalog, leaf)
              .anyMatch(publication -> publication.operations().contains(operation))) {
        throw new MuroException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot %s table \"%s\" because it does not have a replica identity and publishes %ss"
                .formatted(
                    operation == Operation.UPDATE ? "update" : "delete from",
                    leaf,
                    operation.name().toLowerCase(Locale.ROOT)));
      }
    }
  }

  private static void checkColumnList(
      Catalog catalog, TableDescriptor table, String leaf, Publication publication) {
    List<Integer> columns =
        publication.findColumnList(publication.findPublishedName(catalog, leaf).orElseThrow());
    ReplicaIdentity identity = ReplicaIdentity.find(catalog, leaf);
    if (columns != null
        && (identity.kind() == ReplicaIdentity.Kind.FULL
            || !columns.containsAll(identity.listColumns(table)))) {
      throw new MuroException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "cannot change the rows of table \"%s\": the column list of publication \"%s\" does not cover the replica identity"
              .formatted(leaf, publication.name()));
    }
  }

  /** Returns a value that differs between catalogs if {@link #checkIdentity} may. */
  public static List<?> describeTable(Catalog catalog, TableDescriptor table) {
    if (catalog.listObjects(SchemaObject.Replication.class).isEmpty()) {
      return List.of();
    }
    return Publication.listLeafNames(table).stream()
        .flatMap(
            leaf ->
                listPublications(catalog, leaf)
                    .map(
                        publication ->
                            List.of(
                                publication.name(),
                                publication.operations(),
                                Optional.ofNullable(publication.findColumnList(leaf)),
                                Optional.ofNullable(publication.findColumnList(table.name())),
                                ReplicaIdentity.find(catalog, leaf))))
        .toList();
  }

  private static Stream<Publication> listPublications(Catalog catalog, String relationName) {
    return catalog.listObjects(Publication.class).stream()
        .filter(publication -> publication.findPublishedName(catalog, relationName).isPresent());
  }

  public static Catalog renameTable(Catalog catalog, String oldName, String newName) {
    UnaryOperator<String> rename = name -> name.equals(oldName) ? newName : name;
    return SchemaObjects.mapObjects(
        mapMembers(catalog, UnaryOperator.identity(), names -> names.map(rename)),
        object ->
            object instanceof ReplicaIdentity(var relationName, var kind, var columns)
                ? new ReplicaIdentity(rename.apply(relationName), kind, columns)
                : object);
  }

  public static Catalog renameSchema(Catalog catalog, String oldName, String newName) {
    return mapMembers(
        catalog,
        names -> names.map(name -> name.equals(oldName) ? newName : name),
        UnaryOperator.identity());
  }

  /** Removes the references to dropped relations and schemas. */
  public static Catalog removeOrphans(Catalog catalog) {
    if (catalog.listObjects(SchemaObject.Replication.class).isEmpty()) {
      return catalog;
    }
    Predicate<String> isPresent =
        name -> catalog.findTable(name).isPresent() || catalog.views().containsKey(name);
    return SchemaObjects.replaceObjects(
        mapMembers(
            catalog,
            names -> names.filter(name -> Schemas.isUserSchema(catalog, name)),
            names -> names.filter(isPresent)),
        object ->
            object instanceof ReplicaIdentity identity && !isPresent.test(identity.relationName()),
        List.of());
  }

  private static Catalog mapMembers(
      Catalog catalog,
      UnaryOperator<Stream<String>> schemaMapper,
      UnaryOperator<Stream<String>> relationMapper) {
    return SchemaObjects.mapObjects(
        catalog,
        object ->
            object instanceof Publication publication
                ? publication
                    .withMembers(
                        new Publication.Members(
                            publication.members().isAllTables(),
                            schemaMapper.apply(publication.members().schemas().stream()).toList(),
                            publication.members().relationNames(),
                            publication.members().columnsByRelation()))
                    .mapRelations(relationMapper)
                : object);
  }
}
