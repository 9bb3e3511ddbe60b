package dev.muro.replica.host.snapshot;

import dev.muro.common.Bytes;
import dev.muro.common.DiskBudget;
import dev.muro.common.DiskSpace;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Accepted;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Chunk;
import dev.muro.replica.host.snapshot.SnapshotProtocol.ChunkKind;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Refused;
import dev.muro.replica.host.snapshot.SnapshotProtocol.Response;
import dev.muro.storage.FileManifest;
import dev.muro.storage.RangeImport;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The receiver's side of one transfer: it orders, stages and verifies the chunks. */
final class IncomingTransfer {
  /** Above this, acknowledgements wait for the disk, which slows the sender down. */
  private static final long SOFT_BACKLOG_BYTES = 2 << 20;

  /** A sender that respects its window never reaches this. */
  private static final long MAX_BACKLOG_BYTES = 3L * OutgoingTransfer.WINDOW_BYTES;

  /** Amortizes the thread hop of a write. */
  private static final long MIN_WRITE_BYTES = 256 << 10;

  /**
   * What becomes of the files.
   *
   * @param areaId the staging area
   * @param term an offer with a lower one does not replace this transfer
   * @param consumer takes the verified files, and has emptied the area if it accepts them
   */
  record Target(
      long areaId, long term, Function<RangeImport, CompletableFuture<Response>> consumer) {}

  private final NodeContext context;
  private final Target target;
  private final RangeImport staging;
  private final DiskBudget.Reservation reservation;
  private final NavigableMap<Long, Chunk> pendingChunks = new TreeMap<>();
  private final List<CompletableFuture<Response>> delayedResponses = new ArrayList<>();

  /** The last step on {@code staging}. Each step starts when the previous one has completed. */
  private CompletableFuture<?> lastStep;

  /** The received part of the current patch. Confined to the steps. */
  private final ByteArrayOutputStream patchBytes = new ByteArrayOutputStream();

  private long nextSequenceNumber;
  private long pendingBytes;
  private long writingBytes;
  private long lastRequestNanos;
  private boolean finishing;

  /** {@code released} completes when no earlier transfer uses the staging area. */
  IncomingTransfer(
      NodeContext context, Target target, long sizeBytes, CompletableFuture<?> released) {
    reservation = context.diskBudget().createReservation();
    reservation.setRemainingBytes(sizeBytes);
    lastStep = released;
    this.context = context;
    this.target = target;
    staging = context.store().openImport(target.areaId());
    lastRequestNanos = context.getNowNanos();
  }

  CompletableFuture<Response> listParts() {
    return readStaging(() -> new SnapshotProtocol.Staged(staging.listParts()));
  }

  CompletableFuture<Response> describePart(int part) {
    return readStaging(
        () -> new SnapshotProtocol.Described(PartPatches.computeSignature(staging, part)));
  }

  private CompletableFuture<Response> readStaging(Callable<Response> read) {
    lastRequestNanos = context.getNowNanos();
    return awaitResponse(() -> context.background().call(read));
  }

  private CompletableFuture<Response> awaitResponse(Supplier<CompletableFuture<Response>> step) {
    CompletableFuture<Response> result = appendStep(step);
    lastStep = result;
    return result.exceptionally(failure -> new Refused("staging failed: " + failure));
  }

  CompletableFuture<Response> receiveChunk(Chunk chunk) {
    lastRequestNanos = context.getNowNanos();
    if (lastStep.isCompletedExceptionally()) {
      return respond(new Refused("staging failed: " + lastStep.exceptionNow()));
    }
    if (context.diskSpace().get() != DiskSpace.AVAILABLE) {
      return respond(new Refused("the receiver's disk is full"));
    }
    if (chunk.sequenceNumber() < nextSequenceNumber
        || pendingChunks.containsKey(chunk.sequenceNumber())) {
      return respond(new Accepted());
    }
    if (pendingBytes + writingBytes > MAX_BACKLOG_BYTES) {
      return respond(new Refused("the backlog exceeds " + MAX_BACKLOG_BYTES + " bytes"));
    }
    pendingChunks.put(chunk.sequenceNumber(), chunk);
    pendingBytes += chunk.data().length();
    if (pendingBytes >= MIN_WRITE_BYTES || chunk.kind() == ChunkKind.END_OF_PATCH) {
      writeOrderedChunks();
    }
    if (pendingBytes + writingBytes <= SOFT_BACKLOG_BYTES) {
      return respond(new Accepted());
    }
    delayedResponses.add(new CompletableFuture<>());
    return delayedResponses.getLast();
  }

