package dev.muro.common;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a record with {@link AddedField} components. While they all have their defaults, the
 * encoding is that of the original record. Otherwise a header precedes it:
 *
 * <pre>
 * FF FF 00, nesting height (1), count of the added components that follow the original ones (varint)
 * </pre>
 *
 * <p>No original encoding starts with these three bytes: they are an overlong varint, an invalid
 * boolean, and a NaN that no arithmetic produces. The height tells this record's header from that
 * of its first component, which would be at the same offset.
 */
final class ExtendedRecordCodec implements Codec<Object> {
  private static final Map<Class<?>, Object> EMPTY_VALUES =
      Map.of(
          String.class,
          "",
          Bytes.class,
          Bytes.EMPTY,
          List.class,
          List.of(),
          Set.class,
          Set.of(),
          Map.class,
          Map.of());

  private final RecordComponent[] components;
  private final Function<RecordComponent, Codec<Object>> codecFactory;
  private final int originalCount;
  private final byte[] marker;
  private final @Nullable Object[] defaults;
  private final MethodHandle[] accessors;
  private final MethodHandle constructor;

  /** Resolved on first use, since a record can contain its own type. */
  private volatile @Nullable List<Codec<Object>> codecs;

  /** The codecs of {@code codecFactory} must handle null, by encoding or rejecting it. */
  ExtendedRecordCodec(Class<?> type, Function<RecordComponent, Codec<Object>> codecFactory) {
    this.codecFactory = codecFactory;
    components = Objects.requireNonNull(type.getRecordComponents());
    originalCount = (int) Arrays.stream(components).takeWhile(each -> !isAdded(each)).count();
    marker = new byte[] {(byte) 0xFF, (byte) 0xFF, 0, (byte) computeHeight(type)};
    defaults = new Object[components.length];
    for (int index = originalCount; index < components.length; index++) {
      defaults[index] = getDefault(components[index]);
    }
    accessors = new MethodHandle[components.length];
    try {
      MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      Class<?>[] types = new Class<?>[components.length];
      for (int index = 0; index < components.length; index++) {
        types[index] = components[index].getType();
        accessors[index] =
            lookup
                .unreflect(components[index].getAccessor())
                .asType(MethodType.genericMethodType(1));
      }
      constructor =
          lookup
              .findConstructor(type, MethodType.methodType(void.class, types))
              .asType(MethodType.genericMethodType(types.length))
              .asSpreader(Object[].class, types.length)
              .asType(MethodType.genericMethodType(1));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access " + type.getName(), e);
    }
  }

  static boolean isAdded(RecordComponent component) {
    return component.isAnnotationPresent(AddedField.class);
  }

  /** Returns the number of nested records that start at the first byte of {@code type}. */
  private static int computeHeight(Class<?> type) {
    if (!type.isRecord()) {
      return 0;
    }
    RecordComponent[] all = Objects.requireNonNull(type.getRecordComponents());
    if (all.length == 0
        || isAdded(all[0])
        || all[0].getType() == byte.class
        || all[0].getType() == Byte.class
        || all[0].isAnnotationPresent(EncodedWith.class)
        || all[0].getType().isAnnotationPresent(EncodedWith.class)) {
      throw new IllegalArgumentException(
          type.getName() + " can start with any bytes, so @AddedField is ambiguous; add a subtype");
    }
    return 1 + computeHeight(all[0].getType());
  }

  private static @Nullable Object getDefault(RecordComponent component) {
    Class<?> type = component.getType();
    String name = component.getDeclaringRecord().getName() + "." + component.getName();
    if (!isAdded(component)) {
      throw new IllegalArgumentException(name + " follows an @AddedField but is not one");
    }
    if (component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      return null;
    }
    if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    }
    if (type.isEnum()) {
      return Objects.requireNonNull(type.getEnumConstants())[0];
    }
    if (!EMPTY_VALUES.containsKey(type)) {
      throw new IllegalArgumentException(name + " has no default value, so it must be @Nullable");
    }
    return EMPTY_VALUES.get(type);
  }

  @Override
  @SuppressWarnings("NullAway") // The component codecs handle null.
  public void write(BytesWriter writer, Object value) {
    int count = components.length;
    while (count > originalCount
        && Objects.equals(defaults[count - 1], invokeHandle(accessors[count - 1], value))) {
      count--;
    }
    if (count > originalCount) {
      writer.writeRaw(marker, 0, marker.length).writeVarInt(count - originalCount);
    }
    for (int index = 0; index < count; index++) {
      getCodec(index).write(writer, invokeHandle(accessors[index], value));
    }
  }

  @Override
  public Object read(BytesReader reader) {
    int count = originalCount;
    int offset = reader.position();
    if (reader.remaining() > marker.length
        && Arrays.equals(
            marker, 0, marker.length, reader.unwrap(), offset, offset + marker.length)) {
      reader.skip(marker.length);
      count += reader.readVarInt();
    }
    if (count > components.length) {
      throw new IllegalArgumentException(
          "%s has %s components, but a newer format encoded %s"
              .formatted(components[0].getDeclaringRecord().getName(), components.length, count));
    }
    @Nullable Object[] values = defaults.clone();
    for (int index = 0; index < count; index++) {
      values[index] = getCodec(index).read(reader);
    }
    return Objects.requireNonNull(invokeHandle(constructor, values));
  }

  private Codec<Object> getCodec(int index) {
    List<Codec<Object>> resolved = codecs;
    if (resolved == null) {
      resolved = Arrays.stream(components).map(codecFactory).toList();
      codecs = resolved;
    }
    return resolved.get(index);
  }

  private static @Nullable Object invokeHandle(MethodHandle handle, Object argument) {
    try {
      return (Object) handle.invokeExact(argument);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("a record's method threw a checked exception", e);
    }
  }
}
