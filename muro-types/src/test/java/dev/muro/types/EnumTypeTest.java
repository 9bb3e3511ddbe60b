package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testing.ExpectedFailure;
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
  @ExpectedFailure(bug = "enum-sort-keys", message = "no sort key left")
  void holdsLabelsThatAreEachAddedBetweenTheLastTwo() {
    addLabels(NEW_TYPE, count -> count / 2);
  }

  private static void addLabels(EnumType initialType, IntUnaryOperator indexByCount) {
    EnumType type = initialType;
    for (int count = type.labels().size(); count < 1000; count++) {
      type = type.addLabel(indexByCount.applyAsInt(count), "g" + count);
    }
    assertThat(type.labels()).extracting(NamedOid::oid).isSorted().doesNotHaveDuplicates();
  }
}
