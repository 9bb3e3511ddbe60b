package dev.muro.types.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.EvaluationContext;
import dev.muro.types.TypeKind;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CanonicalTimestampsTest {
  @ParameterizedTest
  @EnumSource(names = {"DATE", "TIMESTAMP", "TIMESTAMPTZ"})
  void agreesWithTheGeneralSyntaxOnWhateverItAccepts(TypeKind kind) {
    ZoneId zone = ZoneId.of("Europe/Zurich");
    EvaluationContext context =
        new EvaluationContext(new Object[0], Instant.EPOCH, Instant.EPOCH, zone, Map.of());
    SplittableRandom random = new SplittableRandom(1);
    List<String> samples =
        List.of(
            "2024-02-29 23:59:59+00",
            "2027-01-31",
            "2027-01-31 -05",
            "2027-01-31+05:30",
            "2027-01-31Z",
            "2027-03-28 02:30",
            "2027-10-31 02:30:00.5",
            "2027-01-08T04:05:06.789Z",
            "2027-01-08T04:05 +0130",
            "1900-12-31 04:05:06.78-03:30",
            "0001-01-01 00:00:00.1234567+15");
    int acceptedCount = 0;
    for (int run = 0; run < 100_000; run++) {
      char[] characters = samples.get(run % samples.size()).toCharArray();
      for (int change = 0; change < 2; change++) {
        characters[random.nextInt(characters.length)] =
            "0123456789+-:. ".charAt(random.nextInt(15));
      }
      String text = new String(characters);
      Object parsed = CanonicalTimestamps.parseValue(text, kind, zone);
      if (parsed != null) {
        acceptedCount++;
        assertThat(DateTimeParser.parse(" " + text, kind, context)).as(text).isEqualTo(parsed);
      }
    }
    assertThat(acceptedCount).isGreaterThan(5000);
  }
}
