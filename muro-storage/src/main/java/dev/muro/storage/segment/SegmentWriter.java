package dev.muro.storage.segment;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Invariants;
import dev.muro.storage.StoreIterator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Writes a {@link SegmentFile}. The caller deletes an unfinished one. Not thread-safe. */
public final class SegmentWriter implements AutoCloseable {
  /** Long work asks after this many entries whether it may continue. */
  static final int ENTRIES_PER_STEP = 64;

  private final PageWriter pages;
  private final Documents.Writer documents;
  private final BlockBuilder block;
  private final SegmentIndex.Builder index = new SegmentIndex.Builder();
  private final KeyBounds bounds = new KeyBounds();
  private final IntList keyHashes = new IntArrayList();
  private final CRC32C contentChecksum = new CRC32C();
  private final BytesWriter page = new BytesWriter();
  private @Nullable Bytes lastKey;
  private long entryBytes;

  /** Creates the file {@code path}, which must not exist. */
  public SegmentWriter(Path path) throws IOException {
    pages = new PageWriter(path);
    documents = new Documents.Writer(pages);
    block = new BlockBuilder(documents);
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
      boolean hasEntry = true;
      for (; hasEntry && !limits.isReachedBy(writer); hasEntry = entries.next()) {
        if (writer.getRowCount() % ENTRIES_PER_STEP == 0 && !mayContinue.getAsBoolean()) {
          return null;
        }
        writer.addEntry(entries.getKey(), entries.getValue());
      }
      writer.finishFile();
      return hasEntry ? entries.getKey() : end;
    }
  }

  static void updateContentChecksum(CRC32C checksum, Bytes key, Bytes value) {
    checksum.update(key.unwrap());
    checksum.update(key.length());
    checksum.update(value.unwrap());
  }

  /** Appends an entry, whose {@code key} must be above all earlier ones. */
  public void addEntry(Bytes key, Bytes value) throws IOException {
    Invariants.check(lastKey == null || lastKey.compareTo(key) < 0, "keys must ascend");
    lastKey = key;
    entryBytes += key.length() + value.length();
    if (block.getRowCount() == 0) {
      index.startBlock(key);
    }
    block.addEntry(key, value);
    bounds.addKey(key);
    keyHashes.add(FilterPages.computeHash(key));
    updateContentChecksum(contentChecksum, key, value);
    if (block.isFull()) {
      writeBlock();
    }
  }

  public int getRowCount() {
    return keyHashes.size();
  }

  /** Returns the size of the finished blocks and the documents. */
  public int getSizeBytes() {
    return pages.getSizeBytes();
  }

  /** Returns the size of the keys and values. */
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
                requireNonNull(lastKey, "the segment is empty"),
                getRowCount(),
                (int) contentChecksum.getValue(),
                filter,
                bounds));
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
