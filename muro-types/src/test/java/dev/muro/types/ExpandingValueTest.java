package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.testing.ExpectedFailure;
import dev.muro.types.format.TextFormat;
import java.time.ZoneOffset;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Values whose text is far larger than what the memory limits check. */
class ExpandingValueTest {
  private static final int LENGTH = 1 << 20;

  @Test
  @ExpectedFailure(
      bug = "unaccounted-session-memory",
      message = "estimated bytes of a padded value")
  void estimateIncludesThePadding() {
    assertThat(Values.estimateHeapBytes(new PaddedString("a", LENGTH - 1)))
        .as("estimated bytes of a padded value")
        .isGreaterThanOrEqualTo(LENGTH);
  }

  @Test
  @ExpectedFailure(
      bug = "unaccounted-session-memory",
      message = "Expecting code to raise a throwable")
  void arrayTextBeyondTheTextLimitIsRefused() {
    SqlArray array = SqlArray.of(Collections.nCopies(17, "x".repeat(LENGTH)));

    assertThatThrownBy(() -> TextFormat.format(array, ZoneOffset.UTC))
        .hasMessageContaining("exceeds the limit");
  }
}
