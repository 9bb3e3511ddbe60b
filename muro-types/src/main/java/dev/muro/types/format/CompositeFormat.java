package dev.muro.types.format;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowType;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.TypeModifiers;
import dev.muro.types.Values;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text and binary formats of composite values. */
final class CompositeFormat {
  private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[\"\\\\(),\\s]");
  private static final int NULL_LENGTH = -1;

  private CompositeFormat() {}

  static String formatText(SqlArray value, ZoneId timeZone) {
    value.checkRoomToEncode();
    StringJoiner result = new StringJoiner(",", "(", ")");
    for (Object field : value.getElements()) {
      String text = field == null ? "" : TextFormat.format(field, timeZone);
      boolean needsQuotes =
          field != null && (text.isEmpty() || SPECIAL_CHARACTER.matcher(text).find());
      result.add(needsQuotes ? '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"' : text);
      Values.checkTextLength(result.length());
    }
    return result.toString();
  }

  static SqlArray parseText(String text, RowType type, EvaluationContext context) {
    List<@Nullable String> fields = splitFields(text);
    if (fields.size() != Math.max(1, type.fields().size())) {
      throw createMalformedError(text);
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (RowType.Field field : type.fields()) {
      String fieldText = fields.get(values.size());
      values.add(fieldText == null ? null : TextFormat.parse(fieldText, field.type(), context));
    }
    return SqlArray.of(type.listFieldNames(), values);
  }

  static byte[] encodeBinary(SqlArray value, SqlType type) {
    BytesWriter writer = new BytesWriter().writeInt(value.size());
    for (int index = 0; index < value.size(); index++) {
      SqlType fieldType = type.getFields().get(index).type();
      Object field = value.get(index);
      if (fieldType.kind() == TypeKind.ANY) {
        throw new MuroException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "binary output of records whose field "
                + (index + 1)
                + " has several types is not supported");
      }
      byte[] bytes = field == null ? new byte[0] : BinaryFormat.encodeValue(field, fieldType);
      writer
          .writeInt(
              requireNonNull(type.rowType()).isAnonymous()
                  ? fieldType.getOid()
                  : fieldType.getCatalogOid())
          .writeInt(field == null ? NULL_LENGTH : bytes.length)
          .writeRaw(Bytes.wrap(bytes));
    }
    return writer.toBytes().toByteArray();
  }

  /** Fails with 42804 if {@code bytes} has other fields than {@code type}, or else with 22P03. */
  static SqlArray decodeBinary(byte[] bytes, RowType type) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int fieldCount = ArrayBinary.readInt(buffer, TypeKind.COMPOSITE);
    if (fieldCount != type.fields().size()) {
      throw new MuroException(
          SqlState.DATATYPE_MISMATCH,
          "wrong number of columns: %d, expected %d".formatted(fieldCount, type.fields().size()));
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (RowType.Field field : type.fields()) {
      int oid = ArrayBinary.readInt(buffer, TypeKind.COMPOSITE);
      if (oid != field.type().getOid() && oid != field.type().getCatalogOid()) {
        throw new MuroException(
            SqlState.DATATYPE_MISMATCH,
            "binary data has type %d instead of %s in field %s"
                .formatted(oid, field.type(), field.name()));
      }
      Object value = ArrayBinary.readValue(buffer, field.type(), TypeKind.COMPOSITE);
      values.add(value == null ? null : TypeModifiers.apply(value, field.type(), false));
    }
    if (buffer.hasRemaining()) {
      throw BinaryFormat.createFormatError(TypeKind.COMPOSITE);
    }
    return SqlArray.of(type.listFieldNames(), values);
  }

  private static List<@Nullable String> splitFields(String original) {
    String text = original.strip();
    List<@Nullable String> fields = new ArrayList<>();
    StringBuilder field = new StringBuilder();
    int fieldStart = 1;
    boolean isQuoted = false;
    int position = 1;
    while (text.startsWith("(") && position < text.length()) {
      char character = text.charAt(position++);
      if (!isQuoted && (character == ',' || character == ')')) {
        fields.add(position - 1 == fieldStart ? null : field.toString());
        if (character == ')') {
          if (position < text.length()) {
            break;
          }
          return fields;
        }
        field.setLength(0);
        fieldStart = position;
      } else if (position < text.length()
          && (character == '\\' || (isQuoted && text.startsWith("\"\"", position - 1)))) {
        field.append(text.charAt(position++));
      } else if (character == '"') {
        isQuoted = !isQuoted;
      } else {
        field.append(character);
      }
    }
    throw createMalformedError(original);
  }

  private static MuroException createMalformedError(String text) {
    return new MuroException(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed record literal: \"" + text + "\"");
  }
}
