package dev.muro.txn.protocol;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.storage.cache.TailShape;
import java.util.Arrays;
import java.util.List;

/**
 * The keys on which one tail depends: those of one parent, in every key space of {@code shape}. A
 * sliced table has dozens of such ranges, which most checks need not list.
 *
 * @param prefix the parent's user key in any key space
 */
public record ParentKeys(TailShape shape, Bytes prefix) {
  public boolean containsKey(Bytes key) {
    int length = prefix.length();
    return key.length() >= length
        && Arrays.equals(
            key.unwrap(), Integer.BYTES, length, prefix.unwrap(), Integer.BYTES, length)
        && shape.usesKeySpace(new BytesReader(key).readInt());
  }

  public List<KeyRange> listRanges() {
    return KeyRange.ofSpans(shape.listParentSpans(prefix));
  }

  /** As {@link KeyRange#computePrefixLength}, for each of the ranges. */
  public int computePrefixLength() {
    return Math.min(prefix.length(), Long.SIZE - 1);
  }
}
