package dev.muro.engine.feed;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.table.IndexKeys;
import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns the histories of parts into changes of whole rows, in no particular order. */
final class RowAssembler {
  /** A row with a change, and the histories of its parts so far. An absent part has none. */
  private static final class PendingRow {
    final SliceSource source;
    final @Nullable ValueHistory[] parts;

    /** The column groups whose histories were in the page that has named the row. */
    final BitSet pagedGroups = new BitSet();

    int missingCount;

    PendingRow(SliceSource source) {
      this.source = source;
      parts = new ValueHistory[source.keySpaceIds().size()];
    }
  }

  private record Part(SliceSource source, int group) {}

  private final HistoryFetcher fetcher;
  private final TimestampRange range;
  private final Consumer<RowChange> consumer;

  RowAssembler(HistoryFetcher fetcher, TimestampRange range, Consumer<RowChange> consumer) {
    this.fetcher = fetcher;
    this.range = range;
    this.consumer = consumer;
  }

  /** Finds the changes of {@code sources} in the range. Blocks. */
  void collectChanges(List<SliceSource> sources) {
    // A slice whose column groups have changed is replaced by one with some of the same key spaces.
    collectSlices(sources.stream().filter(source -> !source.isReplaced()).toList(), false);
    collectSlices(sources.stream().filter(source -> source.before() == null).toList(), true);
    collectSlices(sources.stream().filter(source -> source.after() == null).toList(), true);
  }

  private void collectSlices(List<SliceSource> sources, boolean areReplaced) {
    Map<Integer, Part> partsByKeySpace = new HashMap<>();
    List<Span> spans = new ArrayList<>();
    for (SliceSource source : sources) {
      for (int group = 0; group < source.keySpaceIds().size(); group++) {
        int keySpaceId = source.keySpaceIds().get(group);
        partsByKeySpace.put(keySpaceId, new Part(source, group));
        if (group == 0 || (!areReplaced && source.needsGroup(group))) {
          spans.add(StorageKeys.createSpan(keySpaceId));
        }
      }
    }
    fetcher.visitHistories(spans, range, areReplaced, page -> addPage(page, partsByKeySpace));
  }

  private void addPage(List<ValueHistory> page, Map<Integer, Part> partsByKeySpace) {
    // By the key in column group 0.
    Map<Bytes, PendingRow> rows = new LinkedHashMap<>();
    for (ValueHistory history : page) {
      Part part = requireNonNull(partsByKeySpace.get(StorageKeys.getKeySpaceId(history.key())));
      PendingRow row =
          rows.computeIfAbsent(
              translateKey(history.key(), part.source(), 0), _ -> new PendingRow(part.source()));
      row.parts[part.group()] = history;
      row.pagedGroups.set(part.group());
    }
    List<Span> missingKeys = new ArrayList<>();
    rows.forEach(
        (key, row) -> {
          for (int group = 0; group < row.parts.length; group++) {
            if (row.parts[group] == null && row.source.needsGroup(group)) {
              missingKeys.add(Span.ofKey(translateKey(key, row.source, group)));
              row.missingCount++;
            }
          }
        });
    // A row leaves as soon as it is complete, since its other parts can be far larger.
    fetcher.visitHistories(
        missingKeys,
        range,
        true,
        siblings -> {
          for (ValueHistory history : siblings) {
            Part part =
                requireNonNull(partsByKeySpace.get(StorageKeys.getKeySpaceId(history.key())));
            Bytes key = translateKey(history.key(), part.source(), 0);
            PendingRow row = requireNonNull(rows.get(key));
            row.parts[part.group()] = history;
            if (--row.missingCount == 0) {
              rows.remove(key);
              addChanges(row);
            }
          }
        });
    rows.values().forEach(this::addChanges);
  }

  private static Bytes translateKey(Bytes key, SliceSource source, int group) {
    int keySpaceId = source.keySpaceIds().get(group);
    return StorageKeys.getKeySpaceId(key) == keySpaceId
        ? key
        : StorageKeys.createKey(keySpaceId, StorageKeys.getSuffix(key));
  }

  /**
   * Several pages can name a row. The change at a timestamp belongs to the page that has the first
   * column group with a version at it.
   */
  private void addChanges(PendingRow row) {
    if (row.source.isReplaced()) {
      addChange(row, range.last());
      return;
    }
    Set<Long> timestamps = new HashSet<>();
    for (int group = 0; group < row.parts.length; group++) {
      ValueHistory part = row.parts[group];
      for (ValueHistory.Version version :
          part == null ? List.<ValueHistory.Version>of() : part.versions()) {
        if ((row.parts.length == 1 || timestamps.add(version.timestamp()))
            && row.pagedGroups.get(group)) {
          addChange(row, version.timestamp());
        }
      }
    }
  }

  private void addChange(PendingRow row, long timestamp) {
    addImage(row.source.before(), row, timestamp, false);
    addImage(row.source.after(), row, timestamp, true);
  }

  private void addImage(
      SliceSource.@Nullable Decoder decoder, PendingRow pending, long timestamp, boolean isNew) {
    @Nullable Object[] row =
        decoder == null
            ? null
            : decoder.decodeRow(pending.parts, isNew ? timestamp : timestamp - 1);
    if (decoder != null && row != null) {
      PublishedSchema.Target target = decoder.getTarget();
      Bytes primaryKey =
          KeyCodec.encode(IndexKeys.selectValues(row, target.table().primaryKey()).toArray());
      consumer.accept(
          new RowChange(
              timestamp, 0, target.ordinal(), primaryKey, isNew ? null : row, isNew ? row : null));
    }
  }
}
