package dev.muro.txn.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A source of reads within a read-write transaction. */
public interface LockingReader extends KvReader {
  /** Like {@link #read}, with exclusive locks. Use it for every row that will be written. */
  CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests);
}
