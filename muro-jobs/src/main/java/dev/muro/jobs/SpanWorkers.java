package dev.muro.jobs;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Environment;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.net.Rpc;
import dev.muro.net.Service;
import dev.muro.net.TrafficClass;
import dev.muro.net.Transport;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Carries the requests of all {@link SpanPass}es, and runs those that this node receives.
 * Thread-safe.
 */
final class SpanWorkers {
  /** A worker answers after about a second, unless it waits for a lock. */
  private static final Duration WORK_TIMEOUT = Duration.ofSeconds(4);

  private static final int MAX_RESPONSE_COUNT = 256;

  record WorkRequest(long jobId, String passName, Bytes arguments, Span span) {}

  record WorkResponse(@Nullable Span remainder, Bytes result) {}

  /** Calls the worker of one pass at a node. */
  @FunctionalInterface
  interface Stub<Q, R> {
    CompletableFuture<SpanPass.Step<R>> callWorker(NodeId node, long jobId, Q request, Span span);
  }

  private final Executor executor;
  private final Rpc<WorkRequest, WorkResponse> rpc;
  private final Map<String, Function<WorkRequest, WorkResponse>> handlers =
      new ConcurrentHashMap<>();

  /**
   * The running and the latest requests. An owner whose call timed out, or its successor, gets
   * their responses instead of repeating the work.
   */
  private final SequencedMap<WorkRequest, CompletableFuture<WorkResponse>> responses =
      new LinkedHashMap<>();

  SpanWorkers(Environment environment, Transport transport, Executor executor) {
    this.executor = executor;
    rpc =
        new Rpc<>(
            environment,
            transport,
            Service.SPAN_PASS,
            Codec.of(WorkRequest.class),
            Codec.of(WorkResponse.class));
    rpc.serve((_, request) -> handleRequest(request));
  }

  <Q, R> Stub<Q, R> registerWorker(
      String passName, Codec<Q> requestCodec, Codec<R> resultCodec, SpanPass.Worker<Q, R> worker) {
    Function<WorkRequest, WorkResponse> handler =
        request -> {
          SpanPass.Step<R> step =
              worker.processPrefix(
                  request.jobId(), requestCodec.decode(request.arguments()), request.span());
          return new WorkResponse(step.remainder(), resultCodec.encode(step.result()));
        };
    if (handlers.putIfAbsent(passName, handler) != null) {
      throw new IllegalArgumentException("pass " + passName + " is already registered");
    }
    return (node, jobId, request, span) ->
        rpc.call(
                node,
                new WorkRequest(jobId, passName, requestCodec.encode(request), span),
                TrafficClass.QUERY,
                WORK_TIMEOUT.toNanos())
            .thenApply(
                response ->
                    new SpanPass.Step<>(
                        response.remainder(), resultCodec.decode(response.result())));
  }

  private synchronized CompletableFuture<WorkResponse> handleRequest(WorkRequest request) {
    Function<WorkRequest, WorkResponse> handler = handlers.get(request.passName());
    if (handler == null) {
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW, "pass " + request.passName() + " is not registered yet");
    }
    CompletableFuture<WorkResponse> response = responses.get(request);
    if (response == null
        || response.isCompletedExceptionally()
        || (response.isDone() && request.span().equals(response.resultNow().remainder()))) {
      response = CompletableFuture.supplyAsync(() -> handler.apply(request), executor);
      responses.putLast(request, response);
    }
    if (responses.size() > MAX_RESPONSE_COUNT) {
      responses.pollFirstEntry();
    }
    return response;
  }
}
