package dev.muro.exec.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs pacers that always have pages to send against a model of one FIFO link. */
class LinkPacerTest {
  private static final long STEP_NANOS = 50_000;
  private static final long DURATION_NANOS = 120_000_000_000L;

  private record Transmission(LinkPacer pacer, long sendNanos, long acknowledgedAtNanos) {}

  @Test
  void pagesFillMostOfALinkAndSeldomQueue() {
    for (int senderCount = 1; senderCount <= 2; senderCount++) {
      checkLink(100, 80, senderCount);
      checkLink(400, 45, senderCount);
      checkLink(1000, 20, senderCount);
    }
  }

  @Test
  void allNodesOfALargeSiteStartBelowTheSlowestLinksRate() {
    int senderCount = 24;
    LinkPacer pacer = new LinkPacer(senderCount, 0);
    pacer.recordSend(0, Page.TARGET_BYTES, senderCount);
    double siteBitsPerSecond = 8e9 * senderCount * Page.TARGET_BYTES / pacer.getDelayNanos(0);
    assertThat(siteBitsPerSecond).isBetween(70e6, 100e6);
  }

  private static void checkLink(int megabitsPerSecond, int roundTripMillis, int senderCount) {
    List<LinkPacer> pacers = Stream.generate(() -> new LinkPacer(2, 0)).limit(senderCount).toList();
    long pageNanos = Page.TARGET_BYTES * 8_000L / megabitsPerSecond;
    Deque<Transmission> inFlight = new ArrayDeque<>();
    long[] queueNanos = new long[(int) (DURATION_NANOS / STEP_NANOS)];
    long idleAtNanos = 0;
    long busyNanos = 0;
    for (int step = 0; step < queueNanos.length; step++) {
      long nowNanos = step * STEP_NANOS;
      while (!inFlight.isEmpty() && inFlight.element().acknowledgedAtNanos() <= nowNanos) {
        Transmission acknowledged = inFlight.remove();
        acknowledged.pacer().recordAcknowledgement(acknowledged.sendNanos(), nowNanos, true);
      }
      for (LinkPacer pacer : pacers) {
        if (pacer.getDelayNanos(nowNanos) == 0) {
          pacer.recordSend(nowNanos, Page.TARGET_BYTES, senderCount);
          idleAtNanos = Math.max(idleAtNanos, nowNanos) + pageNanos;
          busyNanos += pageNanos;
          inFlight.add(
              new Transmission(pacer, nowNanos, idleAtNanos + roundTripMillis * 1_000_000L));
        }
      }
      queueNanos[step] = Math.max(0, idleAtNanos - nowNanos);
    }
    Arrays.sort(queueNanos);
    double utilization = (double) busyNanos / DURATION_NANOS;
    double p95Millis = queueNanos[queueNanos.length / 100 * 95] / 1e6;
    assertThat(utilization).as("utilization at %d Mbit/s", megabitsPerSecond).isGreaterThan(0.7);
    assertThat(p95Millis).as("p95 of the queue at %d Mbit/s", megabitsPerSecond).isLessThan(2);
  }
}
