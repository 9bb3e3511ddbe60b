package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreKeys;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Generates the keys and values of random schemas, mixed with bytes that follow no encoding. */
public final class RandomEntries {
  private static final int TYPE_COUNT = 13;

  private final SplittableRandom random;
  private final int[] keyTypes;
  private final int[] valueTypes;
  private final boolean isDescending;

  /** The share of values that have another type than their column, or are malformed. */
  private final double irregularShare;

  private final int integerBits;

  public RandomEntries(SplittableRandom random) {
    this.random = random;
    keyTypes = random.ints(random.nextInt(1, 4), 0, TYPE_COUNT - 1).toArray();
    valueTypes = random.ints(random.nextInt(0, 12), 0, TYPE_COUNT).toArray();
    isDescending = random.nextInt(4) == 0;
    irregularShare = new double[] {0, 0.01, 0.3}[random.nextInt(3)];
    integerBits = random.nextInt(1, Long.SIZE + 1);
  }

  /** Returns a store key in the key space {@code keySpaceId}. */
  public Bytes createKey(int keySpaceId) {
    BytesWriter key =
        new BytesWriter().writeByte(StoreKeys.NEWEST_VERSION_SECTION).writeInt(keySpaceId);
    for (int type : keyTypes) {
      KeyCodec.writeValue(key, createValue(type), isDescending);
    }
    KeyCodec.writeValue(key, random.nextLong(1000));
    return damageSometimes(key.toBytes(), StoreKeys.PARTITION_PREFIX_LENGTH);
  }

  /** Returns a stored version. */
  public Bytes createVersion() {
    int valueCount = isIrregular() ? random.nextInt(valueTypes.length + 1) : valueTypes.length;
    Object[] row = new Object[valueCount];
    Arrays.setAll(row, index -> createValue(valueTypes[index]));
    BytesWriter version =
        new BytesWriter()
            .writeByte(isIrregular() ? random.nextInt(3) : VersionCodec.VALUE_KIND)
            .writeLong(1_700_000_000_000_000L + random.nextInt(5));
    return damageSometimes(version.writeRaw(RowCodec.encode(row)).toBytes(), 1);
  }

  /** Returns the remaining entries of {@code iterator}, and closes it. */
  public static List<Map.Entry<Bytes, Bytes>> readAll(StoreIterator iterator) {
    List<Map.Entry<Bytes, Bytes>> entries = new ArrayList<>();
    try (iterator) {
      while (iterator.next()) {
        entries.add(Map.entry(iterator.getKey(), iterator.getValue()));
      }
    }
    return entries;
  }

  private boolean isIrregular() {
    return random.nextDouble() < irregularShare;
  }

  private Bytes damageSometimes(Bytes bytes, int keptLength) {
    if (!isIrregular()) {
      return bytes;
    }
    byte[] damaged = Arrays.copyOf(bytes.unwrap(), random.nextInt(keptLength, bytes.length() + 3));
    if (damaged.length > keptLength) {
      damaged[random.nextInt(keptLength, damaged.length)] = (byte) random.nextInt(256);
    }
    return Bytes.wrap(damaged);
  }

  private @Nullable Object createValue(int columnType) {
    long number = random.nextLong() >> (Long.SIZE - integerBits);
    return switch (isIrregular() ? random.nextInt(TYPE_COUNT - 1) : columnType) {
      case 0, 1 -> number;
      case 2 -> random.nextInt(3) == 0 ? null : number % 5 * 1000;
      case 3 -> BigDecimal.valueOf(number, isIrregular() ? random.nextInt(-3, 30) : 2);
      case 4 -> Instant.ofEpochSecond(1_700_000_000 + number % 1_000_000);
      case 5 -> LocalDate.ofEpochDay(number % 100_000);
      case 6 -> "text " + number % 7;
      case 7 -> Long.toHexString(number).repeat(random.nextInt(20));
      case 8 -> random.nextBoolean();
      case 9 -> number / 3.0;
      case 10 -> new UUID(number, random.nextLong());
      case 11 -> null;
      default -> createDocument();
    };
  }

  private Object createDocument() {
    byte[] content = new byte[random.nextInt(300, random.nextInt(200) == 0 ? 80_000 : 1500)];
    random.nextBytes(content);
    return random.nextBoolean() ? Bytes.wrap(content) : HexFormat.of().formatHex(content);
  }
}
