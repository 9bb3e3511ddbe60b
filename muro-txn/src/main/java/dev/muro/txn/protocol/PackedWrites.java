package dev.muro.txn.protocol;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of writes without deltas, sorted by key, that stays in its wire format. A large
 * commit is thereby two arrays for the garbage collector, and one copy for each codec.
 *
 * <p>A write is a flag byte, the key and the value, each of the two preceded by its length.
 */
public final class PackedWrites extends AbstractList<Write> implements RandomAccess {
  private static final int INSERT_FLAG = 1;
  private static final int DELETION_FLAG = 2;
  private static final int KEY_SPACE_LENGTH = 4;

  /** The flag byte and two lengths of up to 16 KiB. */
  private static final int TYPICAL_HEADER_BYTES = 5;

  private final byte[] data;

  /** The offset of each write in {@link #data}, and then the end of the last. */
  private final int[] offsets;

  private final int firstIndex;
  private final int size;

  /** The inserts that lack their flag in {@link #data}, by their index in {@link #offsets}. */
  private final BitSet markedInserts;

  private PackedWrites(byte[] data, int[] offsets, int size) {
    this(data, offsets, 0, size, new BitSet(0));
  }

  private PackedWrites(byte[] data, int[] offsets, int firstIndex, int size, BitSet markedInserts) {
    this.markedInserts = markedInserts;
    this.data = data;
    this.offsets = offsets;
    this.firstIndex = firstIndex;
    this.size = size;
  }

  /** Packs {@code writes}, which are sorted by key. */
  public static PackedWrites pack(Collection<Write> writes) {
    BytesWriter writer =
        new BytesWriter(
            writes.stream().mapToInt(write -> write.getSizeBytes() + TYPICAL_HEADER_BYTES).sum());
    int[] offsets = new int[writes.size() + 1];
    int count = 0;
    for (Write write : writes) {
      Invariants.check(!write.isDelta(), "a delta cannot be packed");
      Bytes value = write.value();
      writer
          .writeByte(
              (write.kind() == Write.Kind.INSERT ? INSERT_FLAG : 0)
                  | (value == null ? DELETION_FLAG : 0))
          .writeBytes(write.key())
          .writeBytes(value == null ? Bytes.EMPTY : value);
      offsets[++count] = writer.size();
    }
    return new PackedWrites(writer.getBuffer(), offsets, count);
  }

  /** Joins {@code runs}, which are in key order and not empty. */
  public static PackedWrites concatenate(List<PackedWrites> runs) {
    if (runs.size() == 1) {
      return runs.getFirst();
    }
    BytesWriter writer = new BytesWriter(runs.stream().mapToInt(PackedWrites::getSizeBytes).sum());
    runs.forEach(run -> run.appendData(writer));
    return indexData(
        new BytesReader(Bytes.wrap(writer.getBuffer())),
        runs.stream().mapToInt(PackedWrites::size).sum());
  }

  /** Reads {@code count} writes, which share the array of {@code reader}. */
  private static PackedWrites indexData(BytesReader reader, int count) {
    int[] offsets = new int[count + 1];
    offsets[0] = reader.position();
    for (int index = 1; index <= count; index++) {
      reader.skip(1);
      reader.skip(reader.readVarInt());
      reader.skip(reader.readVarInt());
      offsets[index] = reader.position();
    }
    return new PackedWrites(reader.unwrap(), offsets, count);
  }

  /** Returns the keys that share the key space of {@code key}, its first four bytes. */
  public static Span getKeySpace(Bytes key) {
    return key.length() < KEY_SPACE_LENGTH
        ? Span.ofKey(key)
        : Span.ofPrefix(key.slice(0, KEY_SPACE_LENGTH));
  }

  @Override
  public int size() {
    return size;
  }

  /** Returns the encoded size. */
  public int getSizeBytes() {
    return offsets[firstIndex + size] - offsets[firstIndex];
  }

  @Override
  public Write get(int index) {
    BytesReader reader = openReader(index);
    int flags = reader.readByte();
    Bytes key = reader.readBytes();
    return new Write(
        key,
        (flags & DELETION_FLAG) == 0 ? reader.readBytes() : null,
        isInsert(index) ? Write.Kind.INSERT : Write.Kind.REPLACE);
  }

  /** Returns a reader at the length of the value at {@code index}, or null for a deletion. */
  public @Nullable BytesReader openValue(int index) {
    BytesReader reader = openReader(index);
    int flags = reader.readByte();
    reader.skip(reader.readVarInt());
    return (flags & DELETION_FLAG) == 0 ? reader : null;
  }

  public Bytes getKey(int index) {
    BytesReader reader = openReader(index);
    reader.skip(1);
    return reader.readBytes();
  }

  public boolean isInsert(int index) {
    return (data[offsets[firstIndex + index]] & INSERT_FLAG) != 0
        || markedInserts.get(firstIndex + index);
  }

