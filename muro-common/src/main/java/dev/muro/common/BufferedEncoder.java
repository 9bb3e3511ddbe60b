package dev.muro.common;

/** Encodes values in a reused buffer, so that it allocates only the results. Not thread-safe. */
public final class BufferedEncoder<T> {
  private static final int MAX_RETAINED_BYTES = 32 << 10;

  private final Codec<T> codec;
  private BytesWriter writer = new BytesWriter();

  public BufferedEncoder(Codec<T> codec) {
    this.codec = codec;
  }

  public Bytes encode(T value) {
    writer.clear();
    codec.write(writer, value);
    Bytes encoded = writer.toBytes();
    if (encoded.length() > MAX_RETAINED_BYTES) {
      writer = new BytesWriter();
    }
    return encoded;
  }
}
