package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Stages the chunks of a {@link RangeExport} and then makes them part of the store. Its methods are
 * blocking and must not be called concurrently.
 *
 * <p>The staged entries form <em>parts</em> with disjoint key ranges. Complete parts outlast {@link
 * #close} and a crash, so that a later export can leave their ranges out.
 */
public interface RangeImport extends AutoCloseable {
  /** Entries that need not fit in memory. */
  @FunctionalInterface
  interface EntrySource {
    EntrySource EMPTY = _ -> {};

    /** Passes the entries to {@code visitor} in key order. */
    void visitEntries(BiConsumer<Bytes, Bytes> visitor);
  }

  /** Returns the numbers of the parts that earlier imports of this name left. */
  List<Integer> listParts();

  /** Passes the entries of a part, of which there is at least one, to {@code visitor} in order. */
  void visitPart(int part, BiConsumer<Bytes, Bytes> visitor);

  /**
   * Replaces a part with {@code entries} from within its key range, or deletes it if there are
   * none. They may be read from the part itself.
   */
  void replacePart(int part, EntrySource entries);

  /** Stages the next chunk. Chunks must be appended in the order they were read. */
  void appendChunk(Bytes chunk);

  /** Makes the staged chunks durable and verifies their checksums. The store is not changed. */
  void finishStaging();

  /** Returns the digests of the files that {@link #appendChunk} has completed in this import. */
  List<FileManifest.Digest> listReceivedFiles();

  /**
   * Deletes {@code clearedRanges} and inserts the staged entries, which must lie within them.
   *
   * <p>The change is durable on return, together with all earlier batches, and it is atomic across
   * a crash. It is not atomic for concurrent readers, so the caller must neither read nor write
   * {@code clearedRanges} during the call, except through views that were opened earlier.
   */
  void commit(List<Span> clearedRanges);

  /** Deletes what is still staged. */
  void discard();

  /** Keeps the complete parts, unless they were committed. */
  @Override
  void close();
}
