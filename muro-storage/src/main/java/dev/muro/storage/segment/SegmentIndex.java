package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import java.util.Arrays;
import java.util.UUID;

/** What a segment keeps in memory: the first key and the address of each block. Immutable. */
final class SegmentIndex {
  /** The first key of each block, and then the successor of the segment's last key. */
  private final byte[] keys;

  private final int[] keyOffsets;
  private final long[] blockAddresses;
  private final int rowCount;
  private final int contentChecksum;
  private final FilterPages filter;
  private final KeyBounds bounds;
  private final long newestTimestamp;
  private final UUID identity;

  /** Collects the blocks of a segment in order. Not thread-safe. */
  static final class Builder {
    private final BytesWriter keys = new BytesWriter();
    private final BytesWriter addresses = new BytesWriter();
    private int blockCount;

    void startBlock(Bytes firstKey) {
      keys.writeBytes(firstKey);
    }

    void finishBlock(long address) {
      addresses.writeLong(address);
      blockCount++;
    }

    BytesWriter encodeIndex(
        Bytes endKey,
        int rowCount,
        int contentChecksum,
        FilterPages filter,
        KeyBounds bounds,
        long newestTimestamp) {
      UUID identity = UUID.randomUUID();
      BytesWriter output = new BytesWriter().writeVarInt(blockCount).writeVarInt(rowCount);
      output.writeInt(contentChecksum).writeVarInt(filter.offset()).writeVarInt(filter.pageCount());
      bounds.writeTo(output);
      return output
          .writeRaw(addresses.toBytes())
          .writeRaw(keys.toBytes())
          .writeBytes(endKey)
          .writeLong(newestTimestamp)
          .writeLong(identity.getMostSignificantBits())
          .writeLong(identity.getLeastSignificantBits());
    }
  }

  SegmentIndex(BytesReader reader) {
    blockAddresses = new long[reader.readVarInt()];
    rowCount = reader.readVarInt();
    contentChecksum = reader.readInt();
    filter = new FilterPages(reader.readVarInt(), reader.readVarInt());
    bounds = KeyBounds.read(reader);
    Arrays.setAll(blockAddresses, _ -> reader.readLong());
    keyOffsets = new int[blockAddresses.length + 2];
    BytesWriter joinedKeys = new BytesWriter(reader.remaining());
    for (int index = 1; index < keyOffsets.length; index++) {
      keyOffsets[index] = joinedKeys.writeRaw(reader.readBytes()).size();
    }
    keys = joinedKeys.toBytes().unwrap();
    newestTimestamp = reader.readLong();
    identity = new UUID(reader.readLong(), reader.readLong());
  }

  /** Returns an index whose only block covers {@code range}, and must not be read. */
  static SegmentIndex createPlaceholder(Span range) {
    Builder builder = new Builder();
    builder.startBlock(range.start());
    builder.finishBlock(0);
    return new SegmentIndex(
        new BytesReader(
            builder
                .encodeIndex(
                    range.end(), 1, 0, new FilterPages(1, 1), new KeyBounds(), Long.MAX_VALUE)
                .toBytes()));
  }

  int getBlockCount() {
    return blockAddresses.length;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the sum of the entries' checksums, which tells one segment from another. */
  int getContentChecksum() {
    return contentChecksum;
  }

  long getNewestTimestamp() {
    return newestTimestamp;
  }

  UUID getIdentity() {
    return identity;
  }

  FilterPages getFilter() {
    return filter;
  }

  KeyBounds getBounds() {
    return bounds;
  }

  long getBlockAddress(int blockIndex) {
    return blockAddresses[blockIndex];
  }

  /** For {@code blockIndex} equal to the block count, returns the successor of the last key. */
  Bytes getFirstKey(int blockIndex) {
    return Bytes.wrap(Arrays.copyOfRange(keys, keyOffsets[blockIndex], keyOffsets[blockIndex + 1]));
  }

  /** Returns the only block that can hold {@code key}. */
  int findBlock(Bytes key) {
    int low = 1;
    for (int high = getBlockCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (compareFirstKey(middle, key) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  /** Returns the last block that has a key below {@code end}, or the first block. */
  int findLastBlock(Bytes end) {
    int blockIndex = findBlock(end);
    return blockIndex > 0 && compareFirstKey(blockIndex, end) == 0 ? blockIndex - 1 : blockIndex;
  }

  /** Compares {@link #getFirstKey} with {@code key}. */
  int compareFirstKey(int blockIndex, Bytes key) {
    return Arrays.compareUnsigned(
        keys, keyOffsets[blockIndex], keyOffsets[blockIndex + 1], key.unwrap(), 0, key.length());
  }

  /** Returns the bytes of the blocks and documents that precede the block of {@code key}. */
  long estimateBytesBelow(Bytes key) {
    return getStartOffset(
        compareFirstKey(getBlockCount(), key) <= 0 ? getBlockCount() : findBlock(key));
  }

  /** Returns where the documents of a block begin, which precede its page. */
  int getStartOffset(int blockIndex) {
    return blockIndex == 0 ? 0 : PageWriter.getEndOffset(blockAddresses[blockIndex - 1]);
  }
}
