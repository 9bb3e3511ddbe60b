package dev.muro.types.format;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary format of one-dimensional arrays and of vectors. */
final class ArrayBinary {
  private static final int NULL_LENGTH = -1;

  private ArrayBinary() {}

  static byte[] encode(SqlArray array, SqlType elementType) {
    array.checkRoomToEncode();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    writeInt(output, array.size() == 0 ? 0 : 1);
    writeInt(output, array.getElements().contains(null) ? 1 : 0);
    writeInt(output, elementType.getOid());
    if (array.size() > 0) {
      writeInt(output, array.size());
      writeInt(output, array.getLowerBound());
    }
    for (Object element : array.getElements()) {
      CancellationScope.checkCancellation();
      byte[] bytes = element == null ? new byte[0] : BinaryFormat.encodeValue(element, elementType);
      writeInt(output, element == null ? NULL_LENGTH : bytes.length);
      output.writeBytes(bytes);
    }
    return output.toByteArray();
  }

  static SqlArray decode(byte[] bytes, int offset, int length, SqlType type) {
    TypeKind kind = type.kind();
    SqlType elementType = type.getElementType();
    ByteBuffer buffer = ByteBuffer.wrap(bytes, offset, length);
    int dimensionCount = readInt(buffer, kind);
    readInt(buffer, kind);
    int elementOid = readInt(buffer, kind);
    if (elementOid != elementType.getOid() && elementOid != elementType.getCatalogOid()) {
      throw new MuroException(
          SqlState.DATATYPE_MISMATCH,
          "binary data has the wrong element type for " + kind.getSqlName());
    }
    int elementCount = dimensionCount == 0 ? 0 : readInt(buffer, kind);
    int lowerBound = dimensionCount == 1 ? readInt(buffer, kind) : 0;
    if ((dimensionCount != 0 && dimensionCount != 1)
        || (lowerBound != 0 && (lowerBound != 1 || kind.isVector()))) {
      throw SqlArray.createMultidimensionalError();
    }
    SqlArray.checkLength(elementCount);
    List<@Nullable Object> elements = new ArrayList<>();
    while (elements.size() < elementCount) {
      SqlArray.addElement(elements, readValue(buffer, elementType, kind));
    }
    if (elementCount < 0 || buffer.hasRemaining()) {
      throw BinaryFormat.createFormatError(kind);
    }
    return kind.isVector()
        ? SqlArray.of(elements, true)
        : SqlArray.ofLowerBound(lowerBound, elements);
  }

  /** Reads the length and the bytes of an element or field of a value of {@code containerKind}. */
  static @Nullable Object readValue(ByteBuffer buffer, SqlType type, TypeKind containerKind) {
    int length = readInt(buffer, containerKind);
    if (length < NULL_LENGTH || length > buffer.remaining()) {
      throw BinaryFormat.createFormatError(containerKind);
    }
    if (length == NULL_LENGTH) {
      return null;
    }
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return BinaryFormat.decodeValue(bytes, type);
  }

  private static void writeInt(ByteArrayOutputStream output, int value) {
    output.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
  }

  static int readInt(ByteBuffer buffer, TypeKind kind) {
    if (buffer.remaining() < Integer.BYTES) {
      throw BinaryFormat.createFormatError(kind);
    }
    return buffer.getInt();
  }
}
