package dev.muro.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.CorruptDataException;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreException;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.types.DateTimes;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import dev.muro.types.ValueSink;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentFileTest {
  private static final SegmentFile.FailureTranslator FAILURES = StoreException::new;

  @TempDir Path directory;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("muro.seedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void reproducesAnyEntries(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEntries generator = new RandomEntries(random);
    NavigableMap<Bytes, Bytes> expected = createEntries(generator, random.nextInt(1, 1500));
    if (random.nextInt(8) == 0) {
      expected.put(Bytes.EMPTY, Bytes.EMPTY);
      expected.put(Bytes.of(4, 0), Bytes.of(1));
    }
    List<Bytes> probes = new ArrayList<>(expected.keySet());
    probes.addAll(createEntries(generator, 300).keySet());
    probes.addAll(List.of(Bytes.EMPTY, Bytes.of(0xFF)));
    try (SegmentFile file = new SegmentFile(writeFile(expected), FAILURES)) {
      assertThat(file.tryVerifyContent(() -> true)).isTrue();
      file.verifyPages();
      assertThat(file.getRowCount()).isEqualTo(expected.size());
      assertThat(file.estimateSizeBytes(file.getKeyRange())).isEqualTo(file.getSizeBytes());
      for (Bytes key : probes) {
        assertThat(file.get(key, true)).isEqualTo(expected.get(key));
      }
      for (int round = 0; round < 20; round++) {
        Bytes first = probes.get(random.nextInt(probes.size()));
        Bytes second = probes.get(random.nextInt(probes.size()));
        Span range = new Span(Bytes.min(first, second), Bytes.max(first, second));
        NavigableMap<Bytes, Bytes> inRange =
            expected.subMap(range.start(), true, range.end(), false);
        assertThat(readEntries(file, range, Direction.FORWARD))
            .isEqualTo(List.copyOf(inRange.entrySet()));
        assertThat(readEntries(file, range, Direction.REVERSE))
            .isEqualTo(List.copyOf(inRange.descendingMap().entrySet()));
      }
    }
  }

  /** A selected key may be missing only after one with the same first value. */
  private static void checkSelectedKeys(
      SealedColumns columns, List<Bytes> keys, SplittableRandom random) {
    int[] rows = IntStream.range(0, keys.size()).filter(_ -> random.nextInt(3) > 0).toArray();
    for (int distinctValueCount : new int[] {1, Integer.MAX_VALUE}) {
      SealedColumns.Keys decoded = columns.readKeys(7, rows, rows.length, distinctValueCount);
      Bytes lastPrefix = null;
      for (int row = 0; row < keys.size(); row++) {
        Bytes actual =
            Bytes.wrap(decoded.getBytes())
                .slice(decoded.getOffset(row), decoded.getOffset(row + 1));
        Bytes key = keys.get(row);
        Bytes prefix = key.slice(0, key.length() == 5 ? 5 : KeyBounds.findFieldEnd(key, 5, 1));
        if (Arrays.binarySearch(rows, row) < 0) {
          assertThat(actual).isEqualTo(Bytes.EMPTY);
        } else if (distinctValueCount > 1 || !actual.isEmpty() || !prefix.equals(lastPrefix)) {
          assertThat(actual).isEqualTo(Bytes.of(0, 0, 0, 7).concat(key.slice(5, key.length())));
          lastPrefix = prefix;
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readsByColumnWhatTheRowsHold(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    NavigableMap<Bytes, Bytes> entries = createEntries(new RandomEntries(random), 3000);
    entries.values().removeIf(version -> tryDecodeRow(version) == null);
    List<Bytes> keys = List.copyOf(entries.keySet());
    Span range = new Span(keys.get(random.nextInt(keys.size() / 2)), keys.getLast());
    BitSet allColumns = new BitSet();
    allColumns.set(0, 13);
    try (SegmentFile file = new SegmentFile(writeFile(entries), FAILURES);
        SealedColumns columns = new SealedColumns()) {
      assertThat(columns.loadRows(file, range, 1, allColumns)).isEqualTo(range.start());
      while (!range.isEmpty()) {
        Bytes end = columns.loadRows(file, range, Long.MAX_VALUE, allColumns);
        assertThat(end).isGreaterThan(range.start());
        Map<Bytes, Bytes> expected = entries.subMap(range.start(), end);
        List<Bytes> actualKeys = new ArrayList<>();
        SealedColumns.Keys decoded =
            columns.readKeys(new BytesReader(keys.getFirst().slice(1, 5)).readInt());
        for (int row = 0; row < columns.getRowCount(); row++) {
          actualKeys.add(
              Bytes.of(4)
                  .concat(
                      Bytes.wrap(decoded.getBytes())
                          .slice(decoded.getOffset(row), decoded.getOffset(row + 1))));
        }
        assertThat(actualKeys).isEqualTo(List.copyOf(expected.keySet()));
        checkSelectedKeys(columns, actualKeys, random);
        List<Object[]> rows =
            expected.values().stream().map(SegmentFileTest::tryDecodeRow).toList();
        allColumns.stream()
            .forEach(
                column -> {
                  ObjectSink sink = new ObjectSink();
                  columns.readColumn(column, sink);
                  assertThat(sink.values)
                      .isEqualTo(
                          rows.stream()
                              .map(row -> column < row.length ? row[column] : null)
                              .toList());
                });
        range = new Span(end, range.end());
      }
    }
  }

  /** Returns null unless {@code version} is exactly the version of a row. */
  private static Object @Nullable [] tryDecodeRow(Bytes version) {
    try {
      Bytes body = version.slice(VersionCodec.HEADER_LENGTH, version.length());
      BytesReader reader = new BytesReader(body);
      for (int count = reader.readVarInt(); count > 0; count--) {
        RowCodec.skipValue(reader);
      }
      Object[] row = RowCodec.decode(body);
      return version.get(0) == VersionCodec.VALUE_KIND && RowCodec.encode(row).equals(body)
          ? row
          : null;
    } catch (RuntimeException _) {
      return null;
    }
  }

  private static final class ObjectSink implements ValueSink {
    final List<@Nullable Object> values = new ArrayList<>();
    private LongFunction<Object> lastType = Long::valueOf;

    private void appendLong(long value, LongFunction<Object> type) {
      lastType = type;
      values.add(type.apply(value));
    }

    @Override
    public void appendInteger(long value) {
      appendLong(value, Long::valueOf);
    }

    @Override
    public void appendNumeric(long unscaledValue, int scale) {
      appendLong(unscaledValue, value -> BigDecimal.valueOf(value, scale));
    }

    @Override
    public void appendDate(long epochDay) {
      appendLong(epochDay, LocalDate::ofEpochDay);
    }

    @Override
    public void appendTimestamp(long epochMicros, boolean hasTimeZone) {
      appendLong(epochMicros, hasTimeZone ? DateTimes::toInstant : DateTimes::toLocalDateTime);
    }

    @Override
    public boolean tryAppendLongs(long[] longs, int count) {
      Arrays.stream(longs, 0, count).forEach(value -> appendLong(value, lastType));
      return true;
    }

    @Override
    public void appendText(byte[] utf8, int offset, int length) {
      values.add(new String(utf8, offset, length, StandardCharsets.UTF_8));
    }

    @Override
    public void appendValue(@Nullable Object value) {
      values.add(value);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void detectsDamageAnywhereAndReturnsNoWrongEntry(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    NavigableMap<Bytes, Bytes> expected = createEntries(new RandomEntries(random), 300);
    expected.put(Bytes.of(4, 1), Bytes.ofUtf8("a document ".repeat(100)));
    Path path = writeFile(expected);
    byte[] original = Files.readAllBytes(path);
    for (int round = 0; round < 60; round++) {
      int offset = round < 24 ? original.length - 1 - round : random.nextInt(original.length);
      byte[] damaged = round % 6 == 5 ? Arrays.copyOf(original, offset) : original.clone();
      if (offset < damaged.length) {
        damaged[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      Files.write(path, damaged);
      assertDetectsDamage(path, SegmentFile::verifyPages);
      assertDetectsDamage(
          path,
          file -> {
            expected.forEach((key, value) -> assertThat(file.get(key, true)).isEqualTo(value));
            assertThat(file.tryVerifyContent(() -> true)).isTrue();
          });
    }
    Files.delete(path);
    assertDetectsDamage(path, _ -> {});
  }

  @Test
  void packsPostingsAndExcludesAbsentKeys() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    NavigableMap<Bytes, Bytes> postings = new TreeMap<>();
    for (long index = 0; index < 20_000; index++) {
      long accountId = index / 3 * 7919;
      long transferId = 2 * random.nextLong(1 << 30);
      Object[] row = {
        accountId,
        transferId,
        random.nextLong(30_000_000),
        BigDecimal.valueOf(random.nextLong(-500_000, 500_000), 2),
        Instant.ofEpochSecond(1_700_000_000 + random.nextInt(2_600_000)),
        random.nextInt(10) == 0 ? null : "memo " + random.nextInt(8)
      };
      postings.put(
          createPostingKey(accountId, transferId),
          new BytesWriter()
              .writeByte(1)
              .writeLong(index / 1000)
              .writeRaw(RowCodec.encode(row))
              .toBytes());
    }
    try (SegmentFile file = new SegmentFile(writeFile(postings), FAILURES)) {
      assertThat(file.getSizeBytes() / postings.size()).isLessThan(18);
      assertThat(file.getIndex().getBounds().excludesKey(createPostingKey(7919, 1L << 31)))
          .isTrue();
      assertThat(
              LongStream.range(0, 5000)
                  .filter(index -> file.passesFilter(createPostingKey(7919, 2 * index + 1), true))
                  .count())
          .isLessThan(100);
    }
  }

  @Test
  void readsOnAnInterruptedThread() throws IOException {
    NavigableMap<Bytes, Bytes> expected =
        createEntries(new RandomEntries(new SplittableRandom(1)), 9);
    try (SegmentFile file = new SegmentFile(writeFile(expected), FAILURES)) {
      Thread.currentThread().interrupt();
      try {
        assertThat(file.get(expected.firstKey(), true)).isEqualTo(expected.firstEntry().getValue());
      } finally {
        assertThat(Thread.interrupted()).isTrue();
      }
      assertThat(file.get(expected.lastKey(), false)).isEqualTo(expected.lastEntry().getValue());
    }
  }

  private static Bytes createPostingKey(long accountId, long transferId) {
    return Bytes.of(4, 0, 0, 1, 0).concat(KeyCodec.encode(accountId, transferId));
  }

  private static void assertDetectsDamage(Path path, Consumer<SegmentFile> reading) {
    assertThatThrownBy(
            () -> {
              try (SegmentFile file = new SegmentFile(path, FAILURES)) {
                reading.accept(file);
              }
            })
        .isInstanceOf(StoreException.class)
        .hasCauseInstanceOf(CorruptDataException.class);
  }

  private static NavigableMap<Bytes, Bytes> createEntries(RandomEntries generator, int count) {
    NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    for (int index = 0; index < count; index++) {
      entries.put(generator.createKey(300), generator.createVersion());
    }
    return entries;
  }

  private Path writeFile(NavigableMap<Bytes, Bytes> entries) throws IOException {
    Path path = directory.resolve("test.segment");
    try (SegmentWriter writer = new SegmentWriter(path)) {
      for (Map.Entry<Bytes, Bytes> entry : entries.entrySet()) {
        writer.addEntry(entry.getKey(), entry.getValue());
      }
      writer.finishFile();
    }
    return path;
  }

  private static List<Map.Entry<Bytes, Bytes>> readEntries(
      SegmentFile file, Span range, Direction direction) {
    return RandomEntries.readAll(file.openIterator(range, direction, true));
  }
}
