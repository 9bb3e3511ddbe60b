package dev.muro.txn.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The {@link ChangeStream}s of a node that have readers. They share one memory limit, beyond which
 * the oldest commits are evicted. Confined to the node loop.
 */
public final class ChangeStreams {
  /** About a million keys. */
  public static final long DEFAULT_MAX_BYTES = 32 << 20;

  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final long maxBytes;
  private final Map<ChangeStream, Long> lastReadNanosByStream = new LinkedHashMap<>();

  /** The stream of each chunk, oldest first. */
  private final ArrayDeque<ChangeStream> chunkOwners = new ArrayDeque<>();

  private long sizeBytes;

  public ChangeStreams(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Makes {@code stream} record, whose group has no version above {@code lastCommitTimestamp}. */
  public void recordRead(ChangeStream stream, long lastCommitTimestamp, long nowNanos) {
    if (lastReadNanosByStream.put(stream, nowNanos) == null) {
      stream.startRecording(this, lastCommitTimestamp);
    }
  }

  /** Frees the streams that have lost their readers or their replica. */
  public void stopIdleStreams(long nowNanos) {
    for (ChangeStream stream : List.copyOf(lastReadNanosByStream.keySet())) {
      if (nowNanos - requireNonNull(lastReadNanosByStream.get(stream)) > IDLE_TIMEOUT_NANOS) {
        lastReadNanosByStream.remove(stream);
        chunkOwners.removeIf(stream::equals);
        sizeBytes -= stream.stopRecording();
      }
    }
  }

  void addChunk(ChangeStream stream, int chunkBytes) {
    chunkOwners.addLast(stream);
    sizeBytes += chunkBytes;
    while (sizeBytes > maxBytes) {
      sizeBytes -= chunkOwners.removeFirst().evictOldestChunk();
    }
  }
}
