package dev.muro.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives the pacer against a FIFO link that has no other traffic. */
final class SnapshotPacerTest {
  private static final long DURATION_NANOS = 30_000_000_000L;

  private record Acknowledgement(long sendNanos, long arrivalNanos) {}

  @ParameterizedTest
  @CsvSource({
    "100, 80, 0",
    "100, 20, 0",
    "400, 50, 0",
    "1000, 20, 0",
    "1000, 80, 0",
    "400, 40, 6",
    "400, 40, 20"
  })
  void usesMostOfLinkAndKeepsItsQueueShort(
      double rateMbitS, long roundTripMillis, long maxReceiverDelayMillis) {
    SnapshotPacer pacer = new SnapshotPacer(0);
    double linkBytesPerSecond = rateMbitS * 1e6 / 8;
    long transmissionNanos = (long) (OutgoingSnapshot.CHUNK_BYTES * 1e9 / linkBytesPerSecond);
    Deque<Acknowledgement> inFlight = new ArrayDeque<>();
    List<Long> queueNanos = new ArrayList<>();
    long linkFreeNanos = 0;
    for (long nowNanos = 0; nowNanos < DURATION_NANOS; ) {
      while (!inFlight.isEmpty() && inFlight.getFirst().arrivalNanos() <= nowNanos) {
        Acknowledgement acknowledgement = inFlight.removeFirst();
        pacer.recordAcknowledgement(acknowledgement.sendNanos(), acknowledgement.arrivalNanos());
      }
      nowNanos += pacer.reserveDelayNanos(nowNanos, OutgoingSnapshot.CHUNK_BYTES);
      queueNanos.add(Math.max(0, linkFreeNanos - nowNanos));
      linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + transmissionNanos;
      // The queue of a busy receiver grows and shrinks within about 300 ms.
      long receiverDelayNanos =
          (long) (maxReceiverDelayMillis * 5e5 * (1 - Math.cos(nowNanos / 5e7)));
      inFlight.add(
          new Acknowledgement(
              nowNanos, linkFreeNanos + roundTripMillis * 1_000_000 + receiverDelayNanos));
    }

    double bytesPerSecond =
        queueNanos.size() * (OutgoingSnapshot.CHUNK_BYTES * 1e9 / DURATION_NANOS);
    long p99Nanos = queueNanos.stream().sorted().toList().get(queueNanos.size() * 99 / 100);
    assertThat(bytesPerSecond)
        .isGreaterThan((maxReceiverDelayMillis > 10 ? 0.25 : 0.6) * linkBytesPerSecond);
    assertThat(p99Nanos).isLessThan(8_000_000 + maxReceiverDelayMillis * 1_000_000);
  }
}
