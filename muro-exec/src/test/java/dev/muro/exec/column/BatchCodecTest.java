package dev.muro.exec.column;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.types.DateTimes;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  private static Object generateValue(Random random, int type, int bitCount) {
    long number = random.nextLong() >> (Long.SIZE - bitCount);
    return switch (type) {
      case 0 -> number;
      case 1 -> BigDecimal.valueOf(number, 2);
      case 2 -> BigDecimal.valueOf(number, random.nextInt(25));
      case 3 -> "é😀".repeat(random.nextInt(3)) + number;
      case 4 -> Bytes.wrap(new byte[random.nextInt(50) == 0 ? 5000 : random.nextInt(3)]);
      case 5 -> Double.longBitsToDouble(number);
      case 6 -> LocalDate.ofEpochDay(number % 100_000);
      case 7 -> DateTimes.toInstant(number % 1_000_000_000_000L);
      case 8 -> number > 0;
      case 9 -> new UUID(number, 1);
      default -> null;
    };
  }

  private static long hashLast(Object... values) {
    ColumnBatch batch = new ColumnBatch(1);
    Arrays.stream(values).forEach(value -> batch.appendRow(new Object[] {value}));
    return VectorHashes.hashRows(batch, new long[0])[values.length - 1];
  }

  @Test
  void decodesTheRowsThatWereEncoded() {
    Random random = new Random(1);
    BatchCodec codec = new BatchCodec();
    ColumnBatch decoded = null;
    for (int round = 0; round < 3000; round++) {
      int type = random.nextInt(11);
      int bitCount = 1 + random.nextInt(Long.SIZE);
      int runLength = 1 + random.nextInt(2) * random.nextInt(20);
      boolean hasNulls = random.nextBoolean();
      List<Object[]> expected = new ArrayList<>();
      for (int count = random.nextInt(60); count > 0; count--) {
        Object value =
            hasNulls && random.nextInt(4) == 0 ? null : generateValue(random, type, bitCount);
        expected.addAll(Collections.nCopies(runLength, new Object[] {value}));
      }
      ColumnBatch batch = new ColumnBatch(1);
      expected.forEach(batch::appendRow);
      BytesWriter writer = new BytesWriter();
      codec.writeBatch(writer, batch);
      decoded = codec.readBatch(writer.toBytes().unwrap(), decoded);
      assertThat(decoded.toRows().toArray()).isEqualTo(expected.toArray());
    }
  }

  @Test
  void equalValuesHashAlikeInEveryRepresentation() {
    assertThat(hashLast(new BigDecimal("100.500")))
        .isEqualTo(hashLast(new BigDecimal("100.5")))
        .isEqualTo(hashLast(BigDecimal.ONE, new BigDecimal("100.50000000000000000000000")))
        .isNotEqualTo(hashLast(new BigDecimal("10.05")));
    assertThat(hashLast(new BigDecimal("100")))
        .isEqualTo(hashLast(BigDecimal.ONE, new BigDecimal("100.0")));
    assertThat(hashLast("nine chars")).isEqualTo(hashLast("x".repeat(5000), "nine chars"));
    assertThat(hashLast(0.0)).isEqualTo(hashLast(-0.0));
    assertThat(hashLast(7L)).isEqualTo(hashLast(null, 7L));
  }
}
