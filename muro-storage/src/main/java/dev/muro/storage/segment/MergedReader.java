package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads RocksDB on top of the segments as they are now. A read that a change of the extents has
 * overtaken is repeated, so it never waits for a seal. Thread-safe.
 *
 * @param database reads RocksDB
 * @param filteredDatabase may miss deletion markers, and so reads only outside the extents
 * @param mayBlock see {@link SegmentFile}
 */
public record MergedReader(
    SegmentManifest manifest, StoreReader database, StoreReader filteredDatabase, boolean mayBlock)
    implements StoreReader {
  @Override
  public @Nullable Bytes get(Bytes key) {
    if (manifest.getEmptyKeySpaces().containsKey(key)) {
      return null;
    }
    while (true) {
      SegmentSet set = manifest.getSet();
      Extent extent = set.findExtent(key);
      Bytes value;
      if (extent == null) {
        value = removeMarker(set, filteredDatabase.get(key));
      } else {
        set = manifest.acquireSet();
        try {
          value = readValue(set, database, key, mayBlock);
        } finally {
          set.release();
        }
      }
      if (manifest.isCurrent(set)) {
        return value;
      }
    }
  }

  @Override
  public List<@Nullable Bytes> getAll(List<Bytes> keys) {
    SegmentSet set = manifest.acquireSet();
    List<@Nullable Bytes> values;
    try {
      values = readValues(set, database, filteredDatabase, keys, mayBlock);
    } finally {
      set.release();
    }
    if (manifest.isCurrent(set)) {
      return values;
    }
    // A load changes the set with each commit, so a repetition of all keys might never end.
    SegmentSet current = manifest.getSet();
    List<@Nullable Bytes> checkedValues = new ArrayList<>(values);
    for (int index = 0; index < keys.size(); index++) {
      Bytes key = keys.get(index);
      if (!Objects.equals(set.findExtent(key), current.findExtent(key))
          || OverlayWriter.DELETION_MARKER.equals(values.get(index))) {
        checkedValues.set(index, get(key));
      }
    }
    return checkedValues;
  }

  @Override
  public StoreIterator openIterator(Span range, Direction direction) {
    if (manifest.getEmptyKeySpaces().containsRange(range)) {
      return EmptyKeySpaces.createIterator();
    }
    while (true) {
      SegmentSet set = manifest.getSet();
      StoreIterator iterator = tryOpenIterator(set, database, range, direction, mayBlock);
      if (iterator == null) {
        // Throws once the store is closed.
        manifest.acquireSet().release();
      } else if (manifest.isCurrent(set)) {
        return iterator;
      } else {
        iterator.close();
      }
    }
  }

  static @Nullable Bytes readValue(
      SegmentSet set, StoreReader database, Bytes key, boolean mayBlock) {
    Extent extent = set.findExtent(key);
    if (extent == null) {
      return removeMarker(set, database.get(key));
    }
    Bytes overlay = extent.segment().isOverlaid(key) ? database.get(key) : null;
    if (overlay == null) {
      return extent.segment().getFile().get(key, mayBlock);
    }
    return overlay.equals(OverlayWriter.DELETION_MARKER) ? null : overlay;
  }

  static List<@Nullable Bytes> readValues(
      SegmentSet set,
      StoreReader database,
      StoreReader filteredDatabase,
      List<Bytes> keys,
      boolean mayBlock) {
    if (set.getExtents().isEmpty() && !set.isTransient()) {
      return filteredDatabase.getAll(keys);
    }
    List<@Nullable Bytes> values = new ArrayList<>(keys.size());
    List<Bytes> unsealedKeys = new ArrayList<>();
    IntList unsealedIndexes = new IntArrayList();
    for (Bytes key : keys) {
      boolean isSealed = set.findExtent(key) != null;
      if (!isSealed) {
        unsealedKeys.add(key);
        unsealedIndexes.add(values.size());
      }
      values.add(isSealed ? readValue(set, database, key, mayBlock) : null);
    }
    List<@Nullable Bytes> unsealedValues = filteredDatabase.getAll(unsealedKeys);
    for (int index = 0; index < unsealedKeys.size(); index++) {
      values.set(unsealedIndexes.getInt(index), removeMarker(set, unsealedValues.get(index)));
    }
    return values;
  }

  private static @Nullable Bytes removeMarker(SegmentSet set, @Nullable Bytes value) {
    return set.isTransient() && OverlayWriter.DELETION_MARKER.equals(value) ? null : value;
  }

  /** Returns null if {@code set} is needed and has been released. */
  static @Nullable StoreIterator tryOpenIterator(
      SegmentSet set, StoreReader database, Span range, Direction direction, boolean mayBlock) {
    List<Extent> extents = set.listExtents(range);
    if (extents.isEmpty() && !set.isTransient()) {
      return database.openIterator(range, direction);
    }
    if (!set.tryAcquire()) {
      return null;
    }
    try {
      StoreIterator sealed = new ExtentIterator(set, extents, range, direction, mayBlock);
      return isOnlyInSegments(extents, range)
          ? sealed
          : new MergingIterator(database.openIterator(range, direction), sealed, direction);
    } catch (RuntimeException e) {
      set.release();
      throw e;
    }
  }

  private static boolean isOnlyInSegments(List<Extent> extents, Span range) {
    Bytes position = range.start();
    for (Extent extent : extents) {
      if (extent.range().start().compareTo(position) > 0 || extent.segment().isOverlaid(range)) {
        return false;
      }
      position = extent.range().end();
    }
    return position.compareTo(range.end()) >= 0;
  }
}
