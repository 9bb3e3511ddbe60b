package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two values, as a sequence of hunks. A hunk is the number of source bytes
 * to copy, the number to skip, and the bytes to insert. The rest of the source is copied.
 */
final class ValuePatch {
  /** A shorter run of equal bytes takes no more space inside a hunk than a new hunk does. */
  private static final int MIN_GAP_LENGTH = 4;

  private ValuePatch() {}

  /**
   * Returns the patch from {@code source} to the bytes of {@code target} that start at {@code
   * targetOffset}, or null if it would exceed {@code maxBytes}.
   */
  static @Nullable Bytes tryCompute(Bytes source, Bytes target, int targetOffset, int maxBytes) {
    byte[] from = source.unwrap();
    byte[] to = target.unwrap();
    int targetLength = to.length - targetOffset;
    BytesWriter patch = new BytesWriter();
    for (int position = 0; ; ) {
      int copyLength =
          Arrays.mismatch(from, position, from.length, to, targetOffset + position, to.length);
      if (copyLength < 0) {
        return patch.toBytes();
      }
      int start = position + copyLength;
      position =
          from.length == targetLength
              ? findHunkEnd(from, to, targetOffset, start, maxBytes)
              : findCommonSuffixStart(from, to, Math.min(from.length, targetLength) - start);
      int insertLength = position - start + targetLength - from.length;
      patch.writeVarInt(copyLength).writeVarInt(position - start).writeVarInt(insertLength);
      if (patch.size() + insertLength > maxBytes) {
        return null;
      }
      patch.writeRaw(to, targetOffset + start, insertLength);
      if (from.length != targetLength) {
        return patch.toBytes();
      }
    }
  }

  static Bytes applyPatch(Bytes source, Bytes patch) {
    BytesWriter target = new BytesWriter(source.length() + patch.length());
    BytesReader hunks = new BytesReader(patch);
    int position = 0;
    while (hunks.hasRemaining()) {
      int copyLength = hunks.readVarInt();
      target.writeRaw(source.unwrap(), position, copyLength);
      position += copyLength + hunks.readVarInt();
      target.writeRaw(hunks.readBytes());
    }
    return target.writeRaw(source.unwrap(), position, source.length() - position).toBytes();
  }

  /** Returns the end of the difference at {@code start}, or of its first {@code maxBytes}. */
  private static int findHunkEnd(byte[] from, byte[] to, int toOffset, int start, int maxBytes) {
    int end = start + 1;
    int limit = Math.min(from.length, start + maxBytes);
    for (int index = end; index < limit && index - end < MIN_GAP_LENGTH; index++) {
      if (from[index] != to[toOffset + index]) {
        end = index + 1;
      }
    }
    return end;
  }

  /** Returns the offset in {@code from} of the common suffix, of at most {@code maxLength}. */
  private static int findCommonSuffixStart(byte[] from, byte[] to, int maxLength) {
    int length = 0;
    while (length < maxLength && from[from.length - 1 - length] == to[to.length - 1 - length]) {
      length++;
    }
    return from.length - length;
  }
}
