package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Span;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.mvcc.VersionCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of entries in key order. Only its {@link SegmentIndex} is in memory, and each
 * read verifies the checksum of its page. Thread-safe.
 *
 * <pre>
 * (documents, block)..., filter pages, index, trailer: the index's address and the magic number
 * </pre>
 *
 * <p>A read with {@code mayBlock} false throws {@link ColdReadException} unless the page cache has
 * its bytes.
 */
public final class SegmentFile implements AutoCloseable {
  /** "MuroSeg1". The last character is the version of the format. */
  static final long MAGIC_NUMBER = 0x4D75726F53656731L;

  private static final int TRAILER_CONTENT_BYTES = 2 * Long.BYTES;

  /** Turns an error of a read into the exception to throw, and reports corruption. */
  @FunctionalInterface
  public interface FailureTranslator {
    StoreException reportFailure(String message, Exception failure);
  }

  /** Null for an inline segment. */
  private final @Nullable Path path;

  private final @Nullable PositionalFile file;
  private final byte @Nullable [] inlineContent;
  private final FailureTranslator failures;
  private final long sizeBytes;
  private final SegmentIndex index;

  /** Why the index could not be read, if so. Every read then fails. */
  private final @Nullable CorruptDataException indexDamage;

  /** Opens {@code path} and reads its index. Blocking. */
  public SegmentFile(Path path, FailureTranslator failures) {
    this.path = path;
    this.failures = failures;
    file = new PositionalFile(path);
    inlineContent = null;
    indexDamage = null;
    try {
      sizeBytes = Files.size(path);
      index = readIndex();
    } catch (NoSuchFileException e) {
      throw reportFailure(new CorruptDataException("file " + path + " is missing", e));
    } catch (IOException e) {
      throw reportFailure(e);
    } finally {
      // The descriptors go to the files that are read.
      file.close();
    }
  }

  /**
   * Opens a segment in memory, such as an {@link RunInliner inline} one. It keeps {@code content}.
   */
  public SegmentFile(byte[] content, FailureTranslator failures) {
    this.failures = failures;
    path = null;
    file = null;
    inlineContent = content;
    indexDamage = null;
    sizeBytes = content.length;
    try {
      index = readIndex();
    } catch (IOException e) {
      throw reportFailure(e);
    }
  }

  private SegmentFile(Path path, FailureTranslator failures, CorruptDataException indexDamage) {
    this.path = path;
    this.failures = failures;
    this.indexDamage = indexDamage;
    file = null;
    inlineContent = null;
    sizeBytes = path.toFile().length();
    index = SegmentIndex.createPlaceholder(VersionCodec.getNewestRange(Span.ALL));
  }

  /**
   * Like the constructor, but if the index of an existing file is damaged, it reports that and
   * returns a segment whose reads all fail. A store can then still serve its other ranges.
   */
  static SegmentFile openDespiteDamage(Path path, FailureTranslator failures) {
    try {
      return new SegmentFile(path, failures);
    } catch (StoreException e) {
      if (!(e.getCause() instanceof CorruptDataException damage) || !Files.exists(path)) {
        throw e;
      }
      return new SegmentFile(path, failures, damage);
    }
  }

  boolean hasDamagedIndex() {
    return indexDamage != null;
  }

  private void checkIndex() {
    if (indexDamage != null) {
      throw reportFailure(indexDamage);
    }
  }

  private SegmentIndex readIndex() throws IOException {
    long trailerOffset = sizeBytes - TRAILER_CONTENT_BYTES - PageWriter.CHECKSUM_BYTES;
    if (trailerOffset < 0 || sizeBytes > Integer.MAX_VALUE) {
      throw new CorruptDataException(describeSource() + " has the invalid size " + sizeBytes);
    }
    ByteBuffer trailer =
        ByteBuffer.wrap(
            readPage(PageWriter.createAddress((int) trailerOffset, TRAILER_CONTENT_BYTES), true));
    long indexAddress = trailer.getLong();
    if (trailer.getLong() != MAGIC_NUMBER) {
      throw new IOException(describeSource() + " has an unknown format");
    }
    return new SegmentIndex(new BytesReader(Bytes.wrap(readPage(indexAddress, true))));
  }

  public Path getPath() {
    return requireNonNull(path, "an inline segment has no path");
  }

  boolean isInline() {
    return inlineContent != null;
  }

  byte[] getInlineContent() {
    return requireNonNull(inlineContent);
  }

