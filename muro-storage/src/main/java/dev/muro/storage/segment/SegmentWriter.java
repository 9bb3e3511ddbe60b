package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Invariants;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.mvcc.VersionCodec;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes a {@link SegmentFile}. The caller deletes an unfinished one. Not thread-safe. */
public final class SegmentWriter implements AutoCloseable {
  /** Long work asks after this many entries whether it may continue. */
  static final int ENTRIES_PER_STEP = 64;

  /** A seal encodes the rows of a shorter inline segment again, together with the next ones. */
  private static final int MIN_COPIED_ROW_COUNT = BlockBuilder.MAX_ROW_COUNT * 3 / 8;

  /** Unless it has this size, as a few documents have. */
  private static final int MIN_COPIED_BYTES = 16 << 10;

  /** Null when writing a file. */
  private final @Nullable ByteArrayOutputStream inlineContent;

  private final PageWriter pages;
  private final Documents.Writer documents;
  private final IntList keyHashes = new IntArrayList();
  private final BytesWriter page = new BytesWriter();
  private BlockBuilder block;
  private SegmentIndex.Builder index = new SegmentIndex.Builder();
  private KeyBounds bounds = new KeyBounds();
  private int contentChecksum;
  private long newestTimestamp;
  private @Nullable Bytes lastKey;
  private long entryBytes;

  /** Creates the file {@code path}, which must not exist. */
  public SegmentWriter(Path path) throws IOException {
    this(new PageWriter(path), null);
  }

  private SegmentWriter(PageWriter pages, @Nullable ByteArrayOutputStream inlineContent) {
    this.pages = pages;
    this.inlineContent = inlineContent;
    documents = new Documents.Writer(pages);
    block = new BlockBuilder(documents);
  }

  /** Returns a writer for any number of calls of {@link #encodeInline}. It needs no closing. */
  static SegmentWriter createInline() {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    return new SegmentWriter(new PageWriter(content), content);
  }

  /** Encodes and verifies a segment of the ascending {@code keys}, in memory. */
  SegmentFile encodeInline(List<Bytes> keys, List<Bytes> values) throws IOException {
    requireNonNull(inlineContent).reset();
    pages.resetOffset();
    keyHashes.clear();
    block = block.getRowCount() == 0 ? block : new BlockBuilder(documents);
    index = new SegmentIndex.Builder();
    bounds = new KeyBounds();
    contentChecksum = 0;
    newestTimestamp = 0;
    lastKey = null;
    // Equal blocks, since a short last one would stay short in the file.
    int blockRowCount =
        Math.ceilDiv(keys.size(), Math.ceilDiv(keys.size(), BlockBuilder.MAX_ROW_COUNT));
    for (int row = 0; row < keys.size(); row++) {
      addEntry(keys.get(row), values.get(row));
      if (block.getRowCount() == blockRowCount) {
        writeBlock();
      }
    }
    finishFile();
    documents.close();
    SegmentFile segment = new SegmentFile(inlineContent.toByteArray(), StoreException::new);
    var _ = segment.tryVerifyContent(() -> true);
    return segment;
  }

  /** Returns what {@link #copyBlocks} needs of the last segment, or null if it is too short. */
  int @Nullable [] copyKeyHashes() {
    return getRowCount() < MIN_COPIED_ROW_COUNT && getSizeBytes() < MIN_COPIED_BYTES
        ? null
        : keyHashes.toIntArray();
  }

  /**
   * Writes the current entry of {@code entries} and the next ones to a new file, up to {@code
   * limits}. Returns the first key that it omits, or {@code end} after the last entry, or null once
   * {@code mayContinue} returns false.
   */
  public static @Nullable Bytes writeEntries(
      Path path,
      StoreIterator entries,
      Bytes end,
      SegmentLimits limits,
      BooleanSupplier mayContinue)
      throws IOException {
    try (SegmentWriter writer = new SegmentWriter(path)) {
      Bytes omittedKey = writer.addEntries(entries, end, limits, mayContinue);
      if (omittedKey != null) {
        writer.finishFile();
      }
      return omittedKey;
    }
  }

  /** Like {@link #writeEntries}, but appends to this file. */
  @Nullable Bytes addEntries(
      StoreIterator entries, Bytes end, SegmentLimits limits, BooleanSupplier mayContinue)
      throws IOException {
    boolean hasEntry = true;
    for (; hasEntry && !limits.isReachedBy(this); hasEntry = entries.next()) {
      if (getRowCount() % ENTRIES_PER_STEP == 0 && !mayContinue.getAsBoolean()) {
        return null;
      }
      addEntry(entries.getKey(), entries.getValue());
    }
    return hasEntry ? entries.getKey() : end;
  }

