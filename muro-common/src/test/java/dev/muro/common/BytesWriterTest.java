package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class BytesWriterTest {
  @Test
  void referencedContentKeepsItsPosition() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      BytesWriter writer = new BytesWriter();
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      for (int step = 0; step < 12; step++) {
        byte[] content = new byte[1 + random.nextInt(random.nextBoolean() ? 20 : 5000)];
        random.nextBytes(content);
        switch (random.nextInt(8)) {
          case 0 -> {
            writer.clear();
            expected.reset();
          }
          case 1 ->
              assertThat(Arrays.copyOf(writer.getBuffer(), writer.size()))
                  .isEqualTo(expected.toByteArray());
          case 2, 3 -> {
            writer.writeRaw(content, 0, content.length);
            expected.writeBytes(content);
            Arrays.fill(content, (byte) 0);
          }
          default -> {
            writer.writeImmutable(content, 1, content.length - 1);
            expected.write(content, 1, content.length - 1);
          }
        }
        assertThat(writer.size()).isEqualTo(expected.size());
        assertThat(writer.toBytes()).isEqualTo(Bytes.wrap(expected.toByteArray()));
      }
    }
  }
}
