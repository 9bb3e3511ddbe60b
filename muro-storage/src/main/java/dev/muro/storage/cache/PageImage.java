package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * All entries of {@code range}, as a {@link Page} stores them.
 *
 * <pre>
 * offsets of the n keys, the n values and the end (2 bytes each), keys, values
 * </pre>
 *
 * <p>Keys lack the common prefix of the range's bounds. They precede all values, so a search reads
 * few cache lines. A stored version is never empty, so an empty value stands for one that is too
 * large.
 */
public record PageImage(Span range, Bytes content) {
  /** A write copies its page, and each page costs about 110 bytes of the heap. */
  static final int TARGET_BYTES = 3072;

  static final int MAX_KEY_BYTES = 1024;
  static final int MAX_VALUE_BYTES = 4096;

  record Entry(Bytes key, Bytes value) {
    static Entry of(Bytes key, Bytes value) {
      return new Entry(key, value.length() > MAX_VALUE_BYTES ? Bytes.EMPTY : value);
    }

    int getSizeBytes() {
      return key.length() + value.length();
    }
  }

  static PageImage encode(Span range, List<Entry> entries) {
    int prefixLength = FenceIndex.countCommonBytes(range.start(), range.end());
    int headerBytes = (2 * entries.size() + 1) * Character.BYTES;
    int sizeBytes = headerBytes;
    for (Entry entry : entries) {
      sizeBytes += entry.getSizeBytes() - prefixLength;
    }
    ByteBuffer cells = ByteBuffer.allocate(sizeBytes).position(headerBytes);
    ByteBuffer offsets = ByteBuffer.wrap(cells.array()).order(ByteOrder.LITTLE_ENDIAN);
    for (Entry entry : entries) {
      offsets.putChar((char) cells.position());
      cells.put(entry.key().unwrap(), prefixLength, entry.key().length() - prefixLength);
    }
    for (Entry entry : entries) {
      offsets.putChar((char) cells.position());
      cells.put(entry.value().unwrap());
    }
    offsets.putChar((char) sizeBytes);
    return new PageImage(range, Bytes.wrap(cells.array()));
  }

  /** Returns the image of {@code part}, which lies in {@link #range}. */
  PageImage selectRange(Span part) {
    if (part.equals(range)) {
      return this;
    }
    List<Entry> entries = new Page(MemorySegment.ofArray(content.unwrap()), range).copyEntries();
    return encode(part, entries.stream().filter(entry -> part.contains(entry.key())).toList());
  }
}
