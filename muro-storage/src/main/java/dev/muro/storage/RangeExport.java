package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import org.jspecify.annotations.Nullable;

/**
 * A point-in-time copy of key ranges as a sequence of opaque chunks. Its methods are blocking and
 * must not be called concurrently.
 */
public interface RangeExport extends AutoCloseable {
  /** Returns the store as it was when the export began. Valid until {@link #close}. */
  StoreReader getReader();

  /** Returns whether {@code range} lies within one range that has yet to be exported. */
  boolean containsRange(Span range);

  /**
   * Leaves out {@code range}, which lies within one exported range. Call it before the first chunk.
   */
  void excludeRange(Span range);

  /** Returns the next chunk, of about {@code maxBytes} at most, or null after the last one. */
  @Nullable Bytes readChunk(int maxBytes);

  /** Returns the files that the chunks so far belong to. */
  FileManifest getManifest();

  @Override
  void close();
}
