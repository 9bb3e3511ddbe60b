package dev.muro.common.resource;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the queue in virtual time before a loop that serves 5 requests a millisecond in order. A
 * request then waits for a round trip.
 */
class AdmissionQueueTest {
  private static final int CAPACITY_PER_MILLISECOND = 5;
  private static final int SESSION_COUNT = 10_000;
  private static final long MILLISECOND = 1_000_000;

  private record Request(long arrivalMillis, Admission.Permit permit) {}

  private record Reply(long dueMillis, Request request) {}

  private long nowMillis;
  private final AdmissionQueue queue =
      new AdmissionQueue(() -> nowMillis * MILLISECOND, Metrics.NONE);
  private final Deque<Runnable> loop = new ArrayDeque<>();
  private final Deque<Reply> replies = new ArrayDeque<>();
  private AdmissionClass type = AdmissionClass.LOCAL_TRANSACTION;
  private long roundTripMillis = 40;
  private long tickDueMillis = 1;
  private boolean paused;
  private long maxLoopDelayMillis;
  private int timelyCount;
  private int queuedCount;
  private int refusedCount;

  @ParameterizedTest
  @EnumSource
  void sixfoldOverloadKeepsTheGoodputAndTheLease(AdmissionClass overloadingType) {
    type = overloadingType;
    offerLoad(6 * CAPACITY_PER_MILLISECOND, 30_000);
    assertThat(timelyCount).isGreaterThan(30_000 * CAPACITY_PER_MILLISECOND * 95 / 100);
    assertThat(maxLoopDelayMillis).isLessThan(200);
    assertThat(queue.getDemandFactor()).isBetween(3.0, 8.0);

    offerLoad(CAPACITY_PER_MILLISECOND - 1, 2000);
    refusedCount = 0;
    offerLoad(CAPACITY_PER_MILLISECOND - 1, 2000);
    assertThat(refusedCount).isZero();
    assertThat(queue.getDemandFactor()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void pauseBelowCapacityRefusesNothing(AdmissionClass waitingType) {
    type = waitingType;
    offerLoad(3, 1000);
    paused = true;
    offerLoad(3, 600);
    paused = false;
    offerLoad(3, 3000);
    offerLoad(0, 100);
    assertThat(refusedCount).isZero();
    assertThat(queue.getWaitingCount()).isZero();
    assertThat(timelyCount).isEqualTo(3 * 4600);
  }

  @Test
  void permitsGoToTheHighestWaitingPriority() {
    queue.runTick(0);
    Deque<Admission.Permit> permits = new ArrayDeque<>();
    while (queue.tryAdmit(type) instanceof Admission.Permit permit) {
      permits.add(permit);
    }
    List<SessionPriority> admitted = new ArrayList<>();
    for (SessionPriority priority : List.of(SessionPriority.values()).reversed()) {
      var _ =
          queue
              .enqueueRequest(AdmissionClass.forSession(priority))
              .thenRun(() -> admitted.add(priority));
    }
    permits.forEach(queue::releasePermit);
    assertThat(admitted).containsExactly(SessionPriority.values());
  }

  @Test
  void schedulingDelaysBelowCapacityQueueNothing() {
    for (int round = 0; round < 50; round++) {
      paused = true;
      offerLoad(3, 50);
      paused = false;
      offerLoad(3, 350);
    }
    assertThat(queuedCount).isZero();
  }

  @Test
  void otherSitesOvertakeTheBacklogOfANeighbor() {
    type = AdmissionClass.NEIGHBOR_TRANSACTION;
    offerLoad(2 * CAPACITY_PER_MILLISECOND, 600);
    assertThat(queue.getWaitingCount()).isGreaterThan(1000);

    var decision = queue.enqueueRequest(AdmissionClass.REMOTE_TRANSACTION);
    offerLoad(2 * CAPACITY_PER_MILLISECOND, 50);

    assertThat(decision.getNow(Admission.Refusal.POSTPONED)).isInstanceOf(Admission.Permit.class);
  }

  @Test
  void requestsThatWaitElsewhereDoNotExhaustThePermits() {
    roundTripMillis = 5000;
    offerLoad(CAPACITY_PER_MILLISECOND - 1, 10_000);
    assertThat(refusedCount).isZero();
    assertThat(queue.getWaitingCount()).isZero();
  }

  private void offerLoad(int requestsPerMillisecond, int durationMillis) {
    for (int step = 0; step < durationMillis; step++) {
      nowMillis++;
      if (nowMillis == tickDueMillis) {
        loop.add(this::runTick);
      }
      for (int index = 0;
          index < requestsPerMillisecond && queue.getWaitingCount() < SESSION_COUNT;
          index++) {
        submitRequest(nowMillis);
      }
      for (int index = 0; index < CAPACITY_PER_MILLISECOND && !paused && !loop.isEmpty(); index++) {
        loop.remove().run();
      }
      while (!paused && !replies.isEmpty() && replies.element().dueMillis() <= nowMillis) {
        Request request = replies.remove().request();
        timelyCount += nowMillis - request.arrivalMillis() <= 1000 ? 1 : 0;
        queue.releasePermit(request.permit());
      }
    }
  }

  private void runTick() {
    maxLoopDelayMillis = Math.max(maxLoopDelayMillis, nowMillis - tickDueMillis);
    queue.runTick((nowMillis - tickDueMillis) * MILLISECOND);
    tickDueMillis = nowMillis + (queue.getWaitingCount() > 0 ? 5 : 20);
  }

  private void submitRequest(long arrivalMillis) {
    Admission.Permit permit = queue.tryAdmit(type);
    if (permit == null) {
      queuedCount++;
      var _ =
          queue.enqueueRequest(type).thenAccept(decision -> applyDecision(decision, arrivalMillis));
    } else {
      applyDecision(permit, arrivalMillis);
    }
  }

  private void applyDecision(Admission decision, long arrivalMillis) {
    if (decision instanceof Admission.Permit permit) {
      loop.add(
          () ->
              replies.add(
                  new Reply(nowMillis + roundTripMillis, new Request(arrivalMillis, permit))));
    } else if (decision == Admission.Refusal.POSTPONED) {
      submitRequest(arrivalMillis);
    } else {
      refusedCount++;
    }
  }
}
