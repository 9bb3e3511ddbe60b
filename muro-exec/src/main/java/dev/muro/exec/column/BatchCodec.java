package dev.muro.exec.column;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.resource.HeapGuard;
import dev.muro.types.RowCodec;
import dev.muro.types.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes vectors with bit packing, run lengths and dictionaries, for column blocks, spill files
 * and exchanges. An instance keeps its buffers between calls and is not thread-safe.
 */
public final class BatchCodec {
  private static final int MIN_GUARDED_BYTES = 1 << 20;

  private static final VectorKind[] KINDS = VectorKind.values();

  private final LongPacker packer = new LongPacker();
  private long[] scratch = {};
  private long[] dictionary = {};
  private int[] dictionarySlots = {};

  /** Appends {@code batch} to {@code writer}. */
  public void writeBatch(BytesWriter writer, ColumnBatch batch) {
    writer.writeVarInt(batch.getWidth()).writeVarInt(batch.getRowCount());
    for (int index = 0; index < batch.getWidth(); index++) {
      writeVector(writer, batch.getColumn(index), batch.getRowCount());
    }
  }

  /** Decodes the batch at the start of {@code data}, into {@code reused} if it has that width. */
  public ColumnBatch readBatch(byte[] data, @Nullable ColumnBatch reused) {
    BytesReader reader = new BytesReader(Bytes.wrap(data));
    int width = reader.readVarInt();
    ColumnBatch batch =
        reused != null && reused.getWidth() == width ? reused : new ColumnBatch(width);
    batch.setRowCount(reader.readVarInt());
    for (int index = 0; index < width; index++) {
      readVector(reader, data, batch.getColumn(index), batch.getRowCount());
    }
    return batch;
  }

  /**
   * Appends {@code value}, or fails with 53200. Columns can share one value in the heap, which
   * their encoding repeats.
   */
  public static void writeObject(BytesWriter writer, @Nullable Object value) {
    if (writer.size() >= MIN_GUARDED_BYTES) {
      long sizeBytes = writer.size() + 2L * Values.estimateHeapBytes(value);
      if (sizeBytes > writer.getBuffer().length) {
        // The buffer doubles, and is then copied.
        HeapGuard.PROCESS.checkRoomFor(4 * sizeBytes);
      }
    }
    RowCodec.writeValue(writer, value);
  }

  /** Appends the first {@code count} values of {@code vector} to {@code writer}. */
  public void writeVector(BytesWriter writer, Vector vector, int count) {
    VectorKind kind = vector.getKind();
    writer.writeByte(kind.ordinal());
    if (kind == VectorKind.OBJECT) {
      for (int index = 0; index < count; index++) {
        writeObject(writer, vector.getValue(index));
      }
    } else if (kind != VectorKind.NULL) {
      reserveScratch(count);
      writer.writeByte(vector.getScale());
      if (kind.isSlice()) {
        writeSlices(writer, vector, count);
      } else {
        packer.writeLongs(writer, vector.getLongs(), count);
      }
      writeNulls(writer, vector.getNulls(), count);
    }
  }

  /** Decodes the {@code count} values at the start of {@code data} into {@code vector}. */
  public void readVector(byte[] data, Vector vector, int count) {
    readVector(new BytesReader(Bytes.wrap(data)), data, vector, count);
  }

  private void readVector(BytesReader reader, byte[] data, Vector vector, int count) {
    VectorKind kind = KINDS[reader.readByte()];
    if (kind == VectorKind.NULL) {
      vector.fillNulls(count);
    } else if (kind == VectorKind.OBJECT) {
      vector.clear();
      for (int index = 0; index < count; index++) {
        vector.appendValue(RowCodec.readValue(reader));
      }
    } else {
      long[] values = vector.reset(kind, reader.readByte(), count);
      if (kind.isSlice()) {
        readSlices(reader, data, vector, count);
      } else {
        packer.readLongs(reader, data, values, count);
      }
      if (reader.readBoolean()) {
        reserveScratch(count);
        packer.readLongs(reader, data, scratch, count);
        boolean[] nulls = vector.enableNulls();
        for (int index = 0; index < count; index++) {
          nulls[index] = scratch[index] != 0;
        }
      }
    }
  }

