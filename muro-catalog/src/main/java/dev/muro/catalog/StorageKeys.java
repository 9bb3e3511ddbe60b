package dev.muro.catalog;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import java.nio.ByteBuffer;

/** A storage key is a four-byte key space identifier followed by a suffix of encoded values. */
public final class StorageKeys {
  public static final int KEY_SPACE_BYTES = 4;

  /** All suffixes. No encoded value starts with 0xff. */
  public static final Span ALL_SUFFIXES = new Span(Bytes.EMPTY, Bytes.of(0xff));

  private StorageKeys() {}

  /** Returns the key of {@code suffix} in the key space {@code keySpaceId}. */
  public static Bytes createKey(int keySpaceId, Bytes suffix) {
    byte[] key = new byte[KEY_SPACE_BYTES + suffix.length()];
    ByteBuffer.wrap(key).putInt(keySpaceId);
    System.arraycopy(suffix.unwrap(), 0, key, KEY_SPACE_BYTES, suffix.length());
    return Bytes.wrap(key);
  }

  /** Returns the key space of {@code key}. */
  public static int getKeySpaceId(Bytes key) {
    return new BytesReader(key).readInt();
  }

  /** Returns {@code key} without its key space. */
  public static Bytes getSuffix(Bytes key) {
    return key.slice(KEY_SPACE_BYTES, key.length());
  }

  /** Returns all keys of the key space {@code keySpaceId}. */
  public static Span createSpan(int keySpaceId) {
    return new Span(createKey(keySpaceId, Bytes.EMPTY), createKey(keySpaceId + 1, Bytes.EMPTY));
  }

  /** Returns the keys of {@code suffixes} in the key space {@code keySpaceId}. */
  public static Span createSpan(int keySpaceId, Span suffixes) {
    return new Span(createKey(keySpaceId, suffixes.start()), createKey(keySpaceId, suffixes.end()));
  }

  /**
   * Returns the keys with the suffixes of {@code keys} in the key space {@code keySpaceId}, to its
   * end if they reach the end of theirs.
   */
  public static Span translateSpan(Span keys, int keySpaceId) {
    int endKeySpaceId = keySpaceId + getKeySpaceId(keys.end()) - getKeySpaceId(keys.start());
    return new Span(
        createKey(keySpaceId, getSuffix(keys.start())),
        createKey(endKeySpaceId, getSuffix(keys.end())));
  }

  /** Returns the suffixes of {@code keys}, which lie in one key space and may end with it. */
  public static Span getSuffixes(Span keys) {
    boolean endsInside = keys.end().startsWith(keys.start().slice(0, KEY_SPACE_BYTES));
    Bytes end = endsInside ? getSuffix(keys.end()) : ALL_SUFFIXES.end();
    return new Span(Bytes.min(getSuffix(keys.start()), end), end);
  }

  /** Returns the first {@code depth} values of {@code suffix}, or all of a shorter one. */
  public static Bytes truncateSuffix(Bytes suffix, int depth) {
    int offset = 0;
    for (int count = 0; count < depth && offset >= 0; count++) {
      offset = KeyCodec.skipValue(suffix, offset);
    }
    return offset < 0 ? suffix : suffix.slice(0, offset);
  }
}
