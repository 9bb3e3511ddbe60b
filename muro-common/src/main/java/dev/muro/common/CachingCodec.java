package dev.muro.common;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The codec of a record with {@link CachedEncoding}: a direct-mapped cache by identity. */
final class CachingCodec implements Codec<Object> {
  private static final int SLOT_COUNT = 4096;

  /** Bounds the cache at 16 MiB. */
  private static final int MAX_ENTRY_BYTES = 4096;

  private record Entry(WeakReference<Object> value, Bytes encoded) {}

  private final Codec<Object> codec;
  private final AtomicReferenceArray<@Nullable Entry> entries =
      new AtomicReferenceArray<>(SLOT_COUNT);

  CachingCodec(Codec<Object> codec) {
    this.codec = codec;
  }

  @Override
  public void write(BytesWriter writer, Object value) {
    int slot = System.identityHashCode(value) % SLOT_COUNT;
    Entry entry = entries.get(slot);
    Bytes encoded;
    if (entry != null && entry.value().refersTo(value)) {
      encoded = entry.encoded();
    } else {
      encoded = codec.encode(value);
      if (encoded.length() <= MAX_ENTRY_BYTES) {
        entries.set(slot, new Entry(new WeakReference<>(value), encoded));
      }
    }
    writer.writeRaw(encoded.unwrap(), 0, encoded.length());
  }

  @Override
  public Object read(BytesReader reader) {
    return codec.read(reader);
  }
}
