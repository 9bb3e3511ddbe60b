package dev.muro.txn.server.read;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.storage.cache.TailShape;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.ParentKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The key suffixes that a permit covers in {@code epoch}, in every key space of {@code sources}. It
 * spares the read of a tail one search of the group's spans per slice.
 */
record OwnedParents(long epoch, List<TailShape.Source> sources, Span suffixes) {
  /** No suffix starts with this byte. */
  private static final Bytes SUFFIX_END = Bytes.of(0xff);

  /** Returns the owned suffixes around {@code keys}, or null if the group lacks some of them. */
  static @Nullable OwnedParents find(DirectReadPermit.Terms terms, ParentKeys keys) {
    TailShape shape = keys.shape();
    Bytes start = Bytes.EMPTY;
    Bytes end = SUFFIX_END;
    for (Span parent : shape.listParentSpans(keys.prefix())) {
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

  /** Returns whether it covers all keys of {@code parent}. */
  boolean coversTail(DirectReadPermit.Terms terms, ParentKeys parent) {
    return epoch == terms.epoch()
        && sources.equals(parent.shape().sources())
        && suffixes.contains(Span.ofPrefix(getSuffix(parent.prefix())));
  }

  private static Bytes getSuffix(Bytes key) {
    return key.slice(Integer.BYTES, key.length());
  }
}
