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
  @CsvSource({"100, 80", "100, 20", "400, 50", "1000, 20", "1000, 80"})
  void usesMostOfLinkAndKeepsItsQueueShort(double rateMbitS, long roundTripMillis) {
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
      inFlight.add(new Acknowledgement(nowNanos, linkFreeNanos + roundTripMillis * 1_000_000));
    }

    double bytesPerSecond =
        queueNanos.size() * (OutgoingSnapshot.CHUNK_BYTES * 1e9 / DURATION_NANOS);
    long p99Nanos = queueNanos.stream().sorted().toList().get(queueNanos.size() * 99 / 100);
    assertThat(bytesPerSecond).isGreaterThan(0.6 * linkBytesPerSecond);
    assertThat(p99Nanos).isLessThan(8_000_000);
  }
}
