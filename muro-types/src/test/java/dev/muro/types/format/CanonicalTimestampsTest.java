package dev.muro.types.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.EvaluationContext;
import dev.muro.types.TypeKind;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CanonicalTimestampsTest {
  @Test
  void agreesWithTheGeneralSyntaxOnWhateverItAccepts() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> samples =
        List.of(
            "2024-02-29 23:59:59+00",
            "1900-12-31 04:05:06.78-03:30",
            "0001-01-01 00:00:00.1234567+15");
    int acceptedCount = 0;
    for (int run = 0; run < 20_000; run++) {
      char[] characters = samples.get(run % samples.size()).toCharArray();
      for (int change = 0; change < 2; change++) {
        characters[random.nextInt(characters.length)] =
            "0123456789+-:. ".charAt(random.nextInt(15));
      }
      String text = new String(characters);
      Instant parsed = CanonicalTimestamps.parseInstant(text);
      if (parsed != null) {
        acceptedCount++;
        assertThat(DateTimeParser.parse(" " + text, TypeKind.TIMESTAMPTZ, EvaluationContext.EMPTY))
            .as(text)
            .isEqualTo(parsed);
      }
    }
    assertThat(acceptedCount).isGreaterThan(1000);
  }
}
