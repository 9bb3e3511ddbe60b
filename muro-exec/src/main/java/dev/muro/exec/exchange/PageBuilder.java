package dev.muro.exec.exchange;

import dev.muro.exec.column.ColumnBatch;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the rows for one receiver into pages of about {@link Page#TARGET_BYTES}. */
public final class PageBuilder {
  private static final int MAX_ROW_COUNT = 4096;

  /** A task has one builder per partition, so wide rows must not fill the heap. */
  private static final long MAX_HEAP_BYTES = 256 * 1024;

  private final PageCodec codec;
  private final boolean crossesWideArea;
  private final Consumer<Page> sink;
  private @Nullable ColumnBatch rows;

  /** Follows the encoded size of the last rows. */
  private int targetRowCount = MAX_ROW_COUNT / 2;

  /** Creates a builder whose pages go to {@code sink}, and are never empty. */
  public PageBuilder(PageCodec codec, boolean crossesWideArea, Consumer<Page> sink) {
    this.codec = codec;
    this.crossesWideArea = crossesWideArea;
    this.sink = sink;
  }

  /** Appends {@code count} rows of {@code source}: those at {@code indexes}, or else the first. */
  public void appendRows(ColumnBatch source, int @Nullable [] indexes, int count) {
    if (rows == null) {
      rows = new ColumnBatch(source.getWidth());
    }
    rows.appendRows(source, indexes, count);
    if (rows.getRowCount() >= targetRowCount || rows.estimateHeapBytes() > MAX_HEAP_BYTES) {
      flushPage();
    }
  }

  /** Sends the rows that have been collected. */
  public void flushPage() {
    ColumnBatch batch = rows;
    if (batch == null || batch.getRowCount() == 0) {
      return;
    }
    int rowCount = batch.getRowCount();
    Page page = codec.encodePage(batch, crossesWideArea);
    targetRowCount =
        Math.clamp((long) rowCount * Page.TARGET_BYTES / page.getSizeBytes(), 1, MAX_ROW_COUNT);
    if (rowCount == 1 || page.getSizeBytes() < 2 * Page.TARGET_BYTES) {
      sink.accept(page);
    } else {
      ColumnBatch part = new ColumnBatch(batch.getWidth());
      for (int start = 0; start < rowCount; start += targetRowCount) {
        int[] indexes =
            IntStream.range(start, Math.min(rowCount, start + targetRowCount)).toArray();
        part.gather(batch, indexes, indexes.length);
        sink.accept(codec.encodePage(part, crossesWideArea));
      }
    }
    if (batch.estimateHeapBytes() > MAX_HEAP_BYTES) {
      rows = null;
    }
    batch.clear();
  }
}
