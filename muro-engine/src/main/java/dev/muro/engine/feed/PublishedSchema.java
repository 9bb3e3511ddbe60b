package dev.muro.engine.feed;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.Partitioning;
import dev.muro.catalog.Publication;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where one catalog stores the rows of each table and partition, and how they are published. */
final class PublishedSchema {
  /**
   * How the changes of a table or partition are sent.
   *
   * @param ordinal its index among the targets. A referenced table is usually older, and precedes
   */
  record Target(
      int ordinal,
      Relation relation,
      TableDescriptor table,
      Set<Publication.Operation> operations) {}

  /**
   * The slice at {@code index} of {@code table}.
   *
   * @param leafOid that of its partition, or else of the table
   */
  record Slice(TableDescriptor table, int index, long tableOid, long leafOid) {
    /** Returns the key space of each column group. */
    List<Integer> listKeySpaces() {
      return table.layout().slices().get(index).keySpaceIds();
    }

    boolean hasSameParts(Slice other) {
      List<List<Integer>> groups = table.layout().columnGroups();
      List<List<Integer>> otherGroups = other.table.layout().columnGroups();
      // Group 0 has the remaining columns, and gains those that are added.
      return listKeySpaces().equals(other.listKeySpaces())
          && groups.subList(1, groups.size()).equals(otherGroups.subList(1, otherGroups.size()));
    }
  }

  private final Catalog catalog;
  private final List<Slice> slices = new ArrayList<>();
  private final List<Target> targets = new ArrayList<>();
  private final Map<Long, Target> targetsByLeafOid = new HashMap<>();

  /** Describes {@code catalog}. Those of {@code publicationNames} that it lacks publish nothing. */
  PublishedSchema(Catalog catalog, List<String> publicationNames) {
    this.catalog = catalog;
    List<Publication> publications =
        publicationNames.stream()
            .flatMap(name -> Publication.find(catalog, name).stream())
            .toList();
    ObjectIdentifiers oids = new ObjectIdentifiers(catalog);
    for (TableDescriptor table : catalog.tables().values()) {
      if (Schemas.isTemporary(catalog, table.name())) {
        continue;
      }
      Map<String, Target> targetsByName = new HashMap<>();
      for (String leafName : Publication.listLeafNames(table)) {
        addTarget(table, leafName, publications, oids, targetsByName);
      }
      Partitioning partitioning = table.layout().partitioning();
      for (int index = 0; index < table.layout().slices().size(); index++) {
        Partitioning.Partition partition =
            partitioning == null
                ? null
                : partitioning.findOwner(table.layout().slices().get(index).lowerBound());
        if (partitioning == null || partition != null) {
          long leafOid = oids.getRelationOid(partition == null ? table.name() : partition.name());
          slices.add(new Slice(table, index, oids.getRelationOid(table.name()), leafOid));
        }
      }
    }
  }

  private void addTarget(
      TableDescriptor table,
      String leafName,
      List<Publication> publications,
      ObjectIdentifiers oids,
      Map<String, Target> targetsByName) {
    Set<Publication.Operation> operations = EnumSet.noneOf(Publication.Operation.class);
    String name = leafName;
    for (Publication publication : publications) {
      String publishedName = publication.findPublishedName(catalog, leafName).orElse(null);
      if (publishedName != null) {
        operations.addAll(publication.operations());
        name = publishedName.equals(leafName) ? name : publishedName;
      }
    }
    if (operations.isEmpty()) {
      return;
    }
    Target target = targetsByName.get(name);
    if (target == null || !target.operations().equals(operations)) {
      Relation relation =
          Relation.describe(
              catalog,
              table,
              name,
              oids.getRelationOid(name),
              selectColumns(table, leafName, name, publications));
      target = new Target(targets.size(), relation, table, operations);
      targets.add(target);
      targetsByName.put(name, target);
    }
    targetsByLeafOid.put(oids.getRelationOid(leafName), target);
  }

  /**
   * Returns the columns that all publications of {@code publishedName} send, or fails with 0A000.
   */
  private List<Integer> selectColumns(
      TableDescriptor table,
      String leafName,
      String publishedName,
      List<Publication> publications) {
    List<Integer> allColumns =
        IntStream.range(0, table.columns().size())
            .filter(
                index ->
                    !table.columns().get(index).hidden()
                        && !table.columns().get(index).isGenerated())
            .boxed()
            .toList();
    List<List<Integer>> lists =
        publications.stream()
            .filter(
                each ->
                    each.findPublishedName(catalog, leafName).equals(Optional.of(publishedName)))
            .map(each -> Objects.requireNonNullElse(each.findColumnList(publishedName), allColumns))
            .distinct()
            .toList();
    if (lists.size() > 1) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot use different column lists for table \"%s\" in different publications"
              .formatted(publishedName));
    }
    return lists.getFirst();
  }

  Catalog getCatalog() {
    return catalog;
  }

  /** Returns the slices of all permanent tables, also of those that are not published. */
  List<Slice> getSlices() {
    return slices;
  }

  List<Target> getTargets() {
    return targets;
  }

  /** Returns null unless the table or partition {@code leafOid} exists and is published. */
  @Nullable Target findTarget(long leafOid) {
    return targetsByLeafOid.get(leafOid);
  }

  /** Returns whether both schemas publish the same rows in the same way. */
  boolean isEquivalentTo(PublishedSchema other) {
    return targetsByLeafOid.equals(other.targetsByLeafOid);
  }
}
