package dev.muro.txn.api;

import dev.muro.common.Futures;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the rounds of one statement from one snapshot. Not thread-safe. */
@FunctionalInterface
public interface RoundReader {
  /** Returns a reader that waits for each round of {@code snapshot}. */
  static RoundReader of(KvSnapshot snapshot) {
    return new RoundReader() {
      @Override
      public List<ReadResult> readRound(List<ReadRequest> requests) {
        return Futures.await(snapshot.read(requests));
      }

      @Override
      public boolean servesTails() {
        return snapshot.servesTails();
      }
    };
  }

  /** Returns a result for each of {@code requests}, or null if this reader cannot serve them. */
  @Nullable List<ReadResult> readRound(List<ReadRequest> requests);

  /** Returns whether a scan may have a {@link ReadRequest.Scan#tail}. */
  default boolean servesTails() {
    return false;
  }

  /** Declares that these rounds have answered the statement, so that they count as its workload. */
  default void finishStatement() {}
}
