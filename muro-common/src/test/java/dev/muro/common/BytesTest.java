package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class BytesTest {
  @Test
  void ordersAsUnsignedArrays() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 50_000; count++) {
      byte[] first = new byte[1 + random.nextInt(80)];
      random.nextBytes(first);
      byte[] second = Arrays.copyOf(first, 1 + random.nextInt(80));
      if (random.nextBoolean()) {
        second[random.nextInt(second.length)] = (byte) random.nextInt();
      }
      assertThat(Integer.signum(Bytes.wrap(first).compareTo(Bytes.wrap(second))))
          .isEqualTo(Integer.signum(Arrays.compareUnsigned(first, second)));
    }
  }
}
