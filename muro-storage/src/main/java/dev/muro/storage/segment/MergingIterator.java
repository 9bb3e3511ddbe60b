package dev.muro.storage.segment;

import dev.muro.common.Bytes;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreIterator;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Merges RocksDB's entries into those of segments, and omits the keys that it marks as deleted. */
final class MergingIterator implements StoreIterator {
  /** One of the two inputs, which advances only when its next key is needed. */
  private static final class Input {
    final StoreIterator iterator;
    @Nullable Bytes key;
    boolean isConsumed = true;

    Input(StoreIterator iterator) {
      this.iterator = iterator;
    }

    @Nullable Bytes peekKey() {
      if (isConsumed) {
        key = iterator.next() ? iterator.getKey() : null;
        isConsumed = false;
      }
      return key;
    }
  }

  private final Input overlay;
  private final Input sealed;
  private final Comparator<Bytes> keyOrder;
  private @Nullable Bytes currentKey;

  /** Null if the current entry is a segment's. */
  private @Nullable Bytes overlayValue;

  private boolean isClosed;

  MergingIterator(StoreIterator overlay, StoreIterator sealed, Direction direction) {
    this.overlay = new Input(overlay);
    this.sealed = new Input(sealed);
    keyOrder =
        direction == Direction.FORWARD ? Comparator.naturalOrder() : Comparator.reverseOrder();
  }

  @Override
  public boolean next() {
    currentKey = null;
    while (!isClosed) {
      Bytes overlayKey = overlay.peekKey();
      Bytes sealedKey = sealed.peekKey();
      if (overlayKey == null
          || (sealedKey != null && keyOrder.compare(sealedKey, overlayKey) < 0)) {
        sealed.isConsumed = sealedKey != null;
        overlayValue = null;
        currentKey = sealedKey;
        return sealedKey != null;
      }
      overlayValue = overlay.iterator.getValue();
      overlay.isConsumed = true;
      sealed.isConsumed = overlayKey.equals(sealedKey);
      if (!overlayValue.equals(OverlayWriter.DELETION_MARKER)) {
        currentKey = overlayKey;
        return true;
      }
    }
    return false;
  }

  @Override
  public Bytes getKey() {
    if (currentKey == null) {
      throw new IllegalStateException("the iterator is not positioned on an entry");
    }
    return currentKey;
  }

  @Override
  public Bytes getValue() {
    var _ = getKey();
    return overlayValue == null ? sealed.iterator.getValue() : overlayValue;
  }

  @Override
  public void close() {
    isClosed = true;
    currentKey = null;
    overlay.iterator.close();
    sealed.iterator.close();
  }
}
