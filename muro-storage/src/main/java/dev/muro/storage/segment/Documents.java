package dev.muro.storage.segment;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Invariants;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Long fields, which lie outside the blocks so that a read of other fields does not load them. A
 * document's page has its length, and its bytes, compressed if they are then fewer.
 */
final class Documents {
  static final int MIN_BYTES = 512;

  private static final int COMPRESSION_LEVEL = 1;

  /** A compression that saves less than this fraction is not worth the time of each read. */
  private static final int MIN_SAVING_DIVISOR = 8;

  private static final Cleaner CLEANER = Cleaner.create();

  /** Creating a context takes longer than decompressing a document. */
  private static final SmallPool<Decompressor> DECOMPRESSORS = new SmallPool<>(Decompressor::new);

  /** Frees its native context once the pool has dropped it. */
  private static final class Decompressor {
    final ZstdDecompressCtx context = new ZstdDecompressCtx();

    Decompressor() {
      CLEANER.register(this, context::close);
    }
  }

  private Documents() {}

  /** Appends documents to a file. Not thread-safe. */
  static final class Writer implements AutoCloseable {
    private final PageWriter pages;
    private final BytesWriter page = new BytesWriter();
    private byte[] compressed = {};
    private @Nullable ZstdCompressCtx compressor;
    private long baseAddress;

    Writer(PageWriter pages) {
      this.pages = pages;
    }

    /** Call it before the first document of each block. */
    void startBlock() {
      baseAddress = PageWriter.createAddress(pages.getSizeBytes(), 0);
    }

    /**
     * Returns the number of the cell: the {@link PageWriter#writePage address} of the page, from
     * the block's first document on. So a block and its documents can be copied to another offset.
     */
    long writeDocument(byte[] source, int start, int end) throws IOException {
      int length = end - start;
      int capacity = Math.toIntExact(Zstd.compressBound(length));
      compressed = compressed.length < capacity ? new byte[capacity] : compressed;
      if (compressor == null) {
        compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL);
      }
      int compressedLength =
          compressor.compressByteArray(compressed, 0, capacity, source, start, length);
      page.clear();
      page.writeInt(length);
      if (compressedLength < length - length / MIN_SAVING_DIVISOR) {
        page.writeRaw(compressed, 0, compressedLength);
      } else {
        page.writeRaw(source, start, length);
      }
      return pages.writePage(page) - baseAddress;
    }

    @Override
    public void close() {
      if (compressor != null) {
        compressor.close();
        compressor = null;
      }
    }
  }

  /** Decodes the verified {@code page}, whose content has {@code contentLength} bytes. */
  static Bytes decodeDocument(byte[] page, int contentLength) {
    int length = ByteBuffer.wrap(page).getInt();
    int storedLength = contentLength - Integer.BYTES;
    if (storedLength == length) {
      return Bytes.wrap(Arrays.copyOfRange(page, Integer.BYTES, contentLength));
    }
    byte[] document = new byte[length];
    Decompressor decompressor = DECOMPRESSORS.acquire();
    long decodedLength =
        decompressor.context.decompressByteArray(
            document, 0, length, page, Integer.BYTES, storedLength);
    DECOMPRESSORS.release(decompressor);
    Invariants.check(decodedLength == length, "a document does not have its %s bytes", length);
    return Bytes.wrap(document);
  }
}
