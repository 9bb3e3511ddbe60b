package dev.muro.raft.core;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The durations of a {@link RecoveryToken}.
 *
 * @param outageNanos how long voters must be unreachable before the others issue tokens without a
 *     witness
 * @param lifetimeNanos how long after a crash the issuer's node can restart and use the token, and
 *     how long a holder keeps any token while it reaches fewer than half of the members. A removal
 *     must take {@link #getBindingNanos}
 */
public record TokenTiming(long outageNanos, long lifetimeNanos) {
  /** Short partitions cause no tokens, and a token outlasts a reboot. */
  public static final TokenTiming DEFAULT =
      new TokenTiming(SECONDS.toNanos(20), SECONDS.toNanos(120));

  /**
   * Returns when a token with a local witness gives way to one without any, which outlasts a
   * reboot.
   */
  long getLocalWitnessNanos() {
    return 3 * outageNanos;
  }

  /** Exceeds the lifetime even if the issuer's clock is 5% fast and the holder's 5% slow. */
  public long getBindingNanos() {
    return lifetimeNanos + lifetimeNanos / 8;
  }

  /** Returns how long the transport may report a silent peer as reachable: 2 s by default. */
  long getDetectionNanos() {
    return lifetimeNanos / 60;
  }
}
