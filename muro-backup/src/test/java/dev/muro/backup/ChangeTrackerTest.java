package dev.muro.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import org.junit.jupiter.api.Test;

class ChangeTrackerTest {
  private static final Span SPAN = new Span(Bytes.of(1), Bytes.of(5));

  private final ChangeTracker tracker = new ChangeTracker();

  /** A follower's view opens only after it has applied the round's last commits. */
  @Test
  void roundIncludesTheKeysThatAreWrittenWhileItsViewOpens() {
    tracker.enterRound(0, 10);
    tracker.beginSpan(SPAN);
    tracker.recordWrite(Bytes.of(3), Bytes.EMPTY);
    tracker.enterRound(10, 20);
    tracker.beginSpan(SPAN);

    tracker.recordWrite(Bytes.of(3), Bytes.EMPTY);
    tracker.recordWrite(Bytes.of(2), Bytes.EMPTY);
    tracker.recordWrite(SPAN.end(), Bytes.EMPTY);

    assertThat(tracker.findChangedKeys(SPAN)).containsExactly(Bytes.of(2), Bytes.of(3));
  }

  @Test
  void writeThatTheViewLacksIsAlsoInTheNextRound() {
    tracker.enterRound(0, 10);
    tracker.beginSpan(SPAN);
    tracker.enterRound(10, 20);
    tracker.beginSpan(SPAN);
    tracker.recordWrite(Bytes.of(2), Bytes.EMPTY);
    assertThat(tracker.findChangedKeys(SPAN)).containsExactly(Bytes.of(2));
    tracker.recordNewestTimestamp(Bytes.of(2), 0);

    tracker.enterRound(20, 30);
    tracker.beginSpan(SPAN);

    assertThat(tracker.findChangedKeys(SPAN)).containsExactly(Bytes.of(2));
  }
}
