package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Stored data depends on these bytes. */
class CodecFormatTest {
  enum Mode {
    FIRST,
    SECOND
  }

  sealed interface Shape {}

  record Point() implements Shape {}

  record Line(int length) implements Shape {}

  record Scalars(
      boolean flag,
      byte tiny,
      short small,
      int medium,
      long large,
      double real,
      String text,
      Bytes bytes) {}

  record Containers(
      Mode mode,
      List<Shape> shapes,
      Set<Long> numbers,
      Map<String, @Nullable Integer> counts,
      @Nullable Line absent,
      @Nullable Line present) {}

  record OldInner(long id) {}

  record OldOuter(OldInner inner, String name) {}

  record Inner(long id, @AddedField List<String> tags, @AddedField @Nullable Line line) {}

  record Outer(Inner inner, String name, @AddedField Mode mode, @AddedField long size) {}

  record Misplaced(int id, @AddedField int added, int original) {}

  record WithoutDefault(int id, @AddedField Line line) {}

  record Ambiguous(Point point, @AddedField int added) {}

  @Test
  void scalarsHaveFixedBytes() {
    assertEncoding(
        Scalars.class,
        new Scalars(true, (byte) -2, (short) 3, -65, 300, 1.5, "é", Bytes.of(0, 255)),
        "01 fe 06 8101 d804 3ff8000000000000 02c3a9 0200ff");
  }

  @Test
  void containersHaveFixedBytes() {
    assertEncoding(
        Containers.class,
        new Containers(
            Mode.SECOND,
            List.of(new Point(), new Line(2)),
            Set.of(5L),
            Map.of("a", 1),
            null,
            new Line(3)),
        "01 02000104 010a 0101610102 00 0106");
  }

  @Test
  void addedFieldsHaveFixedBytes() {
    Inner plain = new Inner(1, List.of(), null);
    Inner extended = new Inner(1, List.of(), new Line(2));
    assertEncoding(Outer.class, new Outer(plain, "a", Mode.FIRST, 0), "02 0161");
    assertEncoding(Outer.class, new Outer(plain, "a", Mode.SECOND, 0), "ffff000201 02 0161 01");
    assertEncoding(
        Outer.class, new Outer(extended, "a", Mode.FIRST, 0), "ffff000102 02 00 0104 0161");
    assertEncoding(
        Outer.class,
        new Outer(extended, "a", Mode.FIRST, 3),
        "ffff000202 ffff000102 02 00 0104 0161 00 06");
  }

  @Test
  void oldBytesDecodeWithDefaults() {
    for (long id = -70_000; id < 70_000; id++) {
      Bytes oldBytes = Codec.of(OldOuter.class).encode(new OldOuter(new OldInner(id), ""));

      assertThat(Codec.of(Outer.class).decode(oldBytes))
          .isEqualTo(new Outer(new Inner(id, List.of(), null), "", Mode.FIRST, 0));
    }
  }

  @Test
  void refusesFieldsOfANewerFormat() {
    assertThatThrownBy(() -> Codec.of(Inner.class).decode(parseHex("ffff000103 02 00 00 00")))
        .hasMessageContaining("a newer format encoded 4");
  }

  @Test
  void refusesDeclarationsThatCannotDecodeOldBytes() {
    assertThatThrownBy(() -> Codec.of(Misplaced.class)).hasMessageContaining("original follows");
    assertThatThrownBy(() -> Codec.of(WithoutDefault.class)).hasMessageContaining("no default");
    assertThatThrownBy(() -> Codec.of(Ambiguous.class)).hasMessageContaining("ambiguous");
  }

  private static <T> void assertEncoding(Class<T> type, T value, String expectedHex) {
    assertThat(Codec.of(type).encode(value)).isEqualTo(parseHex(expectedHex));
    assertThat(Codec.of(type).decode(parseHex(expectedHex))).isEqualTo(value);
  }

  private static Bytes parseHex(String hex) {
    return Bytes.wrap(HexFormat.of().parseHex(hex.replace(" ", "")));
  }
}
