package dev.muro.net;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.DeadlineTimer;
import dev.muro.common.Environment;
import dev.muro.common.FailureText;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Typed requests and responses for one service. Any thread can call; handlers run and futures
 * complete on the node loop. A request to this node is not serialized. Nothing is retried.
 *
 * <p>A future fails with {@link RpcTimeoutException} or with the handler's failure. From another
 * node that is a plain MuroException with the same SQLSTATE and message, so outcomes that the
 * caller must distinguish belong in the response type.
 */
public final class Rpc<Q, R> {
  private static final Logger LOG = LoggerFactory.getLogger(Rpc.class);
  private static final byte REQUEST = 0;
  private static final byte RESPONSE = 1;
  private static final byte FAILURE = 2;
  private static final byte ONE_WAY = 3;
  private static final int MAX_RETAINED_BYTES = 32 << 10;

  /** A sweep visits all pending calls. So a timeout that follows another may be this late. */
  private static final long MIN_SWEEP_INTERVAL_NANOS = 4_000_000;

  /** A response of this size can delay those behind it on a slow link. */
  private static final int LARGE_RESPONSE_BYTES = 32 << 10;

  /** The largest row crosses a link of 100 Mbit/s in a third of this time. */
  private static final long MAX_EXTENSION_NANOS = 1_000_000_000;

  /** Answers requests. The future can complete on any thread. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    CompletableFuture<R> handleRequest(NodeId source, Q request);
  }

  private record PendingCall<R>(
      CompletableFuture<R> future,
      NodeId destination,
      TrafficClass trafficClass,
      long sentNanos,
      long timeoutNanos,
      long deadlineNanos) {
    boolean wasExtended() {
      return deadlineNanos - sentNanos > timeoutNanos;
    }

    PendingCall<R> extendTo(long nanos) {
      return new PendingCall<>(
          future,
          destination,
          trafficClass,
          sentNanos,
          timeoutNanos,
          Math.max(deadlineNanos, nanos));
    }
  }

  private final Environment environment;
  private final Transport transport;
  private final Service service;
  private final Codec<Q> requestCodec;
  private final Codec<R> responseCodec;
  private final Map<Long, PendingCall<R>> pendingCalls = new LinkedHashMap<>();

  /** One timer for all calls, since nearly all are answered long before their timeouts. */
  private final DeadlineTimer sweepTimer;

  /**
   * Starts at a random value, so that a response to an earlier run of this node matches no call.
   */
  private final AtomicLong nextCallId;

  /** Reused for the messages that the node loop encodes. */
  private BytesWriter loopWriter = new BytesWriter();

  private volatile @Nullable Handler<Q, R> handler;

  /** Registers {@code service} with the transport, so a node has one Rpc per service. */
  public Rpc(
      Environment environment,
      Transport transport,
      Service service,
      Codec<Q> requestCodec,
      Codec<R> responseCodec) {
    this.environment = environment;
    this.transport = transport;
    this.service = service;
    this.requestCodec = requestCodec;
    this.responseCodec = responseCodec;
    this.nextCallId = new AtomicLong(environment.random().nextLong());
    this.sweepTimer = new DeadlineTimer(environment, this::failExpiredCalls);
    transport.register(service, this::handleMessage);
  }

  /** Starts answering requests. Earlier ones time out. */
  public void serve(Handler<Q, R> requestHandler) {
    handler = requestHandler;
  }

  /** Sends {@code request}. The response travels in the same traffic class. */
  public CompletableFuture<R> call(
      NodeId destination, Q request, TrafficClass trafficClass, long timeoutNanos) {
    CompletableFuture<R> future = new CompletableFuture<>();
    long callId = nextCallId.getAndIncrement();
    if (destination.equals(environment.nodeId())) {
      environment
          .loop()
          .execute(() -> callLocally(callId, request, trafficClass, future, timeoutNanos));
      return future;
    }
    Bytes message = encodeMessage(REQUEST, callId, requestCodec, request);
    runInLoop(
        () -> {
          addPendingCall(callId, destination, trafficClass, future, timeoutNanos);
          transport.send(destination, service, trafficClass, message);
        });
    return future;
  }