  private void writeNulls(BytesWriter writer, boolean @Nullable [] nulls, int count) {
    writer.writeBoolean(nulls != null);
    if (nulls != null) {
      for (int index = 0; index < count; index++) {
        scratch[index] = nulls[index] ? 1 : 0;
      }
      packer.writeLongs(writer, scratch, count);
    }
  }

  /** Writes each row's code unless all rows differ, then the distinct lengths and contents. */
  private void writeSlices(BytesWriter writer, Vector vector, int count) {
    int distinctCount = buildDictionary(vector, count);
    writer.writeVarInt(distinctCount);
    if (distinctCount < count) {
      packer.writeLongs(writer, scratch, count);
    }
    for (int code = 0; code < distinctCount; code++) {
      scratch[code] = Vector.getSliceLength(dictionary[code]);
    }
    packer.writeLongs(writer, scratch, distinctCount);
    for (int code = 0; code < distinctCount; code++) {
      writer.writeRaw(
          vector.getBytes(), Vector.getSliceOffset(dictionary[code]), (int) scratch[code]);
    }
  }

  /** Puts the distinct slices into {@code dictionary} and each row's code into {@code scratch}. */
  private int buildDictionary(Vector vector, int count) {
    int slotCount = Integer.highestOneBit(count + 1) * 4;
    dictionarySlots = dictionarySlots.length < slotCount ? new int[slotCount] : dictionarySlots;
    Arrays.fill(dictionarySlots, 0, slotCount, -1);
    int shift = Long.numberOfLeadingZeros(slotCount - 1);
    byte[] bytes = vector.getBytes();
    long[] slices = vector.getLongs();
    int distinctCount = 0;
    for (int index = 0; index < count; index++) {
      if (index > 0 && slices[index] == slices[index - 1]) {
        scratch[index] = scratch[index - 1];
        continue;
      }
      int offset = Vector.getSliceOffset(slices[index]);
      int length = Vector.getSliceLength(slices[index]);
      int slot = (int) (VectorHashes.hashBytes(bytes, offset, length) >>> shift);
      for (; dictionarySlots[slot] >= 0; slot = (slot + 1) & (slotCount - 1)) {
        long entry = dictionary[dictionarySlots[slot]];
        int start = Vector.getSliceOffset(entry);
        if (Arrays.equals(
            bytes, offset, offset + length, bytes, start, start + Vector.getSliceLength(entry))) {
          break;
        }
      }
      if (dictionarySlots[slot] < 0) {
        dictionary[distinctCount] = slices[index];
        dictionarySlots[slot] = distinctCount++;
      }
      scratch[index] = dictionarySlots[slot];
    }
    return distinctCount;
  }

  private void readSlices(BytesReader reader, byte[] data, Vector vector, int count) {
    long[] values = vector.getLongs();
    int distinctCount = reader.readVarInt();
    long[] entries = values;
    if (distinctCount < count) {
      reserveScratch(count);
      packer.readLongs(reader, data, values, count);
      entries = dictionary;
    }
    packer.readLongs(reader, data, entries, distinctCount);
    int byteCount = 0;
    for (int code = 0; code < distinctCount; code++) {
      int length = (int) entries[code];
      entries[code] = Vector.createSlice(byteCount, length);
      byteCount += length;
    }
    vector.copyBytes(data, reader.position(), byteCount);
    reader.skip(byteCount);
    if (distinctCount < count) {
      for (int index = 0; index < count; index++) {
        values[index] = entries[(int) values[index]];
      }
    }
  }

  private void reserveScratch(int count) {
    if (scratch.length < count) {
      scratch = new long[count + count / 4];
      dictionary = new long[scratch.length];
    }
  }
}
