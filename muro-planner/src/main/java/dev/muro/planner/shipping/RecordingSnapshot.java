package dev.muro.planner.shipping;

import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.WorkloadSample;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Records the rounds of an adaptive snapshot. Each read is awaited before the next call. */
final class RecordingSnapshot extends ForwardingSnapshot {
  private final RoundRecorder recorder = new RoundRecorder();

  RecordingSnapshot(KvSnapshot delegate) {
    super(delegate);
  }

  @Override
  public CompletableFuture<List<ReadResult>> read(List<ReadRequest> requests) {
    return delegate
        .read(requests)
        .thenApply(
            results -> {
              recorder.recordRound(requests, results);
              return results;
            });
  }

  List<WorkloadSample.ReadRound> getRounds() {
    return recorder.getRounds();
  }
}
