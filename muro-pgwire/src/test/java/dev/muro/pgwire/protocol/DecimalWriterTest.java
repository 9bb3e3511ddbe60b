package dev.muro.pgwire.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.SqlType;
import dev.muro.types.format.BinaryFormat;
import dev.muro.types.format.TextFormat;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class DecimalWriterTest {
  @Test
  void writesWhatTheGeneralFormatsDo() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int round = 0; round < 50_000; round++) {
      long unscaledValue =
          (random.nextLong() >> random.nextInt(Long.SIZE)) * Math.powExact(10L, random.nextInt(10));
      int scale = random.nextInt(-1, 19);
      if (DecimalWriter.acceptsNumber(unscaledValue, scale)) {
        acceptedCount++;
        BigDecimal value = BigDecimal.valueOf(unscaledValue, scale);
        assertThat(encodeMessage(buffer -> DecimalWriter.writeText(buffer, unscaledValue, scale)))
            .as("%s", value)
            .isEqualTo(encodeField(TextFormat.format(value, ZoneOffset.UTC).getBytes(UTF_8)));
        assertThat(encodeMessage(buffer -> DecimalWriter.writeBinary(buffer, unscaledValue, scale)))
            .as("%s", value)
            .isEqualTo(encodeField(BinaryFormat.encodeValue(value, SqlType.NUMERIC)));
      }
    }
    assertThat(acceptedCount).isGreaterThan(20_000);
  }

  private static byte[] encodeField(byte[] content) {
    return encodeMessage(buffer -> buffer.putInt(content.length).putBytes(content));
  }

  private static byte[] encodeMessage(Consumer<MessageBuffer> contentWriter) {
    MessageBuffer buffer = new MessageBuffer().beginMessage('D');
    contentWriter.accept(buffer);
    buffer.endMessage();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    buffer.sendTo((source, length) -> output.write(source, 0, length), false);
    return output.toByteArray();
  }
}