  String describeSource() {
    return path == null ? "a segment in memory" : "file " + path;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public int getRowCount() {
    return index.getRowCount();
  }

  /** Returns the smallest range that has all keys. */
  public Span getKeyRange() {
    return new Span(index.getFirstKey(0), index.getFirstKey(index.getBlockCount()));
  }

  /** Returns a random identifier that only this segment and its copies have. */
  public UUID getIdentity() {
    return index.getIdentity();
  }

  /**
   * Returns the highest timestamp of the entries if each is a single version with a value, and
   * otherwise {@link Long#MAX_VALUE}.
   */
  public long getNewestTimestamp() {
    return index.getNewestTimestamp();
  }

  /** Returns all bytes of the file, after verifying the checksums of that copy. Blocking. */
  public byte[] readContent() {
    checkIndex();
    byte[] content = new byte[(int) sizeBytes];
    try {
      var _ = requireNonNull(file).tryRead(0, content, content.length, true);
    } catch (IOException e) {
      throw reportFailure(e);
    }
    new SegmentFile(
            content, (message, e) -> failures.reportFailure(message + ", read from " + path, e))
        .verifyPages();
    return content;
  }

  SegmentIndex getIndex() {
    return index;
  }

  /** Estimates the bytes that {@code range} takes, at the granularity of a block. */
  long estimateSizeBytes(Span range) {
    long blockBytes =
        index.estimateBytesBelow(range.end()) - index.estimateBytesBelow(range.start());
    return blockBytes * sizeBytes / index.getFilter().offset();
  }

  /** Returns the value of {@code key}, or null if it is absent. */
  public @Nullable Bytes get(Bytes key, boolean mayBlock) {
    checkIndex();
    if (index.getBounds().excludesKey(key) || !passesFilter(key, mayBlock)) {
      return null;
    }
    try (SegmentBlock block = SegmentBlock.acquire()) {
      block.load(this, index.findBlock(key), mayBlock);
      int row = block.findRow(key);
      return row < block.getRowCount() && block.compareKey(row, key) == 0
          ? block.readValue(row)
          : null;
    }
  }

  boolean passesFilter(Bytes key, boolean mayBlock) {
    int hash = FilterPages.computeHash(key);
    return FilterPages.mayContain(
        readPage(index.getFilter().findPageAddress(hash), mayBlock), hash);
  }

  /** Opens an iterator, which reads nothing before its first step. */
  public StoreIterator openIterator(Span range, Direction direction, boolean mayBlock) {
    return new SegmentIterator(this, range, direction, mayBlock);
  }

  /**
   * Reads the whole file, and checks that it has the entries that were written. Returns false once
   * {@code mayContinue} does. Blocking.
   */
  boolean tryVerifyContent(BooleanSupplier mayContinue) {
    int checksum = 0;
    try (StoreIterator entries = openIterator(getKeyRange(), Direction.FORWARD, true)) {
      for (int count = 0; entries.next(); count++) {
        if (count % SegmentWriter.ENTRIES_PER_STEP == 0 && !mayContinue.getAsBoolean()) {
          return false;
        }
        checksum +=
            SegmentWriter.computeEntryChecksum(
                FilterPages.computeHash(entries.getKey()), entries.getValue());
      }
    }
    if (checksum != index.getContentChecksum()) {
      throw reportFailure(
          new CorruptDataException(
              "the entries of " + describeSource() + " have a wrong checksum"));
    }
    verifyFilter();
    return true;
  }

  /** Verifies the checksum of each page, without decoding the entries. Blocking. */
  public void verifyPages() {
    try (SegmentBlock block = SegmentBlock.acquire()) {
      for (int blockIndex = 0; blockIndex < index.getBlockCount(); blockIndex++) {
        block.load(this, blockIndex, true);
        block.visitDocuments(address -> readPage(address, true));
      }
    }
    verifyFilter();
  }

  private void verifyFilter() {
    for (int pageIndex = 0; pageIndex < index.getFilter().pageCount(); pageIndex++) {
      readPage(index.getFilter().getPageAddress(pageIndex), true);
    }
  }

  /**
   * Like {@link #verifyPages} for the file {@code path}, which it first drops from the page cache.
   */
  public static void verifyOnDevice(Path path) throws IOException {
    PositionalFile cached = new PositionalFile(path);
    cached.evictPages();
    cached.close();
    try (SegmentFile segment = new SegmentFile(path, StoreException::new)) {
      segment.verifyPages();
    } catch (StoreException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  Bytes readDocument(long address, boolean mayBlock) {
    return Documents.decodeDocument(
        readPage(address, mayBlock), PageWriter.getContentLength(address));
  }

  byte[] readPage(long address, boolean mayBlock) {
    byte[] page = new byte[PageWriter.getContentLength(address) + PageWriter.CHECKSUM_BYTES];
    readPage(address, page, mayBlock);
    return page;
  }

  /** Reads the content and the checksum of a page into {@code output}, and verifies them. */
  void readPage(long address, byte[] output, boolean mayBlock) {
    checkIndex();
    int offset = PageWriter.getOffset(address);
    int contentLength = PageWriter.getContentLength(address);
    int length = contentLength + PageWriter.CHECKSUM_BYTES;
    try {
      if (file == null) {
        System.arraycopy(getInlineContent(), offset, output, 0, length);
      } else if (!file.tryRead(offset, output, length, mayBlock)) {
        throw new ColdReadException("a page of a segment is not in memory", null);
      }
      if (ByteBuffer.wrap(output).getInt(contentLength)
          != PageWriter.computeChecksum(output, address)) {
        throw new CorruptDataException(
            "wrong checksum at offset " + offset + " of " + describeSource());
      }
    } catch (IOException e) {
      throw reportFailure(e);
    }
  }

  private StoreException reportFailure(IOException failure) {
    return failures.reportFailure("cannot read a segment: " + failure.getMessage(), failure);
  }

  /** Releases the descriptor. No read may run meanwhile. */
  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }
}
