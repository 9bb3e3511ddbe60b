package dev.muro.txn.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** A source of reads within a read-write transaction. */
public interface LockingReader extends KvReader {
  /** Like {@link #read}, with exclusive locks. Use it for every row that will be written. */
  CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests);

  /** Like {@link #read} or {@link #readForUpdate}, in {@code mode}. */
  default CompletableFuture<List<ReadResult>> read(
      List<ReadRequest> requests, boolean isExclusive, ReadMode mode) {
    return isExclusive ? readForUpdate(requests) : read(requests);
  }

  /** As above. A reader may ignore {@code fields}, and lock whole values. */
  default CompletableFuture<List<ReadResult>> read(
      List<ReadRequest> requests, boolean isExclusive, ReadMode mode, FieldLock fields) {
    return read(requests, isExclusive, mode);
  }

  /** Returns whether such a read takes a lock that the client has asked for and relies on. */
  default boolean locksExplicitly(boolean isExclusive) {
    return false;
  }

  /**
   * Returns a reader that passes its requests, and whether they are exclusive, to {@code source}.
   */
  static LockingReader of(
      BiFunction<List<ReadRequest>, Boolean, CompletableFuture<List<ReadResult>>> source) {
    return new LockingReader() {
      @Override
      public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
        return source.apply(requests, false);
      }

      @Override
      public CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests) {
        return source.apply(requests, true);
      }
    };
  }
}
