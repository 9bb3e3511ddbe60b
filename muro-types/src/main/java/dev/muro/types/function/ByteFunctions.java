package dev.muro.types.function;

import static dev.muro.types.TypeKind.BYTEA;
import static dev.muro.types.TypeKind.INT2;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INT8;

import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import dev.muro.types.format.BinaryFormat;
import java.util.List;
import java.util.stream.Stream;

/** The functions that cut and change the bytes of a {@code bytea}, or produce a binary form. */
final class ByteFunctions {
  private ByteFunctions() {}

  static void register(FunctionList functions) {
    for (TypeKind kind : List.of(INT2, INT4, INT8, TypeKind.UUID)) {
      functions.addUnary(
          kind.getCatalogName() + (kind == TypeKind.UUID ? "_send" : "send"),
          kind,
          BYTEA,
          value -> Bytes.wrap(BinaryFormat.encode(value, kind)));
    }
    for (List<TypeKind> bounds : List.of(List.of(INT4), List.of(INT4, INT4))) {
      for (String name : List.of("substr", "substring")) {
        functions.addImmutable(
            name,
            Stream.concat(Stream.of(BYTEA), bounds.stream()).toList(),
            BYTEA,
            (values, _) ->
                values.length == 2
                    ? slice((Bytes) values[0], (Long) values[1] - 1, Long.MAX_VALUE)
                    : getSubstring((Bytes) values[0], (Long) values[1], (Long) values[2]));
      }
      functions.addImmutable(
          "overlay",
          Stream.concat(Stream.of(BYTEA, BYTEA), bounds.stream()).toList(),
          BYTEA,
          (values, _) -> overlayBytes(values));
    }
    functions.addBinary(
        "get_byte", BYTEA, INT4, INT4, (bytes, index) -> readField(bytes, index, Byte.SIZE));
    functions.addBinary("get_bit", BYTEA, INT8, INT4, (bytes, index) -> readField(bytes, index, 1));
    functions.addImmutable(
        "set_byte",
        List.of(BYTEA, INT4, INT4),
        BYTEA,
        (values, _) -> replaceField(values, Byte.SIZE));
    functions.addImmutable(
        "set_bit", List.of(BYTEA, INT8, INT4), BYTEA, (values, _) -> replaceField(values, 1));
  }

  private static Bytes getSubstring(Bytes bytes, long position, long length) {
    if (length < 0) {
      throw new MuroException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return slice(bytes, position - 1, position - 1 + length);
  }

  private static Bytes slice(Bytes bytes, long start, long end) {
    int first = Math.clamp(start, 0, bytes.length());
    return bytes.slice(first, Math.clamp(end, first, bytes.length()));
  }

  private static Bytes overlayBytes(Object[] values) {
    Bytes bytes = (Bytes) values[0];
    Bytes replacement = (Bytes) values[1];
    long position = (Long) values[2];
    long length = values.length > 3 ? (Long) values[3] : replacement.length();
    Bytes head = getSubstring(bytes, 1, position - 1);
    Bytes tail = slice(bytes, position - 1 + length, Long.MAX_VALUE);
    Values.checkTextLength((long) head.length() + replacement.length() + tail.length());
    return head.concat(replacement).concat(tail);
  }

  /** Reads field {@code index} of {@code bitCount} bits. A byte's lowest bit is its first. */
  private static long readField(Object bytes, Object index, int bitCount) {
    long bit = locateField((Bytes) bytes, (Long) index, bitCount);
    return (((Bytes) bytes).get((int) (bit / Byte.SIZE)) >> (bit % Byte.SIZE))
        & ((1L << bitCount) - 1);
  }

  private static Bytes replaceField(Object[] values, int bitCount) {
    long bit = locateField((Bytes) values[0], (Long) values[1], bitCount);
    long value = (Long) values[2];
    if (bitCount == 1 && value != 0 && value != 1) {
      throw new MuroException(SqlState.INVALID_PARAMETER_VALUE, "new bit must be 0 or 1");
    }
    byte[] result = ((Bytes) values[0]).toByteArray();
    int offset = (int) (bit / Byte.SIZE);
    int shift = (int) (bit % Byte.SIZE);
    result[offset] =
        (byte) ((result[offset] & ~(((1 << bitCount) - 1) << shift)) | (value << shift));
    return Bytes.wrap(result);
  }

  /** Returns the first bit of field {@code index}, or fails with 2202E. */
  private static long locateField(Bytes bytes, long index, int bitCount) {
    long fieldCount = (long) bytes.length() * Byte.SIZE / bitCount;
    if (index < 0 || index >= fieldCount) {
      throw new MuroException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "index %d out of valid range, 0..%d".formatted(index, fieldCount - 1));
    }
    return index * bitCount;
  }
}
