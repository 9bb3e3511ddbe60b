package dev.muro.allocator.design;

import dev.muro.common.Bytes;
import dev.muro.txn.api.KeyValue;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Limits a sample's reads in flight by the size of their rows. Confined to the node loop. */
final class SampleReadWindow {
  private static final int WINDOW_BYTES = 8 << 20;

  /** The limit of each batch until one of its rows has arrived. */
  private static final int INITIAL_READ_COUNT = 12;

  private final Function<Bytes, CompletableFuture<Optional<KeyValue>>> prefixReader;
  private final Queue<CompletableFuture<Boolean>> waitingReads = new ArrayDeque<>();
  private int runningCount;

  /** The largest row since no read was running or waiting, or 0 if none has arrived. */
  private int maxRowBytes;

  SampleReadWindow(Function<Bytes, CompletableFuture<Optional<KeyValue>>> prefixReader) {
    this.prefixReader = prefixReader;
  }

  CompletableFuture<Optional<KeyValue>> readFirstEntry(Bytes keyPrefix) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    waitingReads.add(start);
    startReads();
    return start
        .thenCompose(_ -> prefixReader.apply(keyPrefix))
        .whenComplete(
            (entry, failure) -> {
              if (failure == null && entry.isPresent()) {
                maxRowBytes = Math.max(maxRowBytes, entry.get().value().length() + 1);
              }
              runningCount--;
              startReads();
              maxRowBytes = runningCount == 0 ? 0 : maxRowBytes;
            });
  }

  private void startReads() {
    while (!waitingReads.isEmpty()
        && runningCount
            < (maxRowBytes == 0 ? INITIAL_READ_COUNT : Math.ceilDiv(WINDOW_BYTES, maxRowBytes))) {
      runningCount++;
      waitingReads.remove().complete(true);
    }
  }
}
