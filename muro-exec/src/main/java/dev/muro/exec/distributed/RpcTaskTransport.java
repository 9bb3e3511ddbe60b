package dev.muro.exec.distributed;

import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.EventLoop;
import dev.muro.common.Futures;
import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Carries task requests over the cluster's connections. */
public final class RpcTaskTransport implements TaskTransport {
  /** Covers a wide-area round trip, queueing on a slow link and a collection pause. */
  private static final long TIMEOUT_NANOS = 3_000_000_000L;

  private static final long REACHABILITY_POLL_NANOS = 100_000_000L;

  private record Call(NodeId destination, CompletableFuture<TaskResponse> response) {}

  private final EventLoop loop;
  private final Transport transport;
  private final Rpc<TaskRequest, TaskResponse> rpc;
  private final Set<Call> pendingCalls = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isPolling = new AtomicBoolean();

  /** Registers {@link Service#QUERY} with {@code transport}. */
  public RpcTaskTransport(Environment environment, Transport transport) {
    this.loop = environment.loop();
    this.transport = transport;
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.QUERY,
            Codec.of(TaskRequest.class),
            Codec.of(TaskResponse.class));
  }

  @Override
  public void serve(Function<TaskRequest, CompletableFuture<TaskResponse>> handler) {
    rpc.serve((_, request) -> handler.apply(request));
  }

  @Override
  public CompletableFuture<TaskResponse> send(NodeId destination, TaskRequest request) {
    CompletableFuture<TaskResponse> response =
        rpc.call(destination, request, TrafficClass.QUERY, TIMEOUT_NANOS);
    Call call = new Call(destination, response);
    pendingCalls.add(call);
    Futures.logFailure(response.whenComplete((_, _) -> pendingCalls.remove(call)));
    schedulePoll();
    return response;
  }

  private void schedulePoll() {
    if (!pendingCalls.isEmpty() && isPolling.compareAndSet(false, true)) {
      loop.execute(() -> loop.schedule(REACHABILITY_POLL_NANOS, this::failUnreachableCalls));
    }
  }

  /** The query's restart may wait 3.4 s for a group, so the full timeout would delay its 57P03. */
  private void failUnreachableCalls() {

    for (Call call : pendingCalls) {
      if (!transport.isReachable(call.destination())) {
        call.response().completeExceptionally(new NodeLostException(call.destination()));
      }
    }
    isPolling.set(false);
    schedulePoll();
  }
}
