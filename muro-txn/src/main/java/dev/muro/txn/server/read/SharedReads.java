package dev.muro.txn.server.read;

import static java.util.Objects.requireNonNull;

import dev.muro.txn.protocol.Request;
import dev.muro.txn.protocol.Timeouts;
import dev.muro.txn.server.Call;
import dev.muro.txn.server.GroupContext;
import dev.muro.txn.server.LeaderLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Executes equal snapshot reads of rows with several prepares at most once per interval, since each
 * execution waits for and applies all those prepares. A read shares only an execution that starts
 * after its arrival, so it stays fresh.
 */
public final class SharedReads {
  /** A tenth of the commit round for which such a read waits anyway. */
  private static final long INTERVAL_NANOS = 8 * Timeouts.MILLISECOND;

  private static final int MIN_PREPARE_COUNT = 4;

  private final GroupContext group;
  private final LeaderLog log;
  private final BiConsumer<Request.SnapshotRead, Call> executor;

  /** The calls that await the next execution of each recently executed request. */
  private final Map<Request.SnapshotRead, List<Call>> callsByRequest = new HashMap<>();

  public SharedReads(
      GroupContext group, LeaderLog log, BiConsumer<Request.SnapshotRead, Call> executor) {
    this.group = group;
    this.log = log;
    this.executor = executor;
  }

  public void readSnapshot(Request.SnapshotRead request, Call call) {
    boolean isSmall = request.reads().size() <= SnapshotExecutor.MAX_INLINE_READ_COUNT;
    List<Call> calls = isSmall && !callsByRequest.isEmpty() ? callsByRequest.get(request) : null;
    if (calls != null) {
      calls.add(call);
      return;
    }
    if (isSmall
        && log.findPrepares(request.listRanges(), Long.MAX_VALUE).size() >= MIN_PREPARE_COUNT) {
      startInterval(request);
    }
    executor.accept(request, call);
  }

  private void startInterval(Request.SnapshotRead request) {
    callsByRequest.put(request, new ArrayList<>());
    group.node().schedule(INTERVAL_NANOS, () -> endInterval(request));
  }

  private void endInterval(Request.SnapshotRead request) {
    List<Call> calls = requireNonNull(callsByRequest.remove(request));
    if (!calls.isEmpty()) {
      startInterval(request);
      executor.accept(
          request,
          new Call(
              response -> calls.forEach(call -> call.sendReply(response)),
              group.node().getMonotonicNanos()));
    }
  }
}
