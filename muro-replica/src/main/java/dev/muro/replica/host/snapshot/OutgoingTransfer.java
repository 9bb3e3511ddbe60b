package dev.muro.replica.host.snapshot;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.muro.common.NodeId;
import dev.muro.net.Rpc;
import dev.muro.net.TrafficClass;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Chunk;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Refused;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Request;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Response;
import dev.muro.storage.RangeExport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sender's side of one transfer of files. */
final class OutgoingTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(OutgoingTransfer.class);

  /** A commit that queues behind one chunk waits 1.3 ms on a 100 Mbit/s link. */
  static final int CHUNK_BYTES = 16 << 10;

  /** The bandwidth-delay product of 100 MB/s at 80 ms. */
  static final int WINDOW_BYTES = 8 << 20;

  /** Read ahead, so that the stream continues while the store builds its next file. */
  private static final int READ_AHEAD_CHUNKS = 128;

  private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long FINISH_TIMEOUT_NANOS = SECONDS.toNanos(20);
  private static final long DESCRIBE_TIMEOUT_NANOS = SECONDS.toNanos(8);
  private static final int MAX_CHUNK_ATTEMPTS = 3;

  private final NodeContext context;
  private final Rpc<Request, Response> rpc;
  private final SnapshotPacer pacer;
  private final String description;
  private final NodeId destination;
  private final BooleanSupplier isNeeded;
  private final LongConsumer onBytesSent;
  private final long transferId;
  private final long startNanos;
  private final ChunkSource source;
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private final Deque<ChunkSource.Piece> readChunks = new ArrayDeque<>();
  private long nextSequenceNumber;
  private long inFlightBytes;
  private long sentBytes;
  private boolean reading;
  private boolean exhausted;
  private boolean waitingForPacer;
  private boolean finishing;

  /** Takes over {@code export}, whose {@code description} is for the log. */
  OutgoingTransfer(
      NodeContext context,
      Rpc<Request, Response> rpc,
      SnapshotPacer pacer,
      RangeExport export,
      String description,
      NodeId destination,
      BooleanSupplier isNeeded,
      LongConsumer onBytesSent) {
    this.context = context;
    this.rpc = rpc;
    this.pacer = pacer;
    this.description = description;
    this.destination = destination;
    this.isNeeded = isNeeded;
    this.onBytesSent = onBytesSent;
    transferId = context.environment().random().nextLong();
    startNanos = context.getNowNanos();

    source = new ChunkSource(context, export, this::describePart);
  }

  /**
   * Starts the transfer with the offer that {@code offerFactory}, which may block, creates for its
   * identifier. The result is whether it succeeded.
   */
  CompletableFuture<Boolean> start(LongFunction<Request> offerFactory) {
    context
        .loop()
        .onComplete(
            context.background().call(() -> offerFactory.apply(transferId)),
            (offer, failure) -> {
              if (failure == null) {
                sendOffer(offer);
              } else {
                abort("its size is unknown: " + failure);
              }
            });
    return completion;
  }

  private void sendOffer(Request offer) {
    call(
        offer,
        REQUEST_TIMEOUT_NANOS,
        response -> {
          source.setStagedParts(((SnapshotProtocol.Staged) response).parts());
          advance();
        });
  }

  private CompletableFuture<PartPatches.Signature> describePart(int part) {
    return rpc.call(
            destination,
            new SnapshotProtocol.DescribePart(transferId, part),
            TrafficClass.BULK,
            DESCRIBE_TIMEOUT_NANOS)
        .thenApply(
            response -> {
              if (response instanceof SnapshotProtocol.Described described) {
                return described.signature();
              }
              throw new IllegalStateException("part " + part + " was not described: " + response);
            });
  }

  private void advance() {
    if (completion.isDone() || finishing) {
      return;
    }
    if (!isNeeded.getAsBoolean()) {
      abort("it is no longer needed");
      return;
    }
    if (!reading && !exhausted && readChunks.size() < READ_AHEAD_CHUNKS) {
      readAhead();
    }
    while (!waitingForPacer && !readChunks.isEmpty() && inFlightBytes < WINDOW_BYTES) {
      sendNextChunk();
    }
    if (exhausted && readChunks.isEmpty() && inFlightBytes == 0) {
      finishing = true;
      call(
          new SnapshotProtocol.Finish(transferId, source.getManifest()),
          FINISH_TIMEOUT_NANOS,
          _ -> succeed());
    }
  }

  private void readAhead() {
    reading = true;
    context
        .loop()
        .onComplete(
            source.readPieces(READ_AHEAD_CHUNKS),
            (chunks, failure) -> {
              reading = false;
              if (completion.isDone()) {
                source.close();
              } else if (failure != null) {
                abort("the export failed: " + failure);
              } else {
                exhausted = chunks.isEmpty();
                readChunks.addAll(chunks);
                advance();
              }
            });
  }

  private void sendNextChunk() {
    ChunkSource.Piece piece = readChunks.removeFirst();
    Chunk chunk = new Chunk(transferId, nextSequenceNumber++, piece.kind(), piece.data());
    inFlightBytes += chunk.data().length();
    long delayNanos = pacer.reserveDelayNanos(context.getNowNanos(), chunk.data().length());
    if (delayNanos == 0) {
      transmitChunk(chunk, 1);
      return;
    }
    waitingForPacer = true;
    long dueNanos = context.getNowNanos() + delayNanos;
    context.schedule(
        delayNanos,
        () -> {
          waitingForPacer = false;
          pacer.recordTimerLateness(context.getNowNanos() - dueNanos);
          transmitChunk(chunk, 1);
          advance();
        });
  }

  private void transmitChunk(Chunk chunk, int attempt) {
    if (completion.isDone()) {
      return;
    }
    long sendNanos = context.getNowNanos();
    context
        .loop()
        .onComplete(
            rpc.call(destination, chunk, TrafficClass.BULK, REQUEST_TIMEOUT_NANOS),
            (response, failure) -> {
              if (response instanceof Refused refused) {
                abort(refused.reason());
              } else if (failure == null) {
                handleAcknowledgement(chunk, sendNanos);
              } else if (attempt < MAX_CHUNK_ATTEMPTS) {
                context.schedule(
                    pacer.reserveDelayNanos(context.getNowNanos(), chunk.data().length()),
                    () -> transmitChunk(chunk, attempt + 1));
              } else {
                abort("chunk " + chunk.sequenceNumber() + " failed: " + failure);
              }
            });
  }

  private void handleAcknowledgement(Chunk chunk, long sendNanos) {
    int length = chunk.data().length();
    // A short chunk has a shorter transmission time, which would understate the base round trip.
    if (length >= CHUNK_BYTES) {
      pacer.recordAcknowledgement(sendNanos, context.getNowNanos());
    }
    inFlightBytes -= length;
    sentBytes += length;
    onBytesSent.accept(length);
    advance();
  }

  private void call(Request request, long timeoutNanos, Consumer<Response> onAccepted) {
    context
        .loop()
        .onComplete(
            rpc.call(destination, request, TrafficClass.BULK, timeoutNanos),
            (response, failure) -> {
              if (failure != null) {
                abort(failure.toString());
              } else if (response instanceof Refused refused) {
                abort(refused.reason());
              } else {
                onAccepted.accept(response);
              }
            });
  }

  private void succeed() {
    LOG.info(
        "{} sent {} to {}: {} bytes in {} ms",
        context.self(),
        description,
        destination,
        sentBytes,
        NANOSECONDS.toMillis(context.getNowNanos() - startNanos));
    complete(true);
  }

  private void abort(String reason) {
    if (completion.isDone()) {
      return;
    }
    LOG.info(
        "{} aborts {} to {} after {} bytes: {}",
        context.self(),
        description,
        destination,
        sentBytes,
        reason);
    rpc.send(destination, new SnapshotProtocol.Cancel(transferId), TrafficClass.BULK);
    complete(false);
  }

  private void complete(boolean succeeded) {
    readChunks.clear();
    if (!reading) {
      source.close();
    }
    completion.complete(succeeded);
  }
}
