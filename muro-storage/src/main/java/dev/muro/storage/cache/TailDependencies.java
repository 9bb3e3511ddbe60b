package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import java.util.ArrayList;
import java.util.List;

/** Narrows the keys on which a full tail depends, since its parent can have any number of rows. */
public final class TailDependencies {
  private TailDependencies() {}

  /**
   * Returns the user keys that decide which rows the tail has. Those rows' own keys may be missing.
   *
   * @param prefix the user key of the parent, in any key space
   * @param lastKey with {@code lastValue}, the last of the tail's {@link TailShape#rowCount} rows
   */
  public static List<Span> listSpansUpTo(
      TailShape shape, Bytes prefix, Bytes lastKey, Bytes lastValue) {
    int lastKeySpaceId = new BytesReader(lastKey).readInt();
    List<Span> spans = new ArrayList<>();
    for (TailShape.Source source : shape.sources()) {
      boolean hasIndex = source.indexKeySpaceId() != TailShape.NO_INDEX;
      Bytes parent =
          new BytesWriter(prefix.length())
              .writeInt(hasIndex ? source.indexKeySpaceId() : source.keySpaceId())
              .writeRaw(prefix.slice(Integer.BYTES, prefix.length()))
              .toBytes();
      Span whole = Span.ofPrefix(parent);
      if (source.keySpaceId() != lastKeySpaceId) {
        spans.add(whole);
        continue;
      }
      Span last;
      if (hasIndex) {
        last = Span.ofPrefix(parent.concat(shape.encodeSortValues(lastValue).toBytes()));
      } else {
        last = shape.sortColumns().isEmpty() ? Span.ofKey(lastKey) : whole;
      }
      spans.add(
          shape.reverse() ? new Span(last.start(), whole.end()) : new Span(parent, last.end()));
      break;
    }
    return spans;
  }
}
