package dev.muro.txn.gateway;

import dev.muro.common.Span;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.StatementSnapshot;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads through {@code transaction}, without the writes that {@code hidden} collects. */
record BufferSnapshot(Transaction transaction, WriteBuffer buffer, HiddenWrites hidden)
    implements StatementSnapshot {
  @Override
  public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    return read(requests, false, ReadMode.DEFAULT);
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(
      List<ReadRequest> requests, boolean isExclusive, ReadMode mode) {
    return read(requests, isExclusive, mode, FieldLock.WHOLE);
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(
      List<ReadRequest> requests, boolean isExclusive, ReadMode mode, FieldLock fields) {
    return transaction.startRead(
        new ReadRound(List.copyOf(requests), isExclusive, mode, fields), hidden);
  }

  @Override
  public CompletableFuture<List<ReadResult>> readForUpdate(List<ReadRequest> requests) {
    return read(requests, true, ReadMode.DEFAULT);
  }

  @Override
  public List<Span> partitionScan(Span span) {
    return transaction.partitionScan(span);
  }

  @Override
  public void close() {
    buffer.closeSnapshot(hidden);
  }
}
