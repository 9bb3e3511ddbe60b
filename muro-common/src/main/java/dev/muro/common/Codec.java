package dev.muro.common;

/** A binary encoding of a type. Thread-safe. */
public interface Codec<T> {
  void write(BytesWriter writer, T value);

  T read(BytesReader reader);

  default Bytes encode(T value) {
    BytesWriter writer = new BytesWriter();
    write(writer, value);
    return writer.toBytes();
  }

  default T decode(Bytes bytes) {
    BytesReader reader = new BytesReader(bytes);
    T value = read(reader);
    if (reader.hasRemaining()) {
      throw new IllegalArgumentException(reader.remaining() + " bytes follow the encoded value");
    }
    return value;
  }

  /**
   * Derives the codec of a record, sealed interface or enum. Components can also be primitives and
   * their boxes, String, Bytes, arrays, List, Set and Map, or have {@link EncodedWith}; only those
   * marked {@code @Nullable} can be null. Decoded collections keep their order.
   *
   * <p>Components, enum constants and permitted subtypes are identified by position.
   */
  @SuppressWarnings("unchecked") // The codec was derived from this class.
  static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) DerivedCodecs.getCodec(type);
  }

  /**
   * Like {@link #of}, for a type that outlasts a restart. It and the types in it can only gain enum
   * constants, subtypes and {@link AddedField} components, all at the end. {@code FormatTest} finds
   * the calls of this method and checks that.
   */
  static <T> Codec<T> ofStored(Class<T> type) {
    return of(type);
  }
}
