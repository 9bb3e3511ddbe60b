package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over a range of a {@link ResidentSpan}. It seeks again after a write to its page, and
 * continues in {@code source} if the rest is no longer resident.
 */
final class ResidentIterator implements StoreIterator {
  private final ResidentSpan span;
  private final Span range;
  private final boolean forward;
  private final StoreReader source;

  /** Null if the next step must seek. */
  private @Nullable Page page;

  private int version;
  private int nextIndex;

  /** The last key that was returned, unless a later {@link #bound} replaces it. */
  private @Nullable Bytes key;

  private @Nullable Bytes value;

  /** The inclusive start of the unread keys, or in reverse their exclusive end. */
  private Bytes bound;

  private @Nullable StoreIterator continuation;
  private boolean exhausted;

  ResidentIterator(ResidentSpan span, Span range, Direction direction, StoreReader source) {
    this.span = span;
    this.range = range;
    this.source = source;
    forward = direction == Direction.FORWARD;
    bound = forward ? range.start() : range.end();
    exhausted = range.isEmpty();
  }

  @Override
  public boolean next() {
    value = null;
    for (int conflictCount = 0; !exhausted && value == null; ) {
      if (continuation != null) {
        exhausted = !continuation.next();
        key = exhausted ? null : continuation.getKey();
        value = exhausted ? null : continuation.getValue();
      } else if (!tryAdvance()) {
        page = null;
        Thread.onSpinWait();
        if (++conflictCount >= RowCache.MAX_READ_ATTEMPTS) {
          continuation =
              forward
                  ? source.openIterator(new Span(bound, range.end()), Direction.FORWARD)
                  : source.openIterator(new Span(range.start(), bound), Direction.REVERSE);
        }
      } else if (value != null && value.isEmpty()) {
        value = source.get(getKey());
      }
    }
    return !exhausted;
  }

  /** Reads an entry or leaves a page. Returns false if the page has changed or is not resident. */
  private boolean tryAdvance() {
    Page current = page;
    Bytes nextKey = null;
    Bytes nextValue = null;
    try {
      current = current == null ? seekPage() : current;
      if (current == null) {
        return exhausted;
      }
      if (nextIndex >= 0 && nextIndex < current.getEntryCount()) {
        nextKey = current.copyKey(nextIndex);
        boolean isInRange =
            forward ? nextKey.compareTo(range.end()) < 0 : nextKey.compareTo(range.start()) >= 0;
        nextValue = isInRange ? current.copyValue(nextIndex) : null;
      }
    } catch (IndexOutOfBoundsException _) {
      return false;
    }
    if (!current.isUnchanged(version)) {
      return false;
    }
    key = nextKey;
    value = nextValue;
    nextIndex += forward ? 1 : -1;
    exhausted = nextKey != null && nextValue == null;
    page = nextKey == null ? null : current;
    if (nextKey == null) {
      bound = forward ? current.end : current.start;
    }
    return true;
  }

  private @Nullable Page seekPage() {
    if (key != null) {
      bound = forward ? key.successor() : key;
    }
    exhausted = forward ? bound.compareTo(range.end()) >= 0 : bound.compareTo(range.start()) <= 0;
    Page found = exhausted ? null : span.findPage(bound, !forward);
    if (found != null) {
      version = found.getVersion();
      int index = found.findIndex(bound);
      nextIndex = (index < 0 ? ~index : index) - (forward ? 0 : 1);
    }
    return found;
  }

  @Override
  public Bytes getKey() {
    return requireEntry(key);
  }

  @Override
  public Bytes getValue() {
    return requireEntry(value);
  }

  private Bytes requireEntry(@Nullable Bytes part) {
    if (part == null || value == null) {
      throw new IllegalStateException("the iterator is not positioned on an entry");
    }
    return part;
  }

  @Override
  public void close() {
    exhausted = true;
    value = null;
    if (continuation != null) {
      continuation.close();
    }
  }
}
