package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.regex.Regex;
import dev.muro.types.regex.RegexMatcher;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Common patterns with back references must read their text a bounded number of times. */
class BackReferenceWorkTest {
  @ParameterizedTest
  @ValueSource(strings = {"(.)\\1+", "\\m(\\w+)( \\1\\M)+", "(['\"]){1,1}?.*?\\1"})
  void readsEachCharacterAFewTimes(String pattern) {
    AtomicInteger checkCount = new AtomicInteger();
    // The matcher checks for a cancellation every 65,536 reads.
    EvaluationContext context =
        EvaluationContext.EMPTY.withCancellation(
            () -> assertThat(checkCount.incrementAndGet()).isLessThan(50));
    RegexMatcher matcher =
        new RegexMatcher(new Regex(pattern, ""), "the the 'fee' ".repeat(1000), context);
    int matchCount = 0;
    while (matcher.findNext()) {
      matchCount++;
    }
    assertThat(matchCount).isEqualTo(1000);
  }
}
