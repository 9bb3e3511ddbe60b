package dev.muro.txn.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.txn.api.StatementAge;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;

class RetryPolicyTest {
  enum Reachability {
    ALL,
    MAJORITY,
    MINORITY,
    MINORITY_AGAIN
  }

  /** All times are in milliseconds. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
      # case,              reachable, stalled, leaderless, left, age, statement stall, outage, other outage
      failover,                  MAJORITY, 2000, 2000,  1400, 2000, 2000, 2000,    0, RETRY
      no leader,                 ALL,      3400, 3400,     0, 3400, 3400,    0,    0, CALL_TIMED_OUT
      partition just begun,      MINORITY,  500,  500,  2900,  500,  500,    0,    0, RETRY
      partition,                 MINORITY,  600,  600,  2800,  600,  600,    0,    0, MAJORITY_UNREACHABLE
      known partition,     MINORITY_AGAIN,  100,  100,  3300,  100,    0,    0,    0, MAJORITY_UNREACHABLE
      partition at the deadline, MINORITY,   10,   10,  3390, 4300,    0,    0,    0, MAJORITY_UNREACHABLE
      long lock wait,            MAJORITY,    0,    0,  1200, 9000,    0,    0, 9000, RETRY
      lock wait after a stall,   MAJORITY,    0,    0,   300, 4300, 4300,    0,    0, RETRY
      old prepare,               ALL,      9000,    0, -5600, 9000, 9000,    0,    0, RETRY
      old prepare and lost node, MAJORITY, 3400,    0,     0, 3400, 3400,    0,    0, CALL_TIMED_OUT
      old prepare and outage,    ALL,      3400,    0,     0, 3400, 3400,    0, 1600, CALL_TIMED_OUT
      second stall,              ALL,       700,  700,  -100, 4100, 4100,  700,    0, RETRY
      second stall is overdue,   ALL,       800,  800,  -200, 4200, 4200,  800,    0, STATEMENT_OVERDUE
      redirection after a stall, ALL,        80,   80,   520, 4300, 4300,    0,    0, RETRY
      decision after 5 s,        ALL,      2100, 2100,  1300, 5100, 2100,    0,    0, STATEMENT_OVERDUE
      outage after a lock wait,  ALL,        80,   80,  3320, 4300,    0, 4300,    0, STATEMENT_OVERDUE
      slow leader at 4.8 s,      ALL,       640,  640,   -40, 4770, 3290,  210,    0, RETRY
      outage at 4.8 s,           ALL,       640,  640,   -40, 4770, 3290, 3290,    0, CALL_TIMED_OUT
      recovery after 5 s,        ALL,       700,  700,  -100, 5150, 5150, 9000,    0, RETRY
      no recovery after 5 s,     ALL,      3400, 3400, -2800, 7850, 7850, 9000,    0, CALL_TIMED_OUT
      second failover,           MAJORITY,  700,  700,  -100, 5600, 5600,  700,    0, RETRY
      slow split after 5 s,      ALL,      1200, 1200,  -600, 6400, 1200, 1200,    0, RETRY
      late failover,             MAJORITY, 2000, 2000,  1400, 5800, 2000, 2000,    0, RETRY
      """)
  void decidesEachCase(ArgumentsAccessor row) {
    Reachability reachable = row.get(1, Reachability.class);
    IntToLongFunction nanos = index -> MILLISECONDS.toNanos(row.getLong(index));
    RetryPolicy.Decision decision =
        RetryPolicy.decide(
            new RetryPolicy.CallState(
                nanos.applyAsLong(2),
                nanos.applyAsLong(3),
                nanos.applyAsLong(4),
                MILLISECONDS.toNanos(1200),
                false,
                false),
            new StatementAge(nanos.applyAsLong(5), nanos.applyAsLong(6)),
            new RetryPolicy.ClusterState(
                reachable.compareTo(Reachability.MINORITY) >= 0,
                reachable == Reachability.MINORITY_AGAIN,
                reachable != Reachability.ALL,
                nanos.applyAsLong(7),
                Math.max(nanos.applyAsLong(7), nanos.applyAsLong(8))));
    assertThat(decision).isEqualTo(row.get(9, RetryPolicy.Decision.class));
  }

  @ParameterizedTest
  @CsvSource({
    "4000, 0, 0, 1000",
    "3500, 2000, 0, 800",
    "4000, 2000, 0, 550",
    "4000, 1000, 0, 600",
    "4600, 2000, 0, 1000",
    "4400, 0, 2000, 550",
    "6000, 500, 0, 1000"
  })
  void lastAttemptEndsWithinThePromise(
      long ageMillis, long stalledMillis, long outageMillis, long expectedMillis) {
    var statement =
        new StatementAge(MILLISECONDS.toNanos(ageMillis), MILLISECONDS.toNanos(stalledMillis));
    assertThat(
            RetryPolicy.limitAttemptNanos(
                MILLISECONDS.toNanos(1000), statement, MILLISECONDS.toNanos(outageMillis)))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }
}
