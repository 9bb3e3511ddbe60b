package dev.muro.cost;

/**
 * Reduces a {@link Cost} to one dimensionless score; lower is better.
 *
 * <p>{@code score = alpha * totalCost / costNormalizer + (1 - alpha) * response /
 * responseNormalizer}. The normalizers are fixed, so the score is linear in the cost: scores of
 * sequential steps add, and scores computed at different times are comparable.
 *
 * @param alpha weight of total cost against response time, from 0 to 1
 * @param costNormalizerCoreSeconds total cost of a typical operation of the class
 * @param responseNormalizerSeconds response time of a typical operation of the class
 */
public record Objective(
    double alpha, double costNormalizerCoreSeconds, double responseNormalizerSeconds) {

  /** For short transactions: 1 ms of waiting weighs as much as 40 microseconds of one core. */
  public static final Objective TRANSACTIONAL = new Objective(0.5, 200e-6, 5e-3);

  /** For scans and joins: 1 s of waiting weighs as much as 10 core-seconds. */
  public static final Objective ANALYTIC = new Objective(0.5, 10, 1);

  /** A site's 1 Gbit/s of wide-area capacity is priced like four cores. */
  private static final double CORE_SECONDS_PER_WIDE_AREA_BYTE = 32e-9;

  /** About 100 bytes of TCP, TLS and framing headers. */
  private static final double CORE_SECONDS_PER_WIDE_AREA_MESSAGE = 3.2e-6;

  /** A disk's 500 MB/s is priced like one core. */
  private static final double CORE_SECONDS_PER_DISK_BYTE = 2e-9;

  /** 250 GB of disk space is priced like one core. */
  private static final double CORES_PER_STORED_BYTE = 4e-12;

  /** Rejects an {@code alpha} outside 0 to 1 and non-positive normalizers. */
  public Objective {
    if (!(alpha >= 0 && alpha <= 1)) {
      throw new IllegalArgumentException("alpha must be from 0 to 1, but is " + alpha);
    }
    if (!(costNormalizerCoreSeconds > 0 && responseNormalizerSeconds > 0)) {
      throw new IllegalArgumentException(
          "costNormalizerCoreSeconds=%s and responseNormalizerSeconds=%s must be positive"
              .formatted(costNormalizerCoreSeconds, responseNormalizerSeconds));
    }
  }

  /** Returns this objective with another weight of total cost. */
  public Objective withAlpha(double newAlpha) {
    return new Objective(newAlpha, costNormalizerCoreSeconds, responseNormalizerSeconds);
  }

  /** Returns the price of all resources in {@code cost}, in core-seconds. */
  public static double computeTotalCoreSeconds(Cost cost) {
    return cost.cpuSeconds()
        + cost.diskBytes() * CORE_SECONDS_PER_DISK_BYTE
        + cost.wideAreaBytes() * CORE_SECONDS_PER_WIDE_AREA_BYTE
        + cost.wideAreaMessages() * CORE_SECONDS_PER_WIDE_AREA_MESSAGE
        + cost.storedByteSeconds() * CORES_PER_STORED_BYTE;
  }

  /** Returns the score of {@code cost}. */
  public double computeScore(Cost cost) {
    return alpha * computeTotalCoreSeconds(cost) / costNormalizerCoreSeconds
        + (1 - alpha) * cost.responseSeconds() / responseNormalizerSeconds;
  }
}
