package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class EnumTypeTest {
  private static final EnumType NEW_TYPE =
      new EnumType(EnumType.FIRST_OID, "grade", List.of())
          .addLabel(0, "a")
          .addLabel(1, "b")
          .addLabel(2, "c")
          .addLabel(3, "d");

  @Test
  void holdsAllLabelsInOneGap() {
    // Version 0.3.0 stored these sort keys.
    EnumType storedType =
        new EnumType(
            EnumType.FIRST_OID,
            "grade",
            List.of(
                new NamedOid(0, "a"),
                new NamedOid(1L << 30, "b"),
                new NamedOid(2L << 30, "c"),
                new NamedOid(3L << 30, "d")));
    for (EnumType type : List.of(NEW_TYPE, storedType)) {
      Random random = new Random(1);
      addLabels(type, _ -> 0);
      addLabels(type, _ -> 1);
      addLabels(type, _ -> 2);
      addLabels(type, count -> count - 2);
      addLabels(type, count -> count - 1);
      addLabels(type, count -> count);
      addLabels(type, count -> random.nextInt(1, count));
    }
  }

  @Test
  void holdsLabelsThatAreEachAddedBetweenTheLastTwo() {
    addLabels(NEW_TYPE, count -> count / 2);
    Random random = new Random(1);
    addLabels(NEW_TYPE, count -> count / 2 + (count < 100 ? 0 : random.nextInt(-30, 30)));
  }

  private static void addLabels(EnumType initialType, IntUnaryOperator indexByCount) {
    EnumType type = initialType;
    for (int count = type.labels().size(); count < 1000; count++) {
      type = type.addLabel(indexByCount.applyAsInt(count), "g" + count);
    }
    for (int index = 1; index < type.labels().size(); index++) {
      NamedOid lower = type.labels().get(index - 1);
      NamedOid value = type.labels().get(index);
      assertThat(Values.compare(lower, value)).isNegative();
      assertThat(Values.toEqualityKey(lower)).isNotEqualTo(Values.toEqualityKey(value));
      assertThat(KeyCodec.encode(lower).prefixEnd()).isLessThanOrEqualTo(KeyCodec.encode(value));
      assertThat(RowCodec.decodeValue(RowCodec.encodeValue(value))).isEqualTo(value);
      BytesWriter writer = new BytesWriter();
      KeyCodec.writeValue(writer, value, /* descending= */ index % 2 == 0);
      Bytes key = writer.toBytes().concat(KeyCodec.encode(1L));
      assertThat(KeyCodec.skipValue(key, 0)).isEqualTo(writer.size());
      assertThat(type.restoreLabel((NamedOid) KeyCodec.decode(key).getFirst())).isEqualTo(value);
    }
  }
}
