package dev.muro.bench.site;

import dev.muro.bench.cluster.ClusterFile;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;

/**
 * Converts a generator's {@link System#nanoTime} to the run's common time, which is the wall clock
 * of the head office's first node in nanoseconds.
 *
 * @param errorNanos how far the true offset can be from {@code offsetNanos}
 */
public record ClockOffset(long offsetNanos, long errorNanos) {
  private static final int SAMPLE_COUNT = 40;
  private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(1);

  /** Reads the node's clock repeatedly, and keeps the reading with the shortest round trip. */
  public static ClockOffset measure(ClusterFile cluster) throws SQLException {
    ClockOffset best = new ClockOffset(0, Long.MAX_VALUE);
    try (Connection connection = cluster.connect(cluster.listNodes().getFirst(), SOCKET_TIMEOUT);
        PreparedStatement statement = connection.prepareStatement("SELECT clock_timestamp()")) {
      for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        long startNanos = System.nanoTime();
        try (ResultSet rows = statement.executeQuery()) {
          long halfRoundTripNanos = (System.nanoTime() - startNanos) / 2;
          if (rows.next() && halfRoundTripNanos < best.errorNanos) {
            Instant time = rows.getObject(1, OffsetDateTime.class).toInstant();
            long epochNanos = Instant.EPOCH.until(time).toNanos();
            best =
                new ClockOffset(epochNanos - startNanos - halfRoundTripNanos, halfRoundTripNanos);
          }
        }
      }
    }
    return best;
  }

  /** Returns an offset whose error covers a steady drift from this measurement to {@code later}. */
  public ClockOffset extendTo(ClockOffset later) {
    long lowest = Math.min(offsetNanos - errorNanos, later.offsetNanos - later.errorNanos);
    long highest = Math.max(offsetNanos + errorNanos, later.offsetNanos + later.errorNanos);
    long halfWidthNanos = Math.ceilDiv(highest - lowest, 2);
    return new ClockOffset(lowest + halfWidthNanos, halfWidthNanos);
  }
}
