package dev.muro.txn.gateway;

import dev.muro.txn.api.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The reads in other sites that a transaction makes first, because an earlier attempt would have
 * made them while it held the lock of a contended row. Confined to the node loop.
 */
final class EarlyReads {
  /** Each round costs one replay. */
  private static final int MAX_ROUND_COUNT = 4;

  /** Shared by all attempts of the transaction. */
  private final List<ReadRound> rounds;

  private final List<List<ReadResult>> results = new ArrayList<>(0);

  EarlyReads(@Nullable EarlyReads previousAttempt) {
    rounds = previousAttempt == null ? new ArrayList<>(0) : previousAttempt.rounds;
  }

  /** Makes the next attempt begin with {@code round}. Returns false if there are too many. */
  boolean addRound(ReadRound round) {
    return rounds.size() < MAX_ROUND_COUNT && rounds.add(round);
  }

  /** Completes once {@code reader} has read all rounds. */
  CompletableFuture<Void> readRounds(
      Function<ReadRound, CompletableFuture<List<ReadResult>>> reader) {
    return results.size() == rounds.size()
        ? CompletableFuture.completedFuture(null)
        : reader
            .apply(rounds.get(results.size()))
            .thenAccept(results::add)
            .thenCompose(_ -> readRounds(reader));
  }

  /** Returns the results of {@code round}, or null if it was not read early. */
  @Nullable List<ReadResult> findResults(ReadRound round) {
    int index = rounds.indexOf(round);
    return index < 0 ? null : results.get(index);
  }
}
