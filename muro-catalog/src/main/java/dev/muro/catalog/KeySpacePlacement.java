package dev.muro.catalog;

import dev.muro.common.SiteId;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The allowed sites of a key space. A catalog stores one for each key space that holds constrained
 * rows outside a table: dropped rows until they are cleared, the chunks of a batch, or the rows of
 * a running restore.
 *
 * @param allowedSites empty for all, which is never stored
 */
public record KeySpacePlacement(int keySpaceId, int minCopyCount, List<SiteId> allowedSites)
    implements SchemaObject {
  /** The key spaces from here on hold the chunks of batches. */
  public static final int FIRST_CHUNK_KEY_SPACE = 0x7800_0000;

  /**
   * Returns by key space the constraints of the tables, of the sequences that they own, and the
   * stored ones. A sequence is only constrained together with allowed sites.
   */
  public static Map<Integer, KeySpacePlacement> mapConstraints(Catalog catalog) {
    Map<Integer, KeySpacePlacement> constraints = new TreeMap<>();
    catalog
        .listObjects(KeySpacePlacement.class)
        .forEach(stored -> constraints.put(stored.keySpaceId, stored));
    if (catalog.listObjects(TablePlacement.class).isEmpty()) {
      return constraints;
    }
    Function<TableDescriptor, Optional<TablePlacement>> finder =
        TablePlacement.createFinder(catalog);
    for (TableDescriptor table : catalog.tables().values()) {
      TablePlacement placement = finder.apply(table).orElse(null);
      if (placement != null) {
        List<Span> spans = new ArrayList<>(table.listSpans());
        if (!placement.allowedSites().isEmpty()) {
          spans.addAll(listCounterSpans(catalog, table));
        }
        for (int id : collectKeySpaceIds(spans)) {
          constraints.put(
              id, new KeySpacePlacement(id, placement.minCopyCount(), placement.allowedSites()));
        }
      }
    }
    return constraints;
  }

  /** Returns the key spaces of the sequences that {@code table} owns. */
  public static List<Span> listCounterSpans(Catalog catalog, TableDescriptor table) {
    return catalog.listObjects(SequenceDescriptor.class).stream()
        .filter(
            sequence ->
                sequence.owner() != null && sequence.owner().tableName().equals(table.name()))
        .map(sequence -> StorageKeys.createSpan(sequence.getKeySpaceId()))
        .toList();
  }

  /** Returns {@code after} with the allowed sites that {@code spans} have in {@code before}. */
  public static Catalog retainConstraints(Catalog before, Catalog after, List<Span> spans) {
    Map<Integer, KeySpacePlacement> constraints = mapConstraints(before);
    return addAll(
        after,
        collectKeySpaceIds(spans).stream()
            .sorted()
            .filter(constraints::containsKey)
            .map(constraints::get)
            .filter(placement -> !placement.allowedSites.isEmpty())
            .toList());
  }

  /** Returns {@code catalog} with {@code placements} instead of those of the same key spaces. */
  public static Catalog addAll(Catalog catalog, Collection<KeySpacePlacement> placements) {
    return placements.isEmpty()
        ? catalog
        : SchemaObjects.replaceObjects(
            removeFrom(catalog, placements.stream().map(KeySpacePlacement::getSpan).toList()),
            _ -> false,
            List.copyOf(placements));
  }

  /** Returns {@code catalog} without the stored constraints of the key spaces of {@code spans}. */
  public static Catalog removeFrom(Catalog catalog, List<Span> spans) {
    Set<Integer> ids = collectKeySpaceIds(spans);
    return SchemaObjects.replaceObjects(
        catalog,
        object -> object instanceof KeySpacePlacement stored && ids.contains(stored.keySpaceId),
        List.of());
  }

  /** Returns whether {@code catalog} stores a constraint for a key space of {@code spans}. */
  public static boolean isStoredFor(Catalog catalog, List<Span> spans) {
    return removeFrom(catalog, spans).objects().size() < catalog.objects().size();
  }

  public Span getSpan() {
    return StorageKeys.createSpan(keySpaceId);
  }

  private static Set<Integer> collectKeySpaceIds(List<Span> spans) {
    return spans.stream()
        .map(span -> StorageKeys.getKeySpaceId(span.start()))
        .collect(Collectors.toSet());
  }
}
