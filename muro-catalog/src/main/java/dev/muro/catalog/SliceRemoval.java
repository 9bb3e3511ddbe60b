package dev.muro.catalog;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.KeyCodec;
import dev.muro.types.format.TextFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Removes the rows of whole slices by replacing their key spaces. It reads no row. */
public final class SliceRemoval {
  private SliceRemoval() {}

  /**
   * Removes the rows of {@code tableName} whose slice column is below {@code boundText}, which must
   * be a bound of its slices. A time without a zone is UTC.
   */
  public static Catalog dropSlicesBelow(Catalog catalog, String tableName, String boundText) {
    TableDescriptor table = catalog.getIdleTable(tableName);
    TableLayout layout = table.layout();
    if (!layout.isSliced()) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" has no slices".formatted(tableName));
    }
    Bytes bound =
        KeyCodec.encode(
            TextFormat.parse(
                boundText,
                table.columns().get(layout.sliceColumn()).type(),
                EvaluationContext.EMPTY));
    int end = layout.findSlice(bound);
    if (!layout.slices().get(end).lowerBound().equals(bound)) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" is not a slice bound of table \"%s\"; %s"
              .formatted(
                  boundText,
                  tableName,
                  end == 0
                      ? "no bound is below it"
                      : "the next lower one is \"" + formatBound(layout, end) + "\""));
    }
    Catalog marked = RowRemoval.recordRemoval(catalog, tableName, false);
    return layout.partitioning() == null
        ? clearSlices(marked, table, new SliceRange(0, end))
        : clearEachSlice(marked, tableName, IntStream.range(0, end).boxed().toList());
  }

  private static String formatBound(TableLayout layout, int slice) {
    Object value = KeyCodec.decode(layout.slices().get(slice).lowerBound()).getFirst();
    return TextFormat.format(requireNonNull(value), ZoneOffset.UTC);
  }

  /** Empties the slices at {@code sliceIndexes}, and keeps their bounds. */
  static Catalog clearEachSlice(Catalog catalog, String tableName, List<Integer> sliceIndexes) {
    Catalog result = catalog;
    for (int slice : sliceIndexes) {
      result =
          clearSlices(result, result.getIdleTable(tableName), new SliceRange(slice, slice + 1));
    }
    return result;
  }

  /** Replaces the slices in {@code range}, at least one, by a single empty slice. */
  private static Catalog clearSlices(Catalog catalog, TableDescriptor table, SliceRange range) {
    checkRemovable(catalog, table);
    TableLayout layout = table.layout();
    List<TableLayout.Slice> slices = new ArrayList<>(layout.slices());
    List<TableLayout.Slice> removed = slices.subList(range.start(), range.end());
    boolean leavesKeys =
        SliceLocator.usesDirectory(table)
            && !removed.stream().allMatch(slice -> requireNonNull(slice.state()).coversAllKeys());
    TableLayout.Slice empty = createEmptySlice(table, removed.getFirst(), catalog.nextKeySpaceId());
    removed.clear();
    removed.add(empty);
    return catalog.putTable(
        table.withStorage(
            table.indexes(),
            new TableLayout(
                layout.columnGroups(),
                layout.sliceColumn(),
                List.copyOf(slices),
                leavesKeys || layout.mayHaveStaleKeys(),
                layout.partitioning())));
  }

  private static TableLayout.Slice createEmptySlice(
      TableDescriptor table, TableLayout.Slice model, int firstKeySpaceId) {
    int nextId = firstKeySpaceId;
    List<Integer> keySpaceIds = new ArrayList<>();
    while (keySpaceIds.size() < model.keySpaceIds().size()) {
      keySpaceIds.add(nextId++);
    }
    Map<Integer, Integer> indexKeySpaceIds = new LinkedHashMap<>();
    for (int indexId : model.indexKeySpaceIds().keySet()) {
      indexKeySpaceIds.put(indexId, nextId++);
    }
    return new TableLayout.Slice(
        model.lowerBound(),
        List.copyOf(keySpaceIds),
        Collections.unmodifiableMap(indexKeySpaceIds),
        table.hasGeneratedKey() ? SliceState.PROBED : SliceState.LISTED);
  }

  private static void checkRemovable(Catalog catalog, TableDescriptor table) {
    if (!table.layout().hasWholeSlices()) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the slices of table \"%s\" share their indexes; call muro.close_slices first"
              .formatted(table.name()));
    }
    for (IndexDescriptor index : table.indexes().subList(1, table.indexes().size())) {
      if (!table.layout().isIndexSliced(index)) {
        throw createUnsupportedError(
            table,
            (index.isValid() && index.unique()
                    ? "its unique index \"%s\" lacks the slice column"
                    : "its index \"%s\" is not sliced")
                .formatted(index.name()));
      }
    }
    for (TableDescriptor source : catalog.tables().values()) {
      TableDescriptor form = source.shadow() == null ? source : source.shadow().table();
      if (references(source, table) || references(form, table)) {
        throw createUnsupportedError(table, "table \"%s\" references it".formatted(source.name()));
      }
    }
  }

  private static boolean references(TableDescriptor source, TableDescriptor target) {
    ForeignKey parentKey = source.parentKey();
    return (parentKey != null && parentKey.referencedTableId() == target.id())
        || source.foreignKeys().stream().anyMatch(key -> key.referencedTableId() == target.id());
  }

  private static MuroException createUnsupportedError(TableDescriptor table, String reason) {
    return new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "cannot drop slices of table \"%s\", because %s".formatted(table.name(), reason));
  }
}
