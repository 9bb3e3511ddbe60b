package dev.muro.exec.distributed;

import dev.muro.common.Span;
import dev.muro.exec.schedule.Chunk;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The chunks of one stage that a node owns and has not begun. Thread-safe. */
final class ChunkQueue {
  /** Ends a run that has sent nothing, because all chunks were gone before it needed one. */
  static final class EmptyRunException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  private final NavigableMap<Integer, Chunk> chunks = new TreeMap<>();
  private final List<Integer> unreportedIds = new ArrayList<>();
  private int readerCount;

  /** Adds {@code newChunks}, and returns how many more tasks the caller must start. */
  synchronized int addChunks(List<Chunk> newChunks, int maxReaderCount) {
    newChunks.forEach(chunk -> chunks.put(chunk.id(), chunk));
    int newReaderCount = Math.clamp(maxReaderCount - readerCount, 0, chunks.size());
    readerCount += newReaderCount;
    return newReaderCount;
  }

  /** Returns true, after which the calling task must end, unless it is the last one. */
  synchronized boolean tryRemoveReader() {
    if (readerCount == 1) {
      return false;
    }
    readerCount--;
    return true;
  }

  /** Removes and returns those of {@code chunkIds} that no task has begun. */
  synchronized List<Integer> revokeChunks(List<Integer> chunkIds) {
    List<Integer> revokedIds = chunkIds.stream().filter(chunks::containsKey).toList();
    revokedIds.forEach(chunks::remove);
    return revokedIds;
  }

  /** Returns the chunks that were begun since the last call. */
  synchronized List<Integer> takeStartedIds() {
    List<Integer> ids = List.copyOf(unreportedIds);
    unreportedIds.clear();
    return ids;
  }

  /**
   * Begins a run, or returns null, after which the calling task must end.
   *
   * @param onFirstChunk called when the run takes its first chunk
   */
  synchronized @Nullable Run beginRun(Runnable onFirstChunk) {
    if (chunks.isEmpty()) {
      readerCount--;
      return null;
    }
    return new Run(onFirstChunk);
  }

  private synchronized @Nullable Chunk takeChunkAfter(int chunkId) {
    Integer nextId = chunks.higherKey(chunkId);
    if (nextId == null) {
      return null;
    }
    unreportedIds.add(nextId);
    return chunks.remove(nextId);
  }

  /**
   * The ascending chunks that one tree of operators reads. All its scans see the same ones, and the
   * foremost scan takes the next from the queue. Not thread-safe.
   */
  final class Run {
    private final List<Chunk> taken = new ArrayList<>();
    private final Runnable onFirstChunk;
    private boolean isClosed;

    private Run(Runnable onFirstChunk) {
      this.onFirstChunk = onFirstChunk;
    }

    /**
     * Takes the first chunk if the run has none. It does so as late as possible, so that a node
     * that is slow to build its hash tables holds up no chunk.
     */
    void requireChunk() {
      if (taken.isEmpty()) {
        onFirstChunk.run();
        Chunk first = takeChunkAfter(-1);
        if (first == null) {
          throw new EmptyRunException();
        }
        taken.add(first);
      }
    }

    /** Ends the run after the chunks that it has. */
    void close() {
      isClosed = true;
    }

    List<Integer> listChunkIds() {
      requireChunk();
      return taken.stream().map(Chunk::id).toList();
    }

    Iterator<Span> iterateRanges() {
      return new Iterator<>() {
        private int index;

        @Override
        public boolean hasNext() {
          requireChunk();
          if (index == taken.size() && !isClosed) {
            Chunk next = takeChunkAfter(taken.getLast().id());
            isClosed = next == null;
            if (next != null) {
              taken.add(next);
            }
          }
          return index < taken.size();
        }

        @Override
        public Span next() {
          if (!hasNext()) {
            throw new NoSuchElementException();
          }
          return taken.get(index++).suffixes();
        }
      };
    }
  }
}
