package dev.muro.replica.host.snapshot;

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
    "100, 80, 0, 0",
    "100, 20, 0, 0",
    "400, 50, 0, 0",
    "1000, 20, 0, 0",
    "1000, 80, 0, 0",
    "400, 40, 6, 0",
    "400, 40, 20, 0",
    "400, 40, 0, 25",
    "400, 40, 0, 80"
  })
  void usesMostOfLinkAndKeepsItsQueueShort(
      double rateMbitS,
      long roundTripMillis,
      long maxReceiverDelayMillis,
      long receiverTurnMillis) {

    SnapshotPacer pacer = new SnapshotPacer(0, false);
    double linkBytesPerSecond = rateMbitS * 1e6 / 8;
    long transmissionNanos = (long) (OutgoingTransfer.CHUNK_BYTES * 1e9 / linkBytesPerSecond);
    Deque<Acknowledgement> inFlight = new ArrayDeque<>();
    List<Long> queueNanos = new ArrayList<>();
    long linkFreeNanos = 0;
    for (long nowNanos = 0; nowNanos < DURATION_NANOS; ) {
      while (!inFlight.isEmpty() && inFlight.getFirst().arrivalNanos() <= nowNanos) {
        Acknowledgement acknowledgement = inFlight.removeFirst();
        pacer.recordAcknowledgement(acknowledgement.sendNanos(), acknowledgement.arrivalNanos());
      }
      nowNanos += pacer.reserveDelayNanos(nowNanos, OutgoingTransfer.CHUNK_BYTES);
      queueNanos.add(Math.max(0, linkFreeNanos - nowNanos));
      linkFreeNanos = Math.max(linkFreeNanos, nowNanos) + transmissionNanos;
      // The queue of a busy receiver grows and shrinks within about 300 ms.
      long receiverDelayNanos =
          (long) (maxReceiverDelayMillis * 5e5 * (1 - Math.cos(nowNanos / 5e7)));
      // A receiver with long turns acknowledges in bursts.
      long arrivalNanos = linkFreeNanos + roundTripMillis * 1_000_000 + receiverDelayNanos;
      long turnNanos = Math.max(1, receiverTurnMillis * 1_000_000);
      inFlight.add(
          new Acknowledgement(nowNanos, Math.ceilDiv(arrivalNanos, turnNanos) * turnNanos));
    }

    double bytesPerSecond =
        queueNanos.size() * (OutgoingTransfer.CHUNK_BYTES * 1e9 / DURATION_NANOS);
    long p99Nanos = queueNanos.stream().sorted().toList().get(queueNanos.size() * 99 / 100);
    assertThat(bytesPerSecond).isGreaterThan(0.6 * linkBytesPerSecond);
    assertThat(p99Nanos)
        .isLessThan(8_000_000 + (maxReceiverDelayMillis + receiverTurnMillis) * 1_000_000);
  }
}