  @Override
  public PackedWrites subList(int startIndex, int endIndex) {
    Objects.checkFromToIndex(startIndex, endIndex, size);
    return new PackedWrites(
        data, offsets, firstIndex + startIndex, endIndex - startIndex, markedInserts);
  }

  /** Returns the index of the first write whose key is at least {@code key}, or the size. */
  public int findCeilingIndex(Bytes key) {
    if (size == 0 || compareKey(0, key) >= 0) {
      return 0;
    }
    return compareKey(size - 1, key) < 0 ? size : searchCeilingIndex(key, 1, size);
  }

  /** As above, for a result that is at least {@code startIndex} and probably near it. */
  public int findCeilingIndex(Bytes key, int startIndex) {
    int low = startIndex;
    int high = startIndex;
    while (high < size && compareKey(high, key) < 0) {
      low = high + 1;
      high = Math.min(size, low + high - startIndex);
    }
    return searchCeilingIndex(key, low, high);
  }

  /** Returns a result from {@code startIndex} to {@code endIndex}, inclusive. */
  private int searchCeilingIndex(Bytes key, int startIndex, int endIndex) {
    int low = startIndex;
    int high = endIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareKey(middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Compares the key at {@code index} with {@code key}, without copying it. */
  public int compareKey(int index, Bytes key) {
    BytesReader reader = openReader(index);
    reader.skip(1);
    int length = reader.readVarInt();
    int start = reader.position();
    return Arrays.compareUnsigned(data, start, start + length, key.unwrap(), 0, key.length());
  }

  /** Sets the bit of each index whose key is also in {@code other}. */
  public void markCommonKeys(PackedWrites other, BitSet indexes) {
    int index = 0;
    for (int otherIndex = 0; otherIndex < other.size && index < size; otherIndex++) {
      Bytes key = other.getKey(otherIndex);
      int order = compareKey(index, key);
      while (order < 0 && ++index < size) {
        order = compareKey(index, key);
      }
      if (order == 0) {
        indexes.set(index);
      }
    }
  }

  /** Cuts this list where the key space changes. */
  public List<PackedWrites> splitByKeySpace() {
    List<PackedWrites> runs = new ArrayList<>();
    for (int index = 0; index < size; index += runs.getLast().size()) {
      runs.add(subList(index, findCeilingIndex(getKeySpace(getKey(index)).end())));
    }
    return runs;
  }

  /** Returns the span from the first key to the last. The list may not be empty. */
  public Span getCoveringSpan() {
    return new Span(getKey(0), getKey(size - 1).successor());
  }

  /** Returns a list in which the writes at {@code indexes} are inserts too. */
  public PackedWrites markInserts(BitSet indexes) {
    BitSet marked = (BitSet) markedInserts.clone();
    indexes.stream()
        .filter(index -> !isInsert(index))
        .forEach(index -> marked.set(firstIndex + index));
    return new PackedWrites(data, offsets, firstIndex, size, marked);
  }

  private BytesReader openReader(int index) {
    BytesReader reader = new BytesReader(Bytes.wrap(data));
    reader.skip(offsets[firstIndex + Objects.checkIndex(index, size)]);
    return reader;
  }

  private void appendData(BytesWriter writer) {
    int start = offsets[firstIndex];
    for (int index = markedInserts.nextSetBit(firstIndex);
        index >= 0 && index < firstIndex + size;
        index = markedInserts.nextSetBit(index + 1)) {
      writer
          .writeImmutable(data, start, offsets[index] - start)
          .writeByte(data[offsets[index]] | INSERT_FLAG);
      start = offsets[index] + 1;
    }
    writer.writeImmutable(data, start, offsets[firstIndex + size] - start);
  }

  /** Encodes any list of writes, and decodes a packed one as such. */
  public static final class ListCodec implements Codec<List<Write>> {
    private static final Codec<Write> WRITE_CODEC = Codec.ofStored(Write.class);

    @Override
    public void write(BytesWriter writer, List<Write> writes) {
      if (writes instanceof PackedWrites packed) {
        packed.appendData(
            writer.writeVarInt(2 * packed.size + 1).writeVarInt(packed.getSizeBytes()));
      } else {
        writer.writeVarInt(2 * writes.size());
        for (Write write : writes) {
          WRITE_CODEC.write(writer, write);
        }
      }
    }

    @Override
    public List<Write> read(BytesReader reader) {
      int header = reader.readVarInt();
      int count = header / 2;
      if (header % 2 == 1) {
        int sizeBytes = reader.readVarInt();
        PackedWrites packed = indexData(reader, count);
        if (packed.getSizeBytes() != sizeBytes) {
          throw new IllegalArgumentException(
              "%d packed writes have %d bytes, expected %d"
                  .formatted(count, packed.getSizeBytes(), sizeBytes));
        }
        return packed;
      }
      List<Write> writes = new ArrayList<>(Math.min(count, reader.remaining()));
      for (int index = 0; index < count; index++) {
        writes.add(WRITE_CODEC.read(reader));
      }
      return writes;
    }
  }
}
