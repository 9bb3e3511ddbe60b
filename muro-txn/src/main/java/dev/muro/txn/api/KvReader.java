package dev.muro.txn.api;

import dev.muro.common.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A source of consistent reads: a transaction or a snapshot. */
public interface KvReader {
  /**
   * Runs {@code requests} in one parallel round, with one message per replica group.
   *
   * <p>Fails with 57P03 if a group is unreachable, and with {@link StaleSchemaException} if a group
   * is fenced above the reader's schema version.
   *
   * @return one result per request, in the order of the requests
   */
  CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests);

  /** Cuts {@code span} into ascending parts that different leaders can scan in one round. */
  default List<Span> partitionScan(Span span) {
    return List.of(span);
  }
}
