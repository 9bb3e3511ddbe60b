package dev.muro.storage.mvcc;

import static dev.muro.storage.mvcc.VersionCodec.HEADER_LENGTH;

import dev.muro.common.Bytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A stored version that also holds its predecessors, as patches. A small change of a row then
 * writes one key, and nothing to history. See journal/version-layout.md.
 *
 * <pre>
 * chain: header, length of the links (1), timestamp of the oldest version (8), links, user value
 * link:  timestamp at which a version was superseded (8), length of the patch (1), patch
 * </pre>
 *
 * <p>Links are newest first, and each {@link ValuePatch} turns a value into its predecessor.
 */
final class VersionChain {
  /** A few numbers. Links stay until the next write or sweep, so larger ones would add up. */
  private static final int MAX_PATCH_BYTES = 24;

  /** Every read of the key copies the links. A full chain moves to history as one entry. */
  private static final int MAX_LINKS_BYTES = 200;

  private static final int OLDEST_TIMESTAMP_OFFSET = HEADER_LENGTH + 1;
  private static final int LINKS_OFFSET = OLDEST_TIMESTAMP_OFFSET + Long.BYTES;
  private static final int LINK_HEADER_LENGTH = Long.BYTES + 1;

  private VersionChain() {}

  /**
   * Returns the newest version {@code previous} with {@code value} on top, without the versions
   * that were superseded at or below {@code threshold}. Returns null if {@code previous} must move
   * to history instead.
   */
  static @Nullable Bytes tryExtend(Bytes previous, long timestamp, Bytes value, long threshold) {
    if (VersionCodec.isTombstone(previous)) {
      return null;
    }
    int valueOffset = getValueOffset(previous);
    Bytes patch = ValuePatch.tryCompute(value, previous, valueOffset, MAX_PATCH_BYTES);
    if (patch == null) {
      return null;
    }
    int retainedEnd = findRetainedEnd(previous, threshold);
    int retainedLength = retainedEnd - LINKS_OFFSET;
    int linksLength = LINK_HEADER_LENGTH + patch.length() + retainedLength;
    if (linksLength > MAX_LINKS_BYTES) {
      return null;
    }
    ByteBuffer chain =
        ByteBuffer.allocate(LINKS_OFFSET + linksLength + value.length())
            .put(VersionCodec.CHAIN_KIND)
            .putLong(timestamp)
            .put((byte) linksLength)
            .putLong(
                retainedEnd < valueOffset
                    ? VersionCodec.readLong(previous, retainedEnd)
                    : getOldestTimestamp(previous))
            .putLong(timestamp)
            .put((byte) patch.length())
            .put(patch.unwrap());
    if (retainedLength > 0) {
      chain.put(previous.unwrap(), LINKS_OFFSET, retainedLength);
    }
    return Bytes.wrap(chain.put(value.unwrap()).array());
  }

  /** Returns the lowest timestamp at which the newest version {@code stored} answers a read. */
  static long getOldestTimestamp(Bytes stored) {
    return isChain(stored)
        ? VersionCodec.readLong(stored, OLDEST_TIMESTAMP_OFFSET)
        : VersionCodec.decodeTimestamp(stored);
  }

  /**
   * Returns the value at {@code timestamp}, or null for a tombstone. {@code timestamp} may not be
   * below the oldest version in {@code stored}.
   */
  static @Nullable Bytes decodeValue(Bytes stored, long timestamp) {
    if (VersionCodec.isTombstone(stored)) {
      return null;
    }
    int valueOffset = getValueOffset(stored);
    Bytes value = stored.slice(valueOffset, stored.length());
    int offset = LINKS_OFFSET;
    while (offset < valueOffset && VersionCodec.readLong(stored, offset) > timestamp) {
      int end = getLinkEnd(stored, offset);
      value = ValuePatch.applyPatch(value, stored.slice(offset + LINK_HEADER_LENGTH, end));
      offset = end;
    }
    return value;
  }

  /**
   * Returns when the version of {@code stored} that a read at {@code timestamp} sees was written,
   * or 0 for its oldest.
   */
  static long findVersionTimestamp(Bytes stored, long timestamp) {
    for (int offset = LINKS_OFFSET;
        offset < getValueOffset(stored);
        offset = getLinkEnd(stored, offset)) {
      if (VersionCodec.readLong(stored, offset) <= timestamp) {
        return VersionCodec.readLong(stored, offset);
      }
    }
    return 0;
  }

  /** Returns where the user value starts. It ends with {@code stored}. */
  static int getValueOffset(Bytes stored) {
    return isChain(stored) ? LINKS_OFFSET + (stored.get(HEADER_LENGTH) & 0xFF) : HEADER_LENGTH;
  }

  static boolean isChain(Bytes stored) {
    return stored.get(0) == VersionCodec.CHAIN_KIND;
  }

  private static int getLinkEnd(Bytes chain, int linkOffset) {
    return linkOffset + LINK_HEADER_LENGTH + chain.get(linkOffset + Long.BYTES);
  }

  /**
   * Returns the newest version {@code stored} without the versions that were superseded at or below
   * {@code threshold}, or null if it has none.
   */
  static @Nullable Bytes tryTrim(Bytes stored, long threshold) {
    int valueOffset = getValueOffset(stored);
    int retainedEnd = findRetainedEnd(stored, threshold);
    if (retainedEnd >= valueOffset) {
      return null;
    }
    Bytes value = stored.slice(valueOffset, stored.length());
    if (retainedEnd == LINKS_OFFSET) {
      return VersionCodec.encodeVersion(VersionCodec.decodeTimestamp(stored), value);
    }
    return Bytes.wrap(
        ByteBuffer.allocate(retainedEnd + value.length())
            .put(stored.unwrap(), 0, retainedEnd)
            .put(value.unwrap())
            .put(HEADER_LENGTH, (byte) (retainedEnd - LINKS_OFFSET))
            .putLong(OLDEST_TIMESTAMP_OFFSET, VersionCodec.readLong(stored, retainedEnd))
            .array());
  }

  /** Returns the end offset of the links that were superseded above {@code threshold}. */
  private static int findRetainedEnd(Bytes stored, long threshold) {
    int valueOffset = getValueOffset(stored);
    int offset = LINKS_OFFSET;
    while (offset < valueOffset && VersionCodec.readLong(stored, offset) > threshold) {
      offset = getLinkEnd(stored, offset);
    }
    return offset;
  }
}
