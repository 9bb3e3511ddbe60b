package dev.muro.pgwire.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ByteScannerTest {
  @Test
  void stopsAtTheFirstMatchOrWithinTheLastWord() {
    ByteScanner scanner = new ByteScanner('\n', '\r', '"', '\\');
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = new byte[1 + random.nextInt(100)];
      random.nextBytes(bytes);
      int start = random.nextInt(bytes.length);
      int matchIndex =
          IntStream.range(start, bytes.length)
              .filter(index -> "\n\r\"\\".indexOf(bytes[index]) >= 0)
              .findFirst()
              .orElse(bytes.length - 1);

      assertThat(scanner.skipPlainBytes(bytes, start, bytes.length))
          .isBetween(Math.clamp(bytes.length - Long.BYTES, start, matchIndex), matchIndex);
    }
  }
}
