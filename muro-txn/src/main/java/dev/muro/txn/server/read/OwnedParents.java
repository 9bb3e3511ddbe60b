package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.protocol.PackedWrites;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key suffixes that a permit covers in {@code epoch}, in every key space of {@code sources}. It
 * spares the read of a tail one search of the group's spans per slice.
 */
record OwnedParents(long epoch, List<TailShape.Source> sources, Span suffixes) {
  /** No suffix starts with this byte. */
  private static final Bytes SUFFIX_END = Bytes.of(0xff);

  /**
   * Returns the owned suffixes around one parent, or null if the group lacks some of its keys.
   *
   * @param parentSpans that parent's keys in each key space of {@code shape}
   */
  static @Nullable OwnedParents find(
      DirectReadPermit.Terms terms, TailShape shape, List<Span> parentSpans) {
    Bytes start = Bytes.EMPTY;
    Bytes end = SUFFIX_END;
    for (Span parent : parentSpans) {
      Span owned = SpanSets.findContaining(terms.descriptor().spans(), parent.start());
      if (owned == null || !owned.contains(parent)) {
        return null;
      }
      Span keySpace = PackedWrites.getKeySpace(parent.start());
      start = keySpace.contains(owned.start()) ? Bytes.max(start, getSuffix(owned.start())) : start;
      end = keySpace.contains(owned.end()) ? Bytes.min(end, getSuffix(owned.end())) : end;
    }
    return new OwnedParents(terms.epoch(), shape.sources(), new Span(start, end));
  }

  /**
   * Returns whether it covers the tail {@code shape} of the parent with the keys {@code parent}.
   */
  boolean coversTail(DirectReadPermit.Terms terms, TailShape shape, Span parent) {
    return epoch == terms.epoch()
        && sources.equals(shape.sources())
        && suffixes.contains(Span.ofPrefix(getSuffix(parent.start())));
  }

  private static Bytes getSuffix(Bytes key) {
    return key.slice(Integer.BYTES, key.length());
  }
}
