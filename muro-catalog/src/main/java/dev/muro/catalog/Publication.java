package dev.muro.catalog;

import dev.muro.common.AddedField;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A set of tables whose changes a consumer can request. A relation here is a table or a partition.
 *
 * @param publishesViaRoot whether the changes of a partition are sent under its table's name
 */
public record Publication(
    String name, Members members, List<Operation> operations, boolean publishesViaRoot)
    implements SchemaObject.Replication {
  /** A kind of change. */
  public enum Operation {
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE
  }

  /**
   * The relations that FOR names, directly or through their schemas.
   *
   * @param columnsByRelation the ascending column indexes of the relations with a column list
   */
  public record Members(
      boolean isAllTables,
      List<String> schemas,
      List<String> relationNames,
      @AddedField Map<String, List<Integer>> columnsByRelation) {}

  public static Optional<Publication> find(Catalog catalog, String name) {
    return catalog.listObjects(Publication.class).stream()
        .filter(publication -> publication.name.equals(name))
        .findFirst();
  }

  /** Returns the relations that store the rows of {@code table}: its partitions, or itself. */
  public static List<String> listLeafNames(TableDescriptor table) {
    return table.layout().partitioning() == null
        ? List.of(table.name())
        : TablePartition.listAll(table).stream().map(TablePartition::getName).toList();
  }

  /**
   * Returns the name under which the changes of {@code relationName} are sent, or empty if they are
   * not published.
   */
  public Optional<String> findPublishedName(Catalog catalog, String relationName) {
    Optional<String> publishedRoot =
        TablePartition.find(catalog, relationName)
            .map(partition -> partition.parent().name())
            .filter(root -> hasMember(catalog, root));
    if (publishedRoot.isPresent()) {
      return publishesViaRoot ? publishedRoot : Optional.of(relationName);
    }
    return Optional.of(relationName).filter(_ -> hasMember(catalog, relationName));
  }

  /** Returns the names under which changes are sent, as {@code pg_publication_tables} has them. */
  public List<String> listPublishedNames(Catalog catalog) {
    return catalog.tables().values().stream()
        .flatMap(
            table ->
                publishesViaRoot && hasMember(catalog, table.name())
                    ? Stream.of(table.name())
                    : listLeafNames(table).stream()
                        .flatMap(leaf -> findPublishedName(catalog, leaf).stream()))
        .toList();
  }

  /** Returns the column list of the relation {@code publishedName}, or null if it has none. */
  public @Nullable List<Integer> findColumnList(String publishedName) {
    return members.columnsByRelation.get(publishedName);
  }

  /** Returns this publication without the listed relation {@code relationName}. */
  public Publication removeRelation(String relationName) {
    return mapRelations(names -> names.filter(other -> !other.equals(relationName)));
  }

  /** Renames or removes the listed relations. {@code mapper} must treat each name by itself. */
  Publication mapRelations(UnaryOperator<Stream<String>> mapper) {
    Map<String, List<Integer>> columns = new LinkedHashMap<>();
    members.columnsByRelation.forEach(
        (oldName, list) ->
            mapper.apply(Stream.of(oldName)).forEach(newName -> columns.put(newName, list)));
    return withMembers(
        new Members(
            members.isAllTables,
            members.schemas,
            mapper.apply(members.relationNames.stream()).toList(),
            Collections.unmodifiableMap(columns)));
  }

  private boolean hasMember(Catalog catalog, String relationName) {
    return members.relationNames.contains(relationName)
        || ((members.isAllTables
                || members.schemas.contains(Schemas.getSchema(catalog, relationName)))
            && !Schemas.isTemporary(catalog, relationName));
  }

  public Publication withMembers(Members newMembers) {
    return new Publication(name, newMembers, operations, publishesViaRoot);
  }

  /** Returns {@code catalog} with this publication instead of the one called {@code oldName}. */
  public Catalog replaceIn(Catalog catalog, String oldName) {
    return SchemaObjects.replaceObjects(
        catalog,
        object -> object instanceof Publication other && other.name.equals(oldName),
        List.of(this));
  }
}
