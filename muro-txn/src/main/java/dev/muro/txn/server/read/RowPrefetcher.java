package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.WorkClass;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Store;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.GroupState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * While the store waits for its disk, a pool reads the rows of requests and log entries first, so
 * that the node loop finds them in the cache. No result depends on it. Confined to the node loop.
 */
public final class RowPrefetcher {
  /** A request or an entry with more keys is bulk work, whose keys are mostly adjacent. */
  private static final int MAX_KEY_COUNT = 128;

  private static final int KEYS_PER_TASK = 8;

  private final NodeServices node;
  private final Store store;
  private int pendingBatchCount;

  public RowPrefetcher(NodeServices node, Store store) {
    this.node = node;
    this.store = store;
  }

  /** Runs {@code handler} once the rows that {@code request} reads at a leader are cached. */
  public void runAfterPrefetch(Request.ToGroup request, Runnable handler) {
    if (!store.isWaitingForDisk() || !readsRows(request)) {
      handler.run();
      return;
    }
    List<KeyRange> ranges = request.listRanges();
    prefetchKeys(
        ranges.size() > MAX_KEY_COUNT
            ? Stream.empty()
            : ranges.stream().filter(range -> range.end() == null).map(KeyRange::start),
        handler);
  }

  private static boolean readsRows(Request.ToGroup request) {
    return switch (request) {
      case Request.Commit _,
          Request.LockedRead _,
          Request.FieldRead _,
          Request.LockPart _,
          Request.Peek _ ->
          true;
      default -> false;
    };
  }

  /** Starts to cache the rows that {@code commands} change. A prepare stands for its resolution. */
  public void prefetchCommands(Stream<Bytes> commands) {
    pendingBatchCount++;
    prefetchKeys(
        commands
            .flatMap(RowPrefetcher::streamWrites)
            .filter(writes -> writes.size() <= MAX_KEY_COUNT)
            .flatMap(List::stream)
            .filter(
                write -> write.kind() != Write.Kind.INSERT && write.kind() != Write.Kind.EVALUATED)
            .map(Write::key),
        () -> pendingBatchCount--);
  }

  public boolean isPrefetchingCommands() {
    return pendingBatchCount > 0;
  }

  private static Stream<List<Write>> streamWrites(Bytes command) {
    return switch (GroupState.decodeCommand(command)) {
      case Command.Commit commit -> Stream.of(commit.writes());
      case Command.Prepare prepare -> Stream.of(prepare.writes());
      case Command.Batch batch -> batch.commands().stream().flatMap(RowPrefetcher::streamWrites);
      default -> Stream.empty();
    };
  }

  /** A failed read also runs {@code continuation}, which then meets the error itself. */
  private void prefetchKeys(Stream<Bytes> keys, Runnable continuation) {
    CompletableFuture<?>[] tasks =
        keys.filter(this::needsDisk)
            .gather(Gatherers.windowFixed(KEYS_PER_TASK))
            .map(
                window ->
                    node.getLoop()
                        .offload(WorkClass.READ, () -> Mvcc.findAbsentIndexes(store, window)))
            .toArray(CompletableFuture<?>[]::new);
    if (tasks.length == 0) {
      continuation.run();
    } else {
      node.getLoop().onComplete(CompletableFuture.allOf(tasks), (_, _) -> continuation.run());
    }
  }

  private boolean needsDisk(Bytes key) {
    try {
      var _ = Mvcc.get(store.getNonBlockingReader(), key, Mvcc.MAX_TIMESTAMP);
      return false;
    } catch (ColdReadException _) {
      return true;
    }
  }
}
