package dev.muro.server.status;

import dev.muro.common.AddedField;
import dev.muro.common.resource.DurationHistogram;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of some nodes did in the last interval of a few seconds.
 *
 * @param errorsPerSecond the errors that they were sent, refusals included
 * @param admissionWaitP99Millis of the requests that had to wait, at the node where it is highest
 */
public record ClientLoad(
    double readsPerSecond,
    double commitsPerSecond,
    DurationHistogram reads,
    DurationHistogram commits,
    @AddedField double errorsPerSecond,
    @AddedField @Nullable Double admissionWaitP99Millis) {
  public static final ClientLoad NONE =
      new ClientLoad(0, 0, DurationHistogram.EMPTY, DurationHistogram.EMPTY, 0, null);

  /** The rates and percentiles of a load. A percentile is null without such operations. */
  public record Summary(
      double readsPerSecond,
      double commitsPerSecond,
      @Nullable Double readP99Millis,
      @Nullable Double commitP99Millis,
      @AddedField double errorsPerSecond,
      @AddedField @Nullable Double admissionWaitP99Millis) {}

  ClientLoad addLoad(ClientLoad other) {
    return new ClientLoad(
        readsPerSecond + other.readsPerSecond,
        commitsPerSecond + other.commitsPerSecond,
        reads.addCounts(other.reads),
        commits.addCounts(other.commits),
        errorsPerSecond + other.errorsPerSecond,
        Stream.of(admissionWaitP99Millis, other.admissionWaitP99Millis)
            .filter(Objects::nonNull)
            .max(Double::compare)
            .orElse(null));
  }

  public Summary computeSummary() {
    return new Summary(
        readsPerSecond,
        commitsPerSecond,
        reads.computeQuantileMillis(0.99),
        commits.computeQuantileMillis(0.99),
        errorsPerSecond,
        admissionWaitP99Millis);
  }
}
