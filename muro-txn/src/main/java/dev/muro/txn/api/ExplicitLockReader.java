package dev.muro.txn.api;

import dev.muro.common.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes the exclusive locks in the mode {@link ReadMode#EXPLICIT}, and the shared ones if {@code
 * sharesLocks}.
 */
public record ExplicitLockReader(LockingReader source, boolean sharesLocks)
    implements LockingReader {
  @Override
  public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    return source.read(requests, false, sharesLocks ? ReadMode.EXPLICIT : ReadMode.DEFAULT);
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(
      List<ReadRequest> requests, boolean isExclusive, ReadMode mode, FieldLock fields) {
    return isExclusive
        ? source.read(
            requests, true, ReadMode.EXPLICIT, fields.locksKey() ? fields : FieldLock.WHOLE)
        : source.read(requests, false, sharesLocks ? ReadMode.EXPLICIT : ReadMode.DEFAULT, fields);
  }

  @Override
  public CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests) {
    return source.read(requests, true, ReadMode.EXPLICIT);
  }

  @Override
  public boolean locksExplicitly(boolean isExclusive) {
    return isExclusive || sharesLocks;
  }

  @Override
  public List<Span> partitionScan(Span span) {
    return source.partitionScan(span);
  }
}
