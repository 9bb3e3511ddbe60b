package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredContextTest {
  /** Written by version 0.3.0. */
  private static final Bytes RELEASED_CONTEXT =
      Bytes.wrap(HexFormat.of().parseHex("010080897a8092f4010a417369612f546f6b796f0103612e620163"));

  @Test
  void contextOfARunningRewriteOutlastsAnUpgrade() {
    EvaluationContext released = EvaluationContext.decodeStored(RELEASED_CONTEXT);
    EvaluationContext current =
        EvaluationContext.decodeStored(
            released.withLiteralContext(LiteralContext.of(released)).encode());

    for (EvaluationContext context : List.of(released, current)) {
      assertThat(context.getStatementTime()).isEqualTo(Instant.ofEpochSecond(2));
      assertThat(context.getStatementTime().atZone(context.getTimeZone()).getHour()).isEqualTo(9);
      assertThat(context.getSettings()).isEqualTo(Map.of("a.b", "c"));
    }
  }
}
