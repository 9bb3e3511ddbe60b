package dev.muro.replica.host.snapshot;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.replica.host.BackgroundWork;
import dev.muro.replica.host.NodeContext;
import dev.muro.replica.host.snapshot.SnapshotProtocol.ChunkKind;
import dev.muro.storage.FileManifest;
import dev.muro.storage.RangeExport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The content of one transfer: a patch for each staged part, and then the rest of the export. */
final class ChunkSource {
  /** Signatures are requested this many parts ahead, which hides their round trips. */
  private static final int PREFETCHED_PART_COUNT = 4;

  /** A chunk's content. */
  record Piece(ChunkKind kind, Bytes data) {}

  private record StagedPart(int part, CompletableFuture<PartPatches.Signature> signature) {}

  private final BackgroundWork background;

  private final RangeExport export;
  private final IntFunction<CompletableFuture<PartPatches.Signature>> describePart;
  private final Deque<Integer> unrequestedParts = new ArrayDeque<>();
  private final Deque<StagedPart> requestedParts = new ArrayDeque<>();

  ChunkSource(
      NodeContext context,
      RangeExport export,
      IntFunction<CompletableFuture<PartPatches.Signature>> describePart) {
    background = context.background();

    this.describePart = describePart;
    this.export = export;
  }

  /** No read may be running. */
  FileManifest getManifest() {
    return export.getManifest();
  }

  void setStagedParts(List<Integer> parts) {
    unrequestedParts.addAll(parts);
  }

  /**
   * Returns a patch or up to {@code maxCount} exported pieces; none at the end. One call at a time.
   */
  CompletableFuture<List<Piece>> readPieces(int maxCount) {
    while (requestedParts.size() < PREFETCHED_PART_COUNT && !unrequestedParts.isEmpty()) {
      int part = unrequestedParts.removeFirst();
      requestedParts.add(new StagedPart(part, describePart.apply(part)));
    }
    StagedPart next = requestedParts.pollFirst();
    return next == null
        ? background.call(() -> readExport(maxCount))
        : next.signature()
            .thenCompose(signature -> background.call(() -> readPatch(next.part(), signature)));
  }

  private List<Piece> readPatch(int part, PartPatches.Signature signature) {
    Span staged = signature.range();
    // The group's spans may have changed since the part was staged.
    boolean exported = export.containsRange(staged);
    PartPatches.Patch patch =
        exported
            ? PartPatches.createPatch(part, signature, export.getReader())
            : new PartPatches.Patch(part, List.of());
    if (!patch.steps().isEmpty()) {
      export.excludeRange(staged);
    }
    byte[] encoded = PartPatches.CODEC.encode(patch).unwrap();
    List<Piece> pieces = new ArrayList<>();
    for (int start = 0; start < encoded.length; start += OutgoingTransfer.CHUNK_BYTES) {
      int end = Math.min(encoded.length, start + OutgoingTransfer.CHUNK_BYTES);
      pieces.add(
          new Piece(
              end == encoded.length ? ChunkKind.END_OF_PATCH : ChunkKind.PATCH,
              Bytes.wrap(Arrays.copyOfRange(encoded, start, end))));
    }
    return pieces;
  }

  private List<Piece> readExport(int maxCount) {
    List<Piece> pieces = new ArrayList<>();
    while (pieces.size() < maxCount) {
      Bytes chunk = export.readChunk(OutgoingTransfer.CHUNK_BYTES);
      if (chunk == null) {
        break;
      }
      pieces.add(new Piece(ChunkKind.EXPORT, chunk));
    }
    return pieces;
  }

  /** No read may be running. */
  void close() {
    var _ = background.runCleanup(export::close);
  }
}
