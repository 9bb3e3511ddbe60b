package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.types.format.BinaryFormat;
import dev.muro.types.format.TextFormat;
import dev.muro.types.json.Json;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** Properties of the key, row, text and binary encodings, for every type. */
class ValueEncodingTest {
  private static final long MAX_TEST_MICROS = 200_000_000_000_000_000L;

  record Pair(SqlType type, Object left, Object right) {}

  @Property(seed = "1", tries = 5000)
  void keyOrderEqualsValueOrder(@ForAll("createPairs") Pair pair, @ForAll boolean descending) {
    int expectedOrder =
        Integer.signum(Values.compare(pair.left(), pair.right())) * (descending ? -1 : 1);
    Bytes leftKey = encodeKey(pair.left(), descending);
    Bytes rightKey = encodeKey(pair.right(), descending);
    assertThat(Integer.signum(leftKey.compareTo(rightKey))).isEqualTo(expectedOrder);
    assertThat(leftKey.startsWith(rightKey)).isEqualTo(expectedOrder == 0);
    assertThat(
            Objects.equals(Values.toEqualityKey(pair.left()), Values.toEqualityKey(pair.right())))
        .isEqualTo(expectedOrder == 0);
  }

  @Property(seed = "2", tries = 3000)
  void keysSplitWithoutTypes(@ForAll("createPairs") Pair pair, @ForAll boolean descending) {
    Bytes first = encodeKey(pair.left(), descending);
    Bytes key = first.concat(KeyCodec.encode(new Object[] {pair.right()}));
    assertThat(KeyCodec.skipValue(key, 0)).isEqualTo(first.length());
    assertThat(KeyCodec.skipValue(key, first.length())).isEqualTo(key.length());
    assertThat(KeyCodec.skipValue(first.slice(0, first.length() - 1), 0)).isEqualTo(-1);
    Object decoded = KeyCodec.decode(key).getFirst();
    assertThat(Values.areEqual(decoded, pair.left())).isTrue();
    assertThat(Values.hash(decoded)).isEqualTo(Values.hash(pair.left()));
  }

  @Property(seed = "3", tries = 3000)
  void rowsRoundTripWithProjection(@ForAll("createPairs") Pair pair) {
    Object[] row = {pair.left(), pair.right()};
    assertThat(RowCodec.decode(RowCodec.encode(row))).containsExactly(row);
    Object[] projected = new Object[3];
    RowCodec.decodeInto(RowCodec.encode(row), BitSet.valueOf(new long[] {0b110}), projected);
    assertThat(projected).containsExactly(null, pair.right(), null);
  }

  @Property(seed = "4", tries = 5000)
  void wireFormatsRoundTrip(@ForAll("createPairs") Pair pair) {
    if (pair.left() != null) {
      byte[] bytes = BinaryFormat.encodeValue(pair.left(), pair.type());
      assertThat(BinaryFormat.decodeValue(bytes, pair.type())).isEqualTo(pair.left());
      String text = TextFormat.format(pair.left(), ZoneId.of("Europe/Berlin"));
      assertThat(TextFormat.parse(text, pair.type(), EvaluationContext.EMPTY))
          .isEqualTo(pair.left());
    }
  }

  @Provide
  Arbitrary<Pair> createPairs() {
    return createTypes(2)
        .flatMap(
            type ->
                createValues(type)
                    .injectNull(0.05)
                    .tuple2()
                    .map(values -> new Pair(type, values.get1(), values.get2())));
  }

  /** Composite types and their arrays nest up to {@code depth} levels. */
  private static Arbitrary<SqlType> createTypes(int depth) {
    return Arbitraries.of(TypeKind.class)
        .filter(
            kind ->
                kind.hasRowType()
                    ? depth > 0
                    : !kind.isPseudoType()
                        && !kind.hasEnumType()
                        && kind != TypeKind.VOID
                        && kind.isComparable())
        .flatMap(
            kind ->
                kind.hasRowType()
                    ? createRowTypes(depth).map(type -> kind.isArray() ? type.getArrayType() : type)
                    : Arbitraries.just(SqlType.of(kind)));
  }

  private static Arbitrary<SqlType> createRowTypes(int depth) {
    return createTypes(depth - 1)
        .list()
        .ofMinSize(1)
        .ofMaxSize(3)
        .map(
            types ->
                new RowType(
                        "sample",
                        IntStream.range(0, types.size())
                            .mapToObj(index -> new RowType.Field("f" + index, types.get(index)))
                            .toList())
                    .toSqlType());
  }

