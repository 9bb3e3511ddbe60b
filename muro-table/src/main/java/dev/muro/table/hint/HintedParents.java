package dev.muro.table.hint;

import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.table.IndexKeys;
import dev.muro.table.read.IndexRange;
import dev.muro.table.read.RecentRows;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of a seek whose parent suffix is an unverified hint. The cursor reads the parent rows
 * in the same round as these ranges, and discards the results of a range whose hint was wrong. Only
 * snapshots do this, since a transaction would lock the range under a wrong hint.
 */
public final class HintedParents {
  private record HintedRange(int rangeIndex, IndexRange range, Bytes parentKey) {}

  private final TableDescriptor parent;
  private final IndexDescriptor primaryIndex;
  private final KeyHints hints;
  private final Map<Bytes, List<HintedRange>> rangesBySuffix = new LinkedHashMap<>();

  public HintedParents(TableDescriptor parent, KeyHints hints) {
    this.parent = parent;
    this.primaryIndex = parent.findUniqueIndex(parent.primaryKey()).orElseThrow();
    this.hints = hints;
  }

  /** Returns whether {@code parent} needs hints, and one read of a storage key verifies each. */
  public static boolean canVerify(TableDescriptor parent) {
    return !parent.isKeyedByPrimaryKey() && !parent.layout().hasWholeSlices();
  }

  /** Returns the hinted suffix of the parent of {@code range}, which is then due to be verified. */
  public @Nullable Bytes predictSuffix(int rangeIndex, IndexRange range) {
    if (primaryIndex.kind() != IndexDescriptor.Kind.GLOBAL) {
      return null;
    }
    List<Object> key = range.values().subList(0, parent.primaryKey().size());
    List<Object> indexValues = new ArrayList<>(key.size());
    primaryIndex.columns().forEach(id -> indexValues.add(key.get(parent.primaryKey().indexOf(id))));
    Bytes suffix = hints.findSuffix(IndexKeys.encodePrefix(primaryIndex, Bytes.EMPTY, indexValues));
    if (suffix != null) {
      rangesBySuffix
          .computeIfAbsent(suffix, _ -> new ArrayList<>(1))
          .add(new HintedRange(rangeIndex, range, KeyCodec.encode(key.toArray())));
    }
    return suffix;
  }

  /** Appends one read per hinted parent row to {@code requests}. */
  public void appendRequests(List<ReadRequest> requests) {
    for (Bytes suffix : rangesBySuffix.keySet()) {
      requests.add(new ReadRequest.Get(StorageKeys.createKey(parent.id(), suffix)));
    }
  }

  /** Returns the ranges with a wrong hint, by index, given the results of the appended reads. */
  public SortedMap<Integer, IndexRange> findWrongRanges(List<ReadResult> results) {
    Map<Bytes, Bytes> keysBySuffix = new HashMap<>();
    for (ReadResult result : results) {
      for (KeyValue row : result.rows()) {
        keysBySuffix.put(
            StorageKeys.getSuffix(row.key()), RecentRows.encodePrimaryKey(parent, row));
      }
    }
    SortedMap<Integer, IndexRange> wrongRanges = new TreeMap<>();
    rangesBySuffix.forEach(
        (suffix, ranges) -> {
          for (HintedRange hinted : ranges) {
            if (!hinted.parentKey().equals(keysBySuffix.get(suffix))) {
              wrongRanges.put(hinted.rangeIndex(), hinted.range());
            }
          }
        });
    return wrongRanges;
  }
}
