package dev.muro.exec.modify;

import static java.util.Objects.requireNonNull;

import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.TableDescriptor;
import dev.muro.exec.operator.TaskContext;
import dev.muro.table.write.TableWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the referencing and referenced rows for the {@link QueuedEvent.KeyEvent}s of one group of
 * entries.
 */
final class ReferenceLookups implements AutoCloseable {
  /** The events that share their reads. */
  private record Subject(int sourceId, String keyName, boolean isCheck, boolean changesRows) {
    static Subject of(QueuedEvent.KeyEvent event) {
      return new Subject(
          event.getSource().id(),
          event.getKey().name(),
          event instanceof QueuedEvent.KeyCheck,
          event instanceof QueuedEvent.KeyRemoval removal
              && removal.reference().action().changesRows());
    }
  }

  private record CacheKey(Subject subject, boolean hasReferencedRows) {}

  private final WritePipeline pipeline;
  private final TaskContext context;
  private final List<QueuedEvent.Entry> entries;
  private final Runnable pendingRowWriter;
  private final Map<Subject, List<List<Object>>> keysBySubject = new HashMap<>();

  /** For each entry, the index of its key in {@link #keysBySubject}. */
  private final int[] keyIndexes;

  private final Map<CacheKey, KeyedRowCache> caches = new LinkedHashMap<>();

  ReferenceLookups(
      WritePipeline pipeline,
      TaskContext context,
      List<QueuedEvent.Entry> entries,
      Runnable pendingRowWriter) {
    this.pipeline = pipeline;
    this.context = context;
    this.entries = entries;
    this.pendingRowWriter = pendingRowWriter;
    this.keyIndexes = new int[entries.size()];
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).event() instanceof QueuedEvent.KeyEvent event) {
        List<List<Object>> keys =
            keysBySubject.computeIfAbsent(Subject.of(event), _ -> new ArrayList<>());
        keyIndexes[index] = keys.size();
        keys.add(entries.get(index).getKeyValues());
      }
    }
  }

  /**
   * Visits the rows that reference the key of an entry. For an action they are locked exclusively.
   */
  void visitReferencingRows(int entryIndex, Consumer<@Nullable Object[]> visitor) {
    visitRows(entryIndex, false, visitor);
  }

  /** Returns whether a row that meets {@code condition} references the key of an entry. */
  boolean hasReferencingRow(int entryIndex, Predicate<@Nullable Object[]> condition) {
    return hasRow(entryIndex, false, condition);
  }

  void visitReferencedRow(int entryIndex, Consumer<@Nullable Object[]> visitor) {
    visitRows(entryIndex, true, visitor);
  }

  boolean hasReferencedRow(int entryIndex) {
    return hasRow(entryIndex, true, _ -> true);
  }

  /** As {@link KeyedRowCache#getNextStage}, for the rows that reference the key of an entry. */
  long getNextStage(int entryIndex) {
    KeyedRowCache cache =
        caches.get(
            new CacheKey(
                Subject.of((QueuedEvent.KeyEvent) entries.get(entryIndex).event()), false));
    return cache == null ? 0 : cache.getNextStage(keyIndexes[entryIndex]);
  }

  /** As {@link KeyedRowCache#applyChange}, for all rows of {@code table}. */
  void applyChange(
      TableDescriptor table,
      @Nullable Object[] oldRow,
      @Nullable Object @Nullable [] newRow,
      long stage) {
    for (KeyedRowCache cache : caches.values()) {
      if (cache.getTable().id() == table.id()) {
        cache.applyChange(oldRow, newRow, stage);
      }
    }
  }

  @Override
  public void close() {
    caches.values().forEach(KeyedRowCache::close);
  }

  private boolean hasRow(
      int entryIndex, boolean isReferenced, Predicate<@Nullable Object[]> condition) {
    boolean[] isFound = {false};
    visitRows(entryIndex, isReferenced, row -> isFound[0] = isFound[0] || condition.test(row));
    return isFound[0];
  }

  private void visitRows(
      int entryIndex, boolean isReferenced, Consumer<@Nullable Object[]> visitor) {
    QueuedEvent.KeyEvent event = (QueuedEvent.KeyEvent) entries.get(entryIndex).event();
    KeyedRowCache cache =
        caches.computeIfAbsent(
            new CacheKey(Subject.of(event), isReferenced), key -> createCache(event, key));
    cache.visitRows(
        keyIndexes[entryIndex], pipeline.getNestedWriteCount(cache.getTable()), visitor);
  }

  private KeyedRowCache createCache(QueuedEvent.KeyEvent event, CacheKey cacheKey) {
    ForeignKey key = event.getKey();
    TableWriter writer =
        pipeline.openWriter(WriteStrategy.Shape.GENERAL, null, context.evaluation());
    boolean isReferenced = cacheKey.hasReferencedRows();
    KeyedRowCache.Loader loader =
        isReferenced
            ? (keys, consumer) -> writer.findReferencedRows(key, keys).forEach(consumer)
            : (keys, consumer) ->
                writer
                    .seekReferencingRows(
                        event.getSource(), key, keys, cacheKey.subject().changesRows())
                    .forEachPage(
                        rows -> {
                          context.host().checkCancellation();
                          rows.forEach(consumer);
                        });
    return new KeyedRowCache(
        isReferenced ? pipeline.getCatalog().getTable(key.referencedTableId()) : event.getSource(),
        isReferenced ? key.referencedColumns() : key.columns(),
        requireNonNull(keysBySubject.get(cacheKey.subject())),
        loader,
        pendingRowWriter,
        context.memory());
  }
}