  /** Sends {@code request} and discards the response. */
  public void send(NodeId destination, Q request, TrafficClass trafficClass) {
    if (destination.equals(environment.nodeId())) {
      environment.loop().execute(() -> Futures.logFailure(invokeHandler(destination, request)));
    } else {
      transport.send(
          destination, service, trafficClass, encodeMessage(ONE_WAY, 0, requestCodec, request));
    }
  }

  /** Sends {@code request} by {@link Transport#sendToAll}, and discards the responses. */
  public void sendToAll(List<NodeId> destinations, Q request, TrafficClass trafficClass) {
    transport.sendToAll(
        destinations, service, trafficClass, encodeMessage(ONE_WAY, 0, requestCodec, request));
  }

  private void callLocally(
      long callId,
      Q request,
      TrafficClass trafficClass,
      CompletableFuture<R> future,
      long timeoutNanos) {
    CompletableFuture<R> result = invokeHandler(environment.nodeId(), request);
    if (result.isDone() && !result.isCompletedExceptionally()) {
      future.complete(result.join());
      return;
    }
    addPendingCall(callId, environment.nodeId(), trafficClass, future, timeoutNanos);
    environment
        .loop()
        .onComplete(
            result,
            (response, failure) ->
                runInLoop(
                    () -> {
                      if (removePendingCall(callId) == null) {
                        return;
                      }
                      if (failure == null) {
                        future.complete(response);
                      } else {
                        future.completeExceptionally(Futures.unwrap(failure));
                      }
                    }));
  }

  private void addPendingCall(
      long callId,
      NodeId destination,
      TrafficClass trafficClass,
      CompletableFuture<R> future,
      long timeoutNanos) {
    long nowNanos = environment.clock().getMonotonicNanos();
    long deadlineNanos = nowNanos + Math.min(timeoutNanos, Long.MAX_VALUE - nowNanos);
    pendingCalls.put(
        callId,
        new PendingCall<>(
            future, destination, trafficClass, nowNanos, timeoutNanos, deadlineNanos));
    sweepTimer.requestRunBy(deadlineNanos);
  }

  private void failExpiredCalls() {
    long nowNanos = environment.clock().getMonotonicNanos();
    long nextDeadlineNanos = Long.MAX_VALUE;
    List<PendingCall<R>> expiredCalls = new ArrayList<>();
    for (Iterator<PendingCall<R>> calls = pendingCalls.values().iterator(); calls.hasNext(); ) {
      PendingCall<R> call = calls.next();
      if (call.deadlineNanos() <= nowNanos) {
        expiredCalls.add(call);
        calls.remove();
      } else {
        nextDeadlineNanos = Math.min(nextDeadlineNanos, call.deadlineNanos());
      }
    }
    sweepTimer.requestRunBy(
        Math.max(
            nextDeadlineNanos, nowNanos + (expiredCalls.isEmpty() ? 0 : MIN_SWEEP_INTERVAL_NANOS)));
    for (PendingCall<R> call : expiredCalls) {
      call.future()
          .completeExceptionally(
              new RpcTimeoutException(
                  call.destination(), service, call.timeoutNanos(), call.wasExtended()));
    }
  }

