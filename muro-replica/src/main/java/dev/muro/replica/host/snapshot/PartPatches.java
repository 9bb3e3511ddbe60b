package dev.muro.replica.host.snapshot;

import dev.muro.common.Bytes;
import dev.muro.common.Codec;
import dev.muro.common.Invariants;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.RangeImport;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;

/**
 * Brings a staged part of an interrupted snapshot up to the state of a later one, from any sender.
 * Both sides cut their entries into blocks at boundaries that depend only on the entries, so that a
 * write changes one block. The patch refers to the blocks whose hashes the receiver has reported.
 */
final class PartPatches {
  /** The hashes take 0.8% of the bytes, and a changed row costs about two blocks. */
  private static final int MEAN_BLOCK_BYTES = 1024;

  /** Bounds memory. Above it, the part is sent again as compressed files. */
  private static final int MAX_LITERAL_BYTES = 4 << 20;

  /** The blocks of a staged part, whose keys lie in {@code range}. */
  record Signature(Span range, List<Long> blockHashes) {}

  sealed interface Step {}

  /** Keeps {@code count} consecutive blocks. */
  record Keep(int firstBlock, int count) implements Step {}

  record Put(Bytes key, Bytes value) implements Step {}

  /** Without steps, it deletes the part. */
  record Patch(int part, List<Step> steps) {}

  static final Codec<Patch> CODEC = Codec.of(Patch.class);

  private PartPatches() {}

  static Signature computeSignature(RangeImport staging, int part) {
    List<Long> blockHashes = new ArrayList<>();
    List<Bytes> bounds = new ArrayList<>();
    visitBlocks(
        staging,
        part,
        (block, _) -> {
          blockHashes.add(hashBlock(block));
          if (bounds.isEmpty()) {
            bounds.addAll(List.of(block.getFirst().key(), Bytes.EMPTY));
          }
          bounds.set(1, block.getLast().key());
        });
    return new Signature(new Span(bounds.getFirst(), bounds.getLast().successor()), blockHashes);
  }

  /**
   * Returns a patch from {@code signature} to the content of {@code reader}, or one that deletes.
   */
  static Patch createPatch(int part, Signature signature, StoreReader reader) {
    Map<Long, Integer> blocksByHash = new HashMap<>();
    for (int index = 0; index < signature.blockHashes().size(); index++) {
      blocksByHash.put(signature.blockHashes().get(index), index);
    }
    List<Step> steps = new ArrayList<>();
    List<Put> block = new ArrayList<>();
    long literalBytes = 0;
    try (StoreIterator iterator = reader.openIterator(signature.range(), Direction.FORWARD)) {
      while (literalBytes <= MAX_LITERAL_BYTES && iterator.next()) {
        block.add(new Put(iterator.getKey(), iterator.getValue()));
        if (endsBlock(block.getLast())) {
          literalBytes += moveBlock(block, blocksByHash, steps);
        }
      }
    }
    literalBytes += moveBlock(block, blocksByHash, steps);
    return new Patch(part, literalBytes > MAX_LITERAL_BYTES ? List.of() : steps);
  }

  /** Moves {@code block} to {@code steps}, and returns the bytes that the receiver lacks. */
  private static long moveBlock(
      List<Put> block, Map<Long, Integer> blocksByHash, List<Step> steps) {
    Integer index = blocksByHash.get(hashBlock(block));
    long literalBytes = 0;
    if (index == null) {
      steps.addAll(block);
      literalBytes = block.stream().mapToLong(PartPatches::getSizeBytes).sum();
    } else if (!steps.isEmpty()
        && steps.getLast() instanceof Keep(int first, int count)
        && first + count == index) {
      steps.set(steps.size() - 1, new Keep(first, count + 1));
    } else {
      steps.add(new Keep(index, 1));
    }
    block.clear();
    return literalBytes;
  }

  static void applyPatch(Patch patch, RangeImport staging) {
    if (patch.steps().isEmpty()) {
      staging.replacePart(patch.part(), RangeImport.EntrySource.EMPTY);
    } else if (patch.steps().size() > 1
        || !patch
            .steps()
            .getFirst()
            .equals(new Keep(0, visitBlocks(staging, patch.part(), (_, _) -> {})))) {
      staging.replacePart(patch.part(), visitor -> visitPatchedEntries(patch, staging, visitor));
    }
  }

  /** The steps are in key order, so one pass over the part finds all kept blocks. */
  private static void visitPatchedEntries(
      Patch patch, RangeImport staging, BiConsumer<Bytes, Bytes> visitor) {
    Deque<Step> steps = new ArrayDeque<>(patch.steps());
    Runnable visitLiterals =
        () -> {
          for (; steps.peekFirst() instanceof Put put; steps.removeFirst()) {
            visitor.accept(put.key(), put.value());
          }
        };
    visitLiterals.run();
    visitBlocks(
        staging,
        patch.part(),
        (block, index) -> {
          if (steps.peekFirst() instanceof Keep(int first, int count) && index >= first) {
            block.forEach(entry -> visitor.accept(entry.key(), entry.value()));
            if (index == first + count - 1) {
              steps.removeFirst();
              visitLiterals.run();
            }
          }
        });
    Invariants.check(steps.isEmpty(), "part %s lacks a block that its patch keeps", patch.part());
  }

  /** Passes each block of a staged part with its index, and returns their count. */
  private static int visitBlocks(RangeImport staging, int part, ObjIntConsumer<List<Put>> visitor) {
    List<Put> block = new ArrayList<>();
    int[] blockCount = {0};
    staging.visitPart(
        part,
        (key, value) -> {
          if (!block.isEmpty() && endsBlock(block.getLast())) {
            visitor.accept(block, blockCount[0]++);
            block.clear();
          }
          block.add(new Put(key, value));
        });
    visitor.accept(block, blockCount[0]);
    return blockCount[0] + 1;
  }

  private static boolean endsBlock(Put entry) {
    long mixed = (Arrays.hashCode(entry.key().unwrap()) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
    return (mixed * MEAN_BLOCK_BYTES) >>> Integer.SIZE < getSizeBytes(entry);
  }

  private static long getSizeBytes(Put entry) {
    return (long) entry.key().length() + entry.value().length();
  }

  /** A collision would corrupt a replica, so the hash is cryptographic, and covers the keys. */
  private static long hashBlock(List<Put> block) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
    ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);
    for (Put entry : block) {
      digest.update(
          lengths
              .putInt(0, entry.key().length())
              .putInt(Integer.BYTES, entry.value().length())
              .array());
      digest.update(entry.key().unwrap());
      digest.update(entry.value().unwrap());
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }
}
