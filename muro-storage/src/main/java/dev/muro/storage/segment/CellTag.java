package dev.muro.storage.segment;

import dev.muro.common.BytesWriter;
import dev.muro.types.KeyCodec;

/**
 * Says how the number of a cell becomes bytes again. A tag is a kind and two parameters, and is a
 * stored format: never renumber the kinds.
 */
final class CellTag {
  /** The entry has no such field. */
  static final int ABSENT = 0;

  /** The number is the offset of the field's length and bytes in the block's heap. */
  static final int INLINE = 1;

  /** The number is the offset and the length of a {@link Documents document} of the block. */
  static final int DOCUMENT = 2;

  /** An integer of a key. The second parameter is 1 for descending order. */
  static final int KEY_INTEGER = 3;

  /** The same after the byte in the first parameter, as in a date. */
  static final int KEY_PREFIXED_INTEGER = 4;

  /** The header of a version, whose kind is the first parameter. The number is its timestamp. */
  static final int VERSION = 5;

  /** The same for a version that is one row, with the row's value count as second parameter. */
  static final int ROW_VERSION = 6;

  /** A row's value that is only the type tag in the first parameter. The number is unused. */
  static final int ROW_CONSTANT = 7;

  /** That type tag and a signed varint. */
  static final int ROW_VARINT = 8;

  /** That type tag, a signed varint, and the second parameter as another. */
  static final int ROW_NUMERIC = 9;

  /** That type tag and eight bytes. */
  static final int ROW_LONG = 10;

  private CellTag() {}

  static int create(int kind, byte firstParameter, int secondParameter) {
    return kind | (firstParameter & 0xFF) << 4 | secondParameter << 12;
  }

  static int getKind(int tag) {
    return tag & 0xF;
  }

  static int getFirstParameter(int tag) {
    return tag >>> 4 & 0xFF;
  }

  static int getSecondParameter(int tag) {
    return tag >>> 12;
  }

  static boolean hasNumber(int tag) {
    return getKind(tag) != ABSENT && getKind(tag) != ROW_CONSTANT;
  }

  /** Appends the bytes of a cell that is neither {@link #INLINE} nor {@link #DOCUMENT}. */
  static void writeCell(BytesWriter output, int tag, long number) {
    int first = getFirstParameter(tag);
    int second = getSecondParameter(tag);
    switch (getKind(tag)) {
      case ABSENT -> {}
      case KEY_INTEGER -> KeyCodec.writeIntegerValue(output, number, second != 0);
      case KEY_PREFIXED_INTEGER ->
          KeyCodec.writeIntegerValue(output.writeByte(first), number, second != 0);
      case VERSION, ROW_LONG -> output.writeByte(first).writeLong(number);
      case ROW_VERSION -> output.writeByte(first).writeLong(number).writeVarInt(second);
      case ROW_CONSTANT -> output.writeByte(first);
      case ROW_VARINT -> output.writeByte(first).writeSignedVarLong(number);
      case ROW_NUMERIC ->
          output.writeByte(first).writeSignedVarLong(number).writeSignedVarLong(second);
      default -> throw new IllegalArgumentException("cell tag " + tag + " has no direct encoding");
    }
  }
}