  private void writeOrderedChunks() {
    List<Chunk> chunks = new ArrayList<>();
    while (pendingChunks.containsKey(nextSequenceNumber)) {
      chunks.add(pendingChunks.remove(nextSequenceNumber++));
    }
    if (chunks.isEmpty()) {
      return;
    }
    long byteCount = chunks.stream().mapToLong(chunk -> chunk.data().length()).sum();
    pendingBytes -= byteCount;
    writingBytes += byteCount;
    lastStep =
        appendStep(() -> runBlocking(() -> chunks.forEach(this::stageChunk)))
            .whenComplete(
                (_, _) -> {
                  writingBytes -= byteCount;
                  reservation.recordWrite(byteCount);
                  if (pendingBytes + writingBytes <= SOFT_BACKLOG_BYTES) {
                    List<CompletableFuture<Response>> responses = List.copyOf(delayedResponses);
                    delayedResponses.clear();
                    responses.forEach(response -> response.complete(new Accepted()));
                  }
                });
  }

  private void stageChunk(Chunk chunk) {
    if (chunk.kind() == ChunkKind.EXPORT) {
      staging.appendChunk(chunk.data());
      return;
    }
    patchBytes.writeBytes(chunk.data().unwrap());
    if (chunk.kind() == ChunkKind.END_OF_PATCH) {
      PartPatches.applyPatch(
          PartPatches.CODEC.decode(Bytes.wrap(patchBytes.toByteArray())), staging);
      patchBytes.reset();
    }
  }

  /** Passes the files to the target, if they are those of {@code manifest}. */
  CompletableFuture<Response> finish(FileManifest manifest) {
    if (finishing) {
      return respond(new Refused("the transfer is already finishing"));
    }
    finishing = true;
    reservation.setRemainingBytes(0);
    writeOrderedChunks();
    if (!pendingChunks.isEmpty()) {
      return respond(new Refused("chunk " + nextSequenceNumber + " is missing"));
    }
    lastStep = appendStep(() -> runBlocking(() -> finishStaging(manifest)));
    return awaitResponse(() -> target.consumer().apply(staging));
  }

  private void finishStaging(FileManifest manifest) {
    staging.finishStaging();
    if (!staging.listReceivedFiles().equals(manifest.listDigests())) {
      throw new IllegalStateException("the received files differ from the sender's manifest");
    }
  }

  /**
   * Keeps the complete parts unless a step has failed. The future completes when they are released.
   */
  CompletableFuture<?> close() {
    reservation.setRemainingBytes(0);
    delayedResponses.forEach(response -> response.complete(new Refused("the transfer has ended")));
    if (!finishing) {
      writeOrderedChunks();
    }
    return lastStep
        .<Runnable>handle((_, failure) -> failure == null ? staging::close : staging::discard)
        .thenCompose(context.background()::runCleanup);
  }

  private <T> CompletableFuture<T> appendStep(Supplier<CompletableFuture<T>> step) {
    return lastStep.thenCompose(_ -> step.get());
  }

  private CompletableFuture<Void> runBlocking(Runnable work) {
    return context.background().run(work);
  }

  private static CompletableFuture<Response> respond(Response response) {
    return CompletableFuture.completedFuture(response);
  }

  Target getTarget() {
    return target;
  }

  boolean isFinishing() {
    return finishing;
  }

  long getIdleNanos() {
    return finishing ? 0 : context.getNowNanos() - lastRequestNanos;
  }
}
