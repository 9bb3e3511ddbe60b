package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.WorkClass;
import dev.muro.storage.ColdReadException;
import dev.muro.storage.Store;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.protocol.CommitId;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Write;
import dev.muro.txn.routing.NodeServices;
import dev.muro.txn.state.Command;
import dev.muro.txn.state.GroupState;
import dev.muro.txn.state.SortedWrites;
import dev.muro.txn.state.UnresolvedPrepare;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
    List<KeyRange> ranges =
        request instanceof Request.Commit commit && commit.part().writes().size() <= MAX_KEY_COUNT
            ? listReadRanges(commit.part())
            : request.listRanges();
    prefetchKeys(
        ranges.size() > MAX_KEY_COUNT
            ? Stream.empty()
            : ranges.stream().filter(range -> range.end() == null).map(KeyRange::start),
        handler);
  }

  /** An insert without a condition, such as an index entry, is not read. */
  private static List<KeyRange> listReadRanges(CommitPart part) {
    Set<KeyRange> ranges = new LinkedHashSet<>(part.listReadRanges());
    for (Write write : part.writes()) {
      if (write.kind() != Write.Kind.INSERT || part.writes() instanceof PackedWrites) {
        ranges.add(KeyRange.ofKey(write.key()));
      }
    }
    return List.copyOf(ranges);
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

  /** Starts to cache the rows that {@code state} reads when it applies {@code commands}. */
  public void prefetchCommands(Stream<Bytes> commands, GroupState state) {
    Map<CommitId, Command.Prepare> newPrepares = new HashMap<>();
    List<List<Write>> writeLists = new ArrayList<>();
    commands.forEachOrdered(command -> collectWrites(command, state, newPrepares, writeLists));
    pendingBatchCount++;
    prefetchKeys(
        writeLists.stream()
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

  /**
   * Adds what {@code encoded} stores to {@code writeLists}, and its prepares to {@code
   * newPrepares}.
   */
  private static void collectWrites(
      Bytes encoded,
      GroupState state,
      Map<CommitId, Command.Prepare> newPrepares,
      List<List<Write>> writeLists) {
    Function<CommitId, List<Write>> preparedWrites =
        id -> {
          UnresolvedPrepare applied = state.findPrepare(id);
          Command.Prepare prepare = applied == null ? newPrepares.get(id) : applied.getCommand();
          return prepare == null ? List.of() : prepare.writes();
        };
    switch (GroupState.decodeCommand(encoded)) {
      case Command.Commit commit -> writeLists.add(commit.writes());
      case Command.Prepare prepare -> newPrepares.put(prepare.id(), prepare);
      case Command.Resolve resolve -> writeLists.add(preparedWrites.apply(resolve.id()));
      case Command.EvaluatedResolve(var resolve, var evaluated) ->
          writeLists.add(SortedWrites.replaceWrites(preparedWrites.apply(resolve.id()), evaluated));
      case Command.Batch batch ->
          batch
              .commands()
              .forEach(command -> collectWrites(command, state, newPrepares, writeLists));
      default -> {}
    }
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
