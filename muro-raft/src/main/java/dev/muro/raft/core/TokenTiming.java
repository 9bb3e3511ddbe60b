package dev.muro.raft.core;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The durations of the {@link RecoveryToken} of a running replica.
 *
 * @param outageNanos how long voters must be unreachable before the others issue tokens
 * @param lifetimeNanos how long after a crash the issuer's node can restart and use the token. It
 *     is also how long the issuer ignores a returning voter if a holder has failed meanwhile
 */
public record TokenTiming(long outageNanos, long lifetimeNanos) {
  /** Short partitions cause no tokens, and a token outlasts a reboot. */
  public static final TokenTiming DEFAULT =
      new TokenTiming(SECONDS.toNanos(20), SECONDS.toNanos(120));

  /** Exceeds the lifetime even if the issuer's clock is 5% fast and the holder's 5% slow. */
  long getBindingNanos() {
    return lifetimeNanos + lifetimeNanos / 8;
  }
}