  /**
   * Extends the timeouts of the calls whose responses may be queued behind the large, late one of
   * {@code callId}. Their callers would otherwise fill the link with repeated responses.
   */
  private void extendCallsBehind(long callId) {
    PendingCall<R> answered = pendingCalls.get(callId);
    long nowNanos = environment.clock().getMonotonicNanos();
    if (answered == null
        || nowNanos - answered.sentNanos()
            < Math.min(answered.timeoutNanos(), MAX_EXTENSION_NANOS) / 4) {
      return;
    }
    pendingCalls.replaceAll(
        (_, call) ->
            call.destination().equals(answered.destination())
                    && call.trafficClass() == answered.trafficClass()
                    && answered.sentNanos() - call.sentNanos() < call.timeoutNanos()
                ? call.extendTo(nowNanos + Math.min(call.timeoutNanos(), MAX_EXTENSION_NANOS))
                : call);
  }

  private @Nullable CompletableFuture<R> removePendingCall(long callId) {
    PendingCall<R> call = pendingCalls.remove(callId);
    return call == null ? null : call.future();
  }

  /** Any exception but a MuroException escapes to the loop, as a broken invariant. */
  private CompletableFuture<R> invokeHandler(NodeId source, Q request) {
    Handler<Q, R> current = handler;
    try {
      return current == null ? new CompletableFuture<>() : current.handleRequest(source, request);
    } catch (MuroException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void handleMessage(NodeId source, TrafficClass trafficClass, Bytes message) {
    BytesReader reader = new BytesReader(message);
    byte kind = reader.readByte();
    long callId = reader.readLong();
    switch (kind) {
      case ONE_WAY -> Futures.logFailure(invokeHandler(source, requestCodec.read(reader)));
      case REQUEST ->
          environment
              .loop()
              .onComplete(
                  invokeHandler(source, requestCodec.read(reader)),
                  (response, failure) ->
                      transport.send(
                          source,
                          service,
                          trafficClass,
                          failure == null
                              ? encodeResponse(callId, response)
                              : encodeFailure(callId, Futures.unwrap(failure))));
      case RESPONSE, FAILURE -> {
        if (message.length() >= LARGE_RESPONSE_BYTES) {
          extendCallsBehind(callId);
        }
        CompletableFuture<R> future = removePendingCall(callId);
        if (future != null && kind == RESPONSE) {
          future.complete(responseCodec.read(reader));
        } else if (future != null) {
          future.completeExceptionally(
              FailureText.parseFailure(SqlState.valueOf(reader.readString()), reader.readString()));
        }
      }
      default ->
          throw new IllegalArgumentException("unknown message kind " + kind + " from " + source);
    }
  }

  private <T> Bytes encodeMessage(byte kind, long callId, Codec<T> codec, T value) {
    BytesWriter writer = environment.loop().isInLoop() ? loopWriter : new BytesWriter(256);
    writer.clear();
    codec.write(writer.writeByte(kind).writeLong(callId), value);
    if (writer.size() > MAX_RETAINED_BYTES && environment.loop().isInLoop()) {
      loopWriter = new BytesWriter();
    }
    if (writer.size() > Transport.MAX_MESSAGE_BYTES) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a message of "
              + writer.size()
              + " bytes exceeds the limit of "
              + Transport.MAX_MESSAGE_BYTES);
    }
    return writer.toBytes();
  }

  private Bytes encodeResponse(long callId, R response) {
    try {
      return encodeMessage(RESPONSE, callId, responseCodec, response);
    } catch (RuntimeException e) {
      return encodeFailure(callId, e);
    }
  }

  private Bytes encodeFailure(long callId, Throwable failure) {
    BytesWriter writer = new BytesWriter().writeByte(FAILURE).writeLong(callId);
    if (failure instanceof MuroException coded) {
      return writer
          .writeString(coded.getSqlState().name())
          .writeString(FailureText.formatFailure(coded))
          .toBytes();
    }
    LOG.error("A {} request failed", service, failure);
    return writer
        .writeString(SqlState.INTERNAL_ERROR.name())
        .writeString(failure.toString())
        .toBytes();
  }

  private void runInLoop(Runnable task) {
    if (environment.loop().isInLoop()) {
      task.run();
    } else {
      environment.loop().execute(task);
    }
  }
}
