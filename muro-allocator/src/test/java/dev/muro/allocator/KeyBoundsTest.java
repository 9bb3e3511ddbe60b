package dev.muro.allocator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyBoundsTest {
  private static final List<KeyColumn> NUMBER =
      List.of(new KeyColumn("id", SqlType.INT8, false, false));
  private static final List<KeyColumn> TEXT =
      List.of(new KeyColumn("name", SqlType.TEXT, false, false));

  @ParameterizedTest
  @ValueSource(longs = {0, 255, 511, 65_535})
  void endOfANumbersKeysFollowsThatNumber(long number) {
    Bytes end = Span.ofPrefix(encodeValue(number)).end();

    assertThat(KeyBounds.formatBound(NUMBER, end, true)).contains("id > " + number);
    assertThat(KeyBounds.formatBound(NUMBER, end, false)).contains("id <= " + number);
  }

  @Test
  void endOfAStringsKeysFollowsThatString() {
    Bytes end = Span.ofPrefix(encodeValue("abc")).end();

    assertThat(KeyBounds.formatBound(TEXT, end, true)).contains("name > 'abc'");
  }

  @Test
  void boundInsideAStringIsMarked() {
    assertThat(KeyBounds.formatBound(TEXT, encodeValue("abc").slice(0, 3), true))
        .contains("true /* and a bound inside a value */");
  }

  private static Bytes encodeValue(Object value) {
    BytesWriter writer = new BytesWriter();
    KeyCodec.writeValue(writer, value);
    return writer.toBytes();
  }
}