  /**
   * Returns an entry's term of the content checksum. That is a sum, so that the checksum of copied
   * segments follows from theirs.
   */
  static int computeEntryChecksum(int keyHash, Bytes value) {
    CRC32C checksum = new CRC32C();
    checksum.update(value.unwrap());
    return HashCommon.mix(HashCommon.mix(keyHash) + (int) checksum.getValue());
  }

  /** Appends an entry, whose {@code key} must be above all earlier ones. */
  public void addEntry(Bytes key, Bytes value) throws IOException {
    checkAscending(key);
    lastKey = key;
    entryBytes += key.length() + value.length();
    if (block.getRowCount() == 0) {
      index.startBlock(key);
      documents.startBlock();
    }
    block.addEntry(key, value, bounds);
    int keyHash = FilterPages.computeHash(key);
    keyHashes.add(keyHash);
    contentChecksum += computeEntryChecksum(keyHash, value);
    boolean isSingleValue =
        value.length() >= VersionCodec.HEADER_LENGTH && value.get(0) == VersionCodec.VALUE_KIND;
    newestTimestamp =
        isSingleValue
            ? Math.max(newestTimestamp, VersionCodec.decodeTimestamp(value))
            : Long.MAX_VALUE;
    if (block.isFull()) {
      writeBlock();
    }
  }

  private void checkAscending(Bytes key) {
    Invariants.check(lastKey == null || lastKey.compareTo(key) < 0, "keys must ascend");
  }

  /** Appends the blocks and documents of a {@code segment} that has its key hashes, as they are. */
  void copyBlocks(LiveSegment segment) throws IOException {
    SegmentIndex source = segment.getFile().getIndex();
    checkAscending(source.getFirstKey(0));
    if (block.getRowCount() > 0) {
      writeBlock();
    }
    try (SegmentBlock sourceBlock = SegmentBlock.acquire()) {
      for (int blockIndex = 0; blockIndex < source.getBlockCount(); blockIndex++) {
        long address = source.getBlockAddress(blockIndex);
        int shift = pages.getSizeBytes() - source.getStartOffset(blockIndex);
        if (PageWriter.getOffset(address) > source.getStartOffset(blockIndex)) {
          LongList documentAddresses = new LongArrayList();
          sourceBlock.load(segment.getFile(), blockIndex, true);
          sourceBlock.visitDocuments(documentAddresses::add);
          documentAddresses.sort(null);
          for (int position = 0; position < documentAddresses.size(); position++) {
            copyPage(segment.getFile(), documentAddresses.getLong(position), shift);
          }
        }
        index.startBlock(source.getFirstKey(blockIndex));
        index.finishBlock(copyPage(segment.getFile(), address, shift));
      }
    }
    Bytes endKey = source.getFirstKey(source.getBlockCount());
    lastKey = endKey.slice(0, endKey.length() - 1);
    bounds.addBounds(source.getBounds());
    keyHashes.addElements(keyHashes.size(), requireNonNull(segment.getKeyHashes()));
    contentChecksum += source.getContentChecksum();
    newestTimestamp = Math.max(newestTimestamp, source.getNewestTimestamp());
  }

  /**
   * Appends a page of {@code source}, which must move by {@code shift}, and returns its address.
   */
  private long copyPage(SegmentFile source, long address, int shift) throws IOException {
    Invariants.check(
        pages.getSizeBytes() == PageWriter.getOffset(address) + shift,
        "the pages of a block must be adjacent");
    page.clear();
    page.writeRaw(source.readPage(address, true), 0, PageWriter.getContentLength(address));
    return pages.writePage(page);
  }

  public int getRowCount() {
    return keyHashes.size();
  }

  /** Returns the size of the finished blocks and the documents. */
  public int getSizeBytes() {
    return pages.getSizeBytes();
  }

  /** Returns the size of the keys and values that were encoded, rather than copied. */
  long getEntryBytes() {
    return entryBytes;
  }

  /** Completes the file, which needs at least one entry, and makes its content durable. */
  public void finishFile() throws IOException {
    if (block.getRowCount() > 0) {
      writeBlock();
    }
    FilterPages filter = FilterPages.writePages(pages, keyHashes);
    long indexAddress =
        pages.writePage(
            index.encodeIndex(
                requireNonNull(lastKey, "the segment is empty").successor(),
                getRowCount(),
                contentChecksum,
                filter,
                bounds,
                newestTimestamp));
    pages.writePage(new BytesWriter().writeLong(indexAddress).writeLong(SegmentFile.MAGIC_NUMBER));
    pages.syncFile();
  }

  private void writeBlock() throws IOException {
    page.clear();
    block.finishBlock(page);
    index.finishBlock(pages.writePage(page));
  }

  @Override
  public void close() throws IOException {
    documents.close();
    pages.close();
  }
}
