package dev.muro.table.hint;

import dev.muro.common.Bytes;
import dev.muro.txn.api.KeyValue;
import dev.muro.types.KeyCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes one {@link BucketTable}. */
final class BucketTableEncoder {
  /** Suffixes whose values have the same offsets share a template. */
  private record Shape(List<Integer> valueOffsets, int length, boolean endsWithKey) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Template(int index, int[] minimums, int[] maximums) {
    int getBitCount(int byteIndex) {
      return BucketTable.countBits(maximums[byteIndex] - minimums[byteIndex]);
    }
  }

  private record Entry(long hash, Bytes suffix, Template template) {}

  private final Map<Shape, Template> templates = new LinkedHashMap<>();
  private final List<Entry> entries = new ArrayList<>();
  private final ByteBuffer table;
  private int bitOffset;

  BucketTableEncoder(List<KeyValue> indexEntries) {
    int maxBytes = 4 * Integer.BYTES;
    for (KeyValue entry : indexEntries) {
      if (entry.value().length() <= HintTable.MAX_SUFFIX_BYTES) {
        addEntry(entry);
        maxBytes += Integer.BYTES + 1 + entry.value().length();
      }
    }
    for (Shape shape : templates.keySet()) {
      maxBytes += Integer.BYTES + BucketTable.TEMPLATE_HEADER_BYTES + 2 * shape.length();
    }
    table = ByteBuffer.allocate(maxBytes);
  }

  private void addEntry(KeyValue entry) {
    Bytes suffix = entry.value();
    byte[] bytes = suffix.unwrap();
    int length = bytes.length - SegmentTable.countRepeatedKeyBytes(entry);
    List<Integer> valueOffsets = new ArrayList<>();
    for (int offset = 0;
        offset >= 0 && offset < length;
        offset = KeyCodec.skipValue(suffix, offset)) {
      valueOffsets.add(offset);
    }
    Template template =
        templates.computeIfAbsent(
            new Shape(valueOffsets, length, length < bytes.length),
            _ -> {
              int[] values = IntStream.range(0, length).map(index -> bytes[index] & 0xff).toArray();
              return new Template(templates.size(), values, values.clone());
            });
    for (int index = 0; index < length; index++) {
      template.minimums()[index] = Math.min(template.minimums()[index], bytes[index] & 0xff);
      template.maximums()[index] = Math.max(template.maximums()[index], bytes[index] & 0xff);
    }
    entries.add(new Entry(HintTable.hashKey(entry.key()), suffix, template));
  }

  BucketTable encodeTable() {
    int bucketCount = BucketTable.getBucketCount(entries.size());
    writeTemplates(bucketCount + 1);
    bitOffset = table.position() * Byte.SIZE;
    Map<Integer, List<Entry>> buckets =
        entries.stream()
            .collect(
                Collectors.groupingBy(entry -> BucketTable.getBucket(entry.hash(), bucketCount)));
    for (int bucket = 0; bucket <= bucketCount; bucket++) {
      table.putInt(bucket * Integer.BYTES, bitOffset);
      buckets.getOrDefault(bucket, List.of()).forEach(this::writeEntry);
    }
    // Bits are read four bytes at a time.
    byte[] bytes = Arrays.copyOf(table.array(), bitOffset / Byte.SIZE + Integer.BYTES);
    return new BucketTable(entries.size(), templates.size(), ByteBuffer.wrap(bytes));
  }

  private void writeTemplates(int firstOffsetIndex) {
    table.position((firstOffsetIndex + templates.size()) * Integer.BYTES);
    templates.forEach(
        (shape, template) -> {
          table
              .putInt((firstOffsetIndex + template.index()) * Integer.BYTES, table.position())
              .putShort((short) IntStream.range(0, shape.length()).map(template::getBitCount).sum())
              .put((byte) (shape.endsWithKey() ? 1 : 0))
              .put((byte) shape.length());
          for (int index = 0; index < shape.length(); index++) {
            table.put((byte) template.minimums()[index]).put((byte) template.getBitCount(index));
          }
        });
  }

  private void writeEntry(Entry entry) {
    Template template = entry.template();
    writeBits((int) entry.hash() & 0xffff, Short.SIZE);
    writeBits(template.index(), BucketTable.countBits(templates.size() - 1));
    for (int index = 0; index < template.minimums().length; index++) {
      writeBits(
          (entry.suffix().unwrap()[index] & 0xff) - template.minimums()[index],
          template.getBitCount(index));
    }
  }

  private void writeBits(int value, int bitCount) {
    int byteOffset = bitOffset / Byte.SIZE;
    table.putInt(
        byteOffset,
        table.getInt(byteOffset) | (value << (Integer.SIZE - bitOffset % Byte.SIZE - bitCount)));
    bitOffset += bitCount;
  }
}