  private static Arbitrary<Object> createValues(SqlType type) {
    if (type.rowType() == null) {
      return createValues(type.kind()).asGeneric();
    }
    if (type.kind().isArray()) {
      return createValues(type.getElementType())
          .injectNull(0.1)
          .list()
          .ofMaxSize(3)
          .map(SqlArray::of);
    }
    return Combinators.combine(
            type.getFields().stream()
                .map(field -> createValues(field.type()).injectNull(0.2))
                .toList())
        .as(fields -> SqlArray.of(type.rowType().listFieldNames(), fields));
  }

  private static Arbitrary<?> createValues(TypeKind kind) {
    Arbitrary<Long> micros = Arbitraries.longs().between(-MAX_TEST_MICROS, MAX_TEST_MICROS);
    Arbitrary<Long> timestampMicros =
        Arbitraries.oneOf(micros, micros, micros, Arbitraries.of(Long.MIN_VALUE, Long.MAX_VALUE));
    Arbitrary<Integer> smallIntegers = Arbitraries.integers().between(-60, 60);
    return switch (kind) {
      case BOOLEAN -> Arbitraries.of(true, false);
      case INT2 -> Arbitraries.shorts().map(Short::longValue);
      case INT4 -> Arbitraries.integers().map(Integer::longValue);
      case INT8 -> Arbitraries.longs();
      case NUMERIC ->
          Combinators.combine(Arbitraries.longs(), smallIntegers)
              .as((digits, scale) -> Numerics.normalize(BigDecimal.valueOf(digits, scale)));
      case FLOAT8 ->
          Arbitraries.oneOf(
              Arbitraries.longs().map(Double::longBitsToDouble),
              Arbitraries.of(0.0, -0.0, Double.NEGATIVE_INFINITY));
      case TEXT, VARCHAR, UNKNOWN ->
          Arbitraries.of("\1", "\2", "a", "é", "ｚ", "😀")
              .list()
              .ofMaxSize(4)
              .map(parts -> String.join("", parts));
      case CHAR -> Arbitraries.strings().withChars(" a\1é").ofMaxLength(4).map(PaddedString::of);
      case DATE -> timestampMicros.map(value -> DateTimes.toLocalDateTime(value).toLocalDate());
      case TIMESTAMP -> timestampMicros.map(DateTimes::toLocalDateTime);
      case TIMESTAMPTZ -> timestampMicros.map(DateTimes::toInstant);
      case INTERVAL -> Combinators.combine(smallIntegers, smallIntegers, micros).as(Interval::new);
      case UUID -> Combinators.combine(Arbitraries.longs(), Arbitraries.longs()).as(UUID::new);
      case BYTEA ->
          Arbitraries.of(0, 1, 2, 255)
              .list()
              .ofMaxSize(4)
              .map(list -> Bytes.of(list.stream().mapToInt(Integer::intValue).toArray()));
      case INET ->
          Combinators.combine(
                  Arbitraries.longs(),
                  Arbitraries.integers().between(0, 128),
                  Arbitraries.of(32, 128))
              .as(
                  (bits, shift, bitCount) ->
                      new NetworkAddress(BigInteger.ZERO, bitCount, 0, false)
                          .createInet(
                              BigInteger.valueOf(bits).shiftLeft(shift % bitCount),
                              Math.min(shift, bitCount)));
      case CIDR -> createValues(TypeKind.INET).map(address -> ((NetworkAddress) address).toCidr());
      case FLOAT4 -> Arbitraries.integers().map(Float::intBitsToFloat);
      case NAME, BYTE_CHAR ->
          Arbitraries.strings().withChars(" a\"\\,{").ofMaxLength(kind == TypeKind.NAME ? 4 : 1);
      case OID -> Arbitraries.integers().map(Integer::toUnsignedLong);
      case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE ->
          Arbitraries.longs().between(5000, 5010).map(NamedOid::ofUnnamed);
      case TIME -> micros.map(value -> DateTimes.toLocalDateTime(value).toLocalTime());
      case JSONB ->
          Arbitraries.of(
                  "1", "1.0", "-2", "null", "true", "\"é\\n\"", "[]", "{\"b\": [1], \"aa\": {}}")
              .list()
              .ofMaxSize(2)
              .map(
                  members ->
                      Json.parse(
                          members.size() == 1 ? members.getFirst() : members.toString(), true));
      default ->
          createValues(kind.getElementKind())
              .injectNull(kind.isVector() ? 0 : 0.1)
              .list()
              .ofMaxSize(3)
              .map(elements -> SqlArray.of(elements, kind.isVector()));
    };
  }

  private static Bytes encodeKey(Object value, boolean descending) {
    BytesWriter writer = new BytesWriter();
    KeyCodec.writeValue(writer, value, descending);
    return writer.toBytes();
  }
}
