package dev.muro.server.status;

import dev.muro.common.resource.DurationHistogram;
import org.jspecify.annotations.Nullable;

/** What the clients of some nodes did in the last interval of a few seconds. */
public record ClientLoad(
    double readsPerSecond,
    double commitsPerSecond,
    DurationHistogram reads,
    DurationHistogram commits) {
  public static final ClientLoad NONE =
      new ClientLoad(0, 0, DurationHistogram.EMPTY, DurationHistogram.EMPTY);

  /** The rates and percentiles of a load. A percentile is null without such operations. */
  public record Summary(
      double readsPerSecond,
      double commitsPerSecond,
      @Nullable Double readP99Millis,
      @Nullable Double commitP99Millis) {}

  ClientLoad addLoad(ClientLoad other) {
    return new ClientLoad(
        readsPerSecond + other.readsPerSecond,
        commitsPerSecond + other.commitsPerSecond,
        reads.addCounts(other.reads),
        commits.addCounts(other.commits));
  }

  public Summary computeSummary() {
    return new Summary(
        readsPerSecond,
        commitsPerSecond,
        reads.computeQuantileMillis(0.99),
        commits.computeQuantileMillis(0.99));
  }
}
