package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.buffer.NetWrites;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A batch for RocksDB that the segment layer builds or has changed. Not thread-safe. */
final class SortedWrites implements NetWrites {
  private final List<Span> deletedRanges;
  private final NavigableMap<Bytes, @Nullable Bytes> writes = new TreeMap<>();
  private int sizeBytes;

  SortedWrites(List<Span> deletedRanges) {
    this.deletedRanges = deletedRanges;
  }

  /** Replaces any earlier write of {@code key}. A null {@code value} deletes it. */
  void addWrite(Bytes key, @Nullable Bytes value) {
    writes.put(key, value);
    sizeBytes += key.length() + (value == null ? 0 : value.length());
  }

  /** Returns these writes, which delete no range, and then {@code later}. No key is in both. */
  NetWrites concatWrites(NetWrites later) {
    return new NetWrites() {
      @Override
      public List<Span> getDeletedRanges() {
        return later.getDeletedRanges();
      }

      @Override
      public int getEntryCount() {
        return writes.size() + later.getEntryCount();
      }

      @Override
      public int getSizeBytes() {
        return sizeBytes + later.getSizeBytes();
      }

      @Override
      public int visitWrites(Visitor visitor) {
        return SortedWrites.this.visitWrites(visitor) + later.visitWrites(visitor);
      }
    };
  }

  @Override
  public List<Span> getDeletedRanges() {
    return deletedRanges;
  }

  @Override
  public int getEntryCount() {
    return writes.size();
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }

  @Override
  public int visitWrites(Visitor visitor) {
    writes.forEach(
        (key, value) -> {
          byte[] data = (value == null ? key : key.concat(value)).unwrap();
          visitor.visitWrite(data, 0, key.length(), data.length, value == null);
        });
    return writes.size();
  }
}
