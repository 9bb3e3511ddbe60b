package dev.muro.pgwire.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.resource.SessionPriority;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the queue in virtual time, before a loop that serves 20 requests a millisecond. */
class ArrivalQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long START_NANOS = 50_000;
  private static final long REFUSAL_NANOS = 25_000;
  private static final int CAPACITY_PER_MILLISECOND = (int) (MILLISECOND / START_NANOS);

  private record Answer(SessionPriority priority, boolean isRefused, long waitNanos) {}

  private long nowNanos;
  private final ArrivalQueue queue = new ArrivalQueue(() -> nowNanos);
  private final SplittableRandom random = new SplittableRandom(57);
  private final List<Answer> answers = new ArrayList<>();
  private double highPriorityShare;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 500})
  void overloadKeepsTheGoodputAndTheLatency(int overloadFactor) {
    offerLoad(overloadFactor * CAPACITY_PER_MILLISECOND, 4000, 500);
    answers.clear();
    offerLoad(overloadFactor * CAPACITY_PER_MILLISECOND, 4000, 2000);
    assertThat(countAnswers(false)).isGreaterThan(2000 * CAPACITY_PER_MILLISECOND * 88 / 100);
    assertThat(countAnswers(true)).isPositive();
    assertThat(answers)
        .allMatch(
            answer -> answer.isRefused() == answer.waitNanos() >= OverloadDetector.MAX_WAIT_NANOS);

    offerLoad(CAPACITY_PER_MILLISECOND * 7 / 10, 4000, 1500);
    assertThat(queue.isShedding(SessionPriority.NORMAL)).isFalse();
    assertThat(queue.hasArrivals()).isFalse();
  }

  @Test
  void closedLoopClientsTakeTurns() {
    offerLoad(1000, 1000, 5000);
    assertThat(countAnswers(true)).isZero();
    assertThat(answers).allMatch(answer -> answer.waitNanos() <= 1000 * START_NANOS + MILLISECOND);
  }

  @Test
  void backlogOfAPauseDrainsWithoutRefusals() {
    for (int index = 0; index < 3000; index++) {
      addArrival();
    }
    offerLoad(CAPACITY_PER_MILLISECOND * 7 / 10, 10_000, 1000);
    assertThat(countAnswers(true)).isZero();
    assertThat(queue.hasArrivals()).isFalse();
  }

  @Test
  void highPriorityIsNeverRefusedWhileItFits() {
    highPriorityShare = 0.25;
    offerLoad(3 * CAPACITY_PER_MILLISECOND, 10_000, 3000);
    assertThat(countAnswers(true)).isPositive();
    assertThat(answers)
        .filteredOn(answer -> answer.priority() == SessionPriority.HIGH)
        .isNotEmpty()
        .allMatch(answer -> !answer.isRefused() && answer.waitNanos() < 20 * MILLISECOND);
  }

  @Test
  void highPriorityThatHasShedIsNotStarvedByALowerOne() {
    highPriorityShare = 1;
    offerLoad(3 * CAPACITY_PER_MILLISECOND, 4000, 1000);
    assertThat(queue.isShedding(SessionPriority.HIGH)).isTrue();

    highPriorityShare = 0;
    offerLoad(3 * CAPACITY_PER_MILLISECOND, 10_000, 1000);

    assertThat(queue.isShedding(SessionPriority.NORMAL)).isTrue();
    assertThat(queue.isShedding(SessionPriority.HIGH)).isFalse();
  }

  private long countAnswers(boolean isRefused) {
    return answers.stream().filter(answer -> answer.isRefused() == isRefused).count();
  }

  private void offerLoad(int requestsPerMillisecond, int sessionCount, int durationMillis) {
    for (int step = 0; step < durationMillis; step++) {
      for (int index = 0;
          index < requestsPerMillisecond && queue.getWaitingCount() < sessionCount;
          index++) {
        addArrival();
      }
      queue.updateState(nowNanos);
      long endNanos = (nowNanos / MILLISECOND + 1) * MILLISECOND;
      while (nowNanos < endNanos) {
        if (!queue.runNext() && !queue.refuseOldest()) {
          nowNanos = endNanos;
        }
      }
    }
  }

  private void addArrival() {
    SessionPriority priority =
        random.nextDouble() < highPriorityShare ? SessionPriority.HIGH : SessionPriority.NORMAL;
    queue.addArrival(
        priority,
        (isRefused, waitNanos) -> {
          answers.add(new Answer(priority, isRefused, waitNanos));
          nowNanos += isRefused ? REFUSAL_NANOS : START_NANOS;
        });
  }
}
