package dev.muro.txn.state;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.txn.api.ChangeView;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Write;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one replica has recently committed, with their timestamps. It is a cache of the
 * versions that spares its readers a scan, and records nothing while it has no reader. Confined to
 * the node loop.
 *
 * <p>Commits are not in timestamp order, and a queued delta precedes its version. So a reader needs
 * a closed timestamp.
 */
public final class ChangeStream {
  private static final int CHUNK_BYTES = 16 << 10;

  /**
   * Encoded commits: each has its timestamp, the number of its keys, and each with whether it was
   * absent.
   */
  private record Chunk(Bytes commits, long lowestTimestamp, long highestTimestamp) {}

  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>(0);

  /** Null while the stream does not record. */
  private @Nullable ChangeStreams owner;

  /** The commits after {@link #chunks}. */
  private BytesWriter tail = new BytesWriter(0);

  private long lowestTailTimestamp = Long.MAX_VALUE;
  private long highestTailTimestamp;

  /** While the stream records, it has every commit above this timestamp. */
  private long startTimestamp;

  void recordCommit(long timestamp, List<Write> writes) {
    if (owner == null || writes.isEmpty()) {
      return;
    }
    tail.writeLong(timestamp).writeVarInt(writes.size());
    for (int index = 0; index < writes.size(); index++) {
      if (writes instanceof PackedWrites packed) {
        tail.writeBytes(packed.getKey(index)).writeBoolean(packed.isInsert(index));
      } else {
        Write write = writes.get(index);
        tail.writeBytes(write.key()).writeBoolean(write.kind() == Write.Kind.INSERT);
      }
    }
    lowestTailTimestamp = Math.min(lowestTailTimestamp, timestamp);
    highestTailTimestamp = Math.max(highestTailTimestamp, timestamp);
    if (tail.size() >= CHUNK_BYTES) {
      Chunk chunk = copyTail();
      clearTail();
      chunks.addLast(chunk);
      owner.addChunk(this, chunk.commits().length());
    }
  }

  /** Declares that the group has versions up to {@code timestamp} that the stream lacks. */
  void skipTo(long timestamp) {
    startTimestamp = Math.max(startTimestamp, timestamp);
  }

  /**
   * Returns the keys with versions above {@code afterTimestamp} and up to {@code timestamp}, or
   * null if the stream may lack some.
   */
  public ChangeView.@Nullable ChangedKeys findKeys(long afterTimestamp, long timestamp) {
    if (owner == null || afterTimestamp < startTimestamp) {
      return null;
    }
    List<Bytes> selected =
        Stream.concat(chunks.stream(), Stream.of(copyTail()))
            .filter(
                chunk ->
                    chunk.highestTimestamp() > afterTimestamp
                        && chunk.lowestTimestamp() <= timestamp)
            .map(Chunk::commits)
            .toList();
    return spans -> decodeKeys(selected, afterTimestamp, timestamp, spans);
  }

  private static List<ChangeView.ChangedKey> decodeKeys(
      List<Bytes> chunks, long afterTimestamp, long timestamp, List<Span> spans) {
    NavigableMap<Bytes, ChangeView.ChangedKey> keys = new TreeMap<>();
    for (Bytes chunk : chunks) {
      BytesReader reader = new BytesReader(chunk);
      while (reader.hasRemaining()) {
        long commitTimestamp = reader.readLong();
        boolean isSelected = commitTimestamp > afterTimestamp && commitTimestamp <= timestamp;
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
          Bytes key = reader.readBytes();
          boolean isNew = reader.readBoolean();
          if (isSelected && SpanSets.findContaining(spans, key) != null) {
            keys.merge(
                key,
                new ChangeView.ChangedKey(key, commitTimestamp, isNew),
                (earlier, later) ->
                    later.firstTimestamp() < earlier.firstTimestamp() ? later : earlier);
          }
        }
      }
    }
    return List.copyOf(keys.values());
  }

  void startRecording(ChangeStreams newOwner, long lastCommitTimestamp) {
    owner = newOwner;
    startTimestamp = lastCommitTimestamp;
  }

  /** Returns the number of bytes that it frees. */
  long stopRecording() {
    long sizeBytes = chunks.stream().mapToLong(chunk -> chunk.commits().length()).sum();
    owner = null;
    chunks.clear();
    clearTail();
    tail = new BytesWriter(0);
    return sizeBytes;
  }

  /** Returns the number of bytes that it frees. */
  int evictOldestChunk() {
    Chunk chunk = chunks.removeFirst();
    skipTo(chunk.highestTimestamp());
    return chunk.commits().length();
  }

  private Chunk copyTail() {
    return new Chunk(tail.toBytes(), lowestTailTimestamp, highestTailTimestamp);
  }

  private void clearTail() {
    if (tail.size() > 2 * CHUNK_BYTES) {
      tail = new BytesWriter();
    }
    tail.clear();
    lowestTailTimestamp = Long.MAX_VALUE;
    highestTailTimestamp = 0;
  }
}
