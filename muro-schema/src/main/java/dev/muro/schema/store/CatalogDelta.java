package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObject;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What one version of the catalog changes, so that its announcement does not grow with the catalog.
 *
 * @param additions the new version, with only its new or changed tables, views and objects
 * @param objectRuns the new list of objects, which a change may reorder
 * @param baseObjectChecksum of the previous version's objects, to which the runs refer
 */
record CatalogDelta(
    StoredCatalog additions,
    List<Integer> removedTableIds,
    List<String> removedViewNames,
    List<Run> objectRuns,
    int baseObjectChecksum) {
  /** Consecutive elements of the previous version's objects followed by the added ones. */
  record Run(int startIndex, int endIndex) {}

  /** Takes the place of the format version of a {@link StoredCatalog}, which is positive. */
  private static final int MARKER = 0;

  private static final Codec<CatalogDelta> CODEC = Codec.of(CatalogDelta.class);

  /**
   * Returns the delta for which {@link #applyTo} makes {@code next} of {@code base}, if any does.
   */
  static @Nullable CatalogDelta compute(Catalog base, StoredCatalog next) {
    Catalog target = next.catalog();
    Map<SchemaObject, Integer> baseIndexes = new HashMap<>();
    for (int index = 0; index < base.objects().size(); index++) {
      baseIndexes.put(base.objects().get(index), index);
    }
    List<SchemaObject> addedObjects = new ArrayList<>();
    List<Run> runs = new ArrayList<>();
    for (SchemaObject object : target.objects()) {
      int index = baseIndexes.getOrDefault(object, base.objects().size() + addedObjects.size());
      if (index >= base.objects().size()) {
        addedObjects.add(object);
      }
      boolean extendsRun = !runs.isEmpty() && runs.getLast().endIndex() == index;
      runs.add(new Run(extendsRun ? runs.removeLast().startIndex() : index, index + 1));
    }
    CatalogDelta delta =
        new CatalogDelta(
            next.withCatalog(
                new Catalog(
                    target.version(),
                    target.nextKeySpaceId(),
                    selectChanged(base.tables(), target.tables()),
                    selectChanged(base.views(), target.views()),
                    addedObjects)),
            listRemovedKeys(base.tables(), target.tables()),
            listRemovedKeys(base.views(), target.views()),
            runs,
            computeChecksum(base.objects()));
    StoredCatalog applied = delta.applyTo(base);
    return applied != null
            && applied.equals(next)
            && haveSameOrder(applied.catalog().tables(), target.tables())
            && haveSameOrder(applied.catalog().views(), target.views())
        ? delta
        : null;
  }

  /** Returns the next version of {@code base}, or null if this delta is for another catalog. */
  @Nullable StoredCatalog applyTo(Catalog base) {
    Catalog added = additions.catalog();
    if (added.version() != base.version() + 1
        || computeChecksum(base.objects()) != baseObjectChecksum) {
      return null;
    }
    List<SchemaObject> sources = new ArrayList<>(base.objects());
    sources.addAll(added.objects());
    List<SchemaObject> objects = new ArrayList<>();
    objectRuns.forEach(run -> objects.addAll(sources.subList(run.startIndex(), run.endIndex())));
    return additions.withCatalog(
        new Catalog(
            added.version(),
            added.nextKeySpaceId(),
            applyChanges(base.tables(), removedTableIds, added.tables()),
            applyChanges(base.views(), removedViewNames, added.views()),
            objects));
  }

  Bytes encode() {
    BytesWriter writer = new BytesWriter().writeVarInt(MARKER);
    CODEC.write(writer, this);
    return writer.toBytes();
  }

  /** Returns null if {@code announcement} has a whole catalog. */
  static @Nullable CatalogDelta tryDecode(Bytes announcement) {
    BytesReader reader = new BytesReader(announcement);
    return reader.readVarInt() == MARKER ? CODEC.read(reader) : null;
  }

  private static int computeChecksum(List<SchemaObject> objects) {
    CRC32C checksum = new CRC32C();
    checksum.update(Codec.of(Catalog.class).encode(Catalog.EMPTY.withObjects(objects)).unwrap());
    return (int) checksum.getValue();
  }

  private static <K, V> Map<K, V> selectChanged(Map<K, V> base, Map<K, V> target) {
    Map<K, V> changed = new LinkedHashMap<>(target);
    base.forEach(changed::remove);
    return changed;
  }

  private static <K> List<K> listRemovedKeys(Map<K, ?> base, Map<K, ?> target) {
    return base.keySet().stream().filter(key -> !target.containsKey(key)).toList();
  }

  private static <K, V> Map<K, V> applyChanges(
      Map<K, V> base, List<K> removedKeys, Map<K, V> changed) {
    Map<K, V> result = new LinkedHashMap<>(base);
    removedKeys.forEach(result::remove);
    result.putAll(changed);
    return Collections.unmodifiableMap(result);
  }

  private static <K> boolean haveSameOrder(Map<K, ?> first, Map<K, ?> second) {
    return List.copyOf(first.keySet()).equals(List.copyOf(second.keySet()));
  }
}
