package dev.muro.exec.exchange;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Invariants;
import dev.muro.exec.column.BatchCodec;
import dev.muro.exec.column.ColumnBatch;
import dev.muro.exec.operator.ColumnOperator;
import org.jspecify.annotations.Nullable;

/** Converts column batches to pages and back. It keeps its buffers, and is not thread-safe. */
public final class PageCodec {
  /**
   * Bit-packed numbers seldom shrink further. After a page that has not, this many are not tried.
   */
  private static final int SKIPPED_PAGE_COUNT = 31;

  private static final double MAX_USEFUL_RATIO = 0.9;

  private final BatchCodec codec = new BatchCodec();
  private final BytesWriter writer = new BytesWriter();
  private @Nullable ColumnBatch decoded;
  private int pagesToSkip;

  /** Returns an operator with the rows of {@code pages}. */
  public static ColumnOperator decodePages(PageSource pages) {
    PageCodec decoder = new PageCodec();
    return () -> {
      Page page = pages.readPage();
      return page == null ? null : decoder.decodePage(page);
    };
  }

  /** Returns the rows of {@code page}, which are valid until the next call. */
  public ColumnBatch decodePage(Page page) {
    decoded = codec.readBatch(Compression.decompress(page.data()).unwrap(), decoded);
    Invariants.check(
        decoded.getRowCount() == page.rowCount(), "a page decodes to another row count");
    return decoded;
  }

  /** Encodes {@code batch}, and also tries zstd if it {@code crossesWideArea}. */
  Page encodePage(ColumnBatch batch, boolean crossesWideArea) {
    writer.clear();
    codec.writeBatch(writer, batch);
    if (!crossesWideArea || pagesToSkip-- > 0) {
      return new Page(batch.getRowCount(), Compression.store(writer.toBytes()));
    }
    Bytes data = Compression.compress(writer.toBytes());
    pagesToSkip = data.length() > MAX_USEFUL_RATIO * writer.size() ? SKIPPED_PAGE_COUNT : 0;
    return new Page(batch.getRowCount(), data);
  }
}
