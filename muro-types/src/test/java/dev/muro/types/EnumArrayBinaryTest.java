package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.format.BinaryFormat;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class EnumArrayBinaryTest {
  @Test
  void headerNamesTheEnumAsItsElementType() {
    EnumType mood = new EnumType(EnumType.FIRST_OID, "mood", List.of()).addLabel(0, "ok");
    SqlType type = SqlType.ofEnum(mood).getArrayType();

    byte[] bytes =
        BinaryFormat.encodeValue(SqlArray.of(List.of(mood.findLabel("ok").orElseThrow())), type);

    assertThat(ByteBuffer.wrap(bytes).getInt(2 * Integer.BYTES)).isEqualTo(mood.oid());
    assertThat(((SqlArray) BinaryFormat.decodeValue(bytes, type)).getElements())
        .containsExactly("ok");
  }
}
