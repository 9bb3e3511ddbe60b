package dev.muro.common;

import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds the codecs of {@link Codec#of} by reflection, once per class. */
final class DerivedCodecs {
  private static final ClassValue<Codec<Object>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<Object> computeValue(Class<?> type) {
          return type.isAnnotationPresent(CachedEncoding.class)
              ? new CachingCodec(deriveCodec(type))
              : deriveCodec(type);
        }
      };

  private static final Map<Class<?>, Codec<Object>> SCALARS =
      Map.of(
          Boolean.class, new BooleanCodec(),
          Byte.class,
              DerivedCodecs.<Byte>createCodec(BytesWriter::writeByte, BytesReader::readByte),
          Short.class,
              DerivedCodecs.<Short>createCodec(
                  BytesWriter::writeSignedVarLong, reader -> (short) reader.readSignedVarLong()),
          Integer.class,
              DerivedCodecs.<Integer>createCodec(
                  BytesWriter::writeSignedVarLong, reader -> (int) reader.readSignedVarLong()),
          Long.class, createCodec(BytesWriter::writeSignedVarLong, BytesReader::readSignedVarLong),
          Double.class, createCodec(BytesWriter::writeDouble, BytesReader::readDouble),
          String.class, createCodec(BytesWriter::writeString, BytesReader::readString),
          Bytes.class, new BytesCodec(),
          byte[].class,
              DerivedCodecs.<byte[]>createCodec(
                  (writer, array) -> writer.writeBytes(Bytes.wrap(array)),
                  reader -> reader.readBytes().unwrap()));

  private DerivedCodecs() {}

  static Codec<Object> getCodec(Class<?> type) {
    return CODECS.get(type);
  }

  private static Codec<Object> deriveCodec(Class<?> type) {
    Codec<Object> scalar = SCALARS.get(MethodType.methodType(type).wrap().returnType());
    EncodedWith custom = type.getAnnotation(EncodedWith.class);
    if (scalar != null) {
      return scalar;
    }
    if (custom != null) {
      return instantiateCodec(custom);
    }
    if (type.isEnum()) {
      return new EnumCodec(Objects.requireNonNull(type.getEnumConstants()));
    }
    if (type.isRecord()) {
      return Arrays.stream(type.getRecordComponents()).anyMatch(ExtendedRecordCodec::isAdded)
          ? new ExtendedRecordCodec(type, component -> Slot.of(component).toCodec())
          : RecordCodec.generate(type, DerivedCodecs::deriveComponentCodec);
    }
    if (type.isSealed()) {
      return new SealedCodec(Objects.requireNonNull(type.getPermittedSubclasses()));
    }
    throw new IllegalArgumentException("cannot derive a codec for " + type.getName());
  }

  private static Codec<Object> deriveComponentCodec(RecordComponent component) {
    Slot slot = Slot.of(component);
    return slot.nullable() ? new NullableCodec(slot.codec()) : slot.codec();
  }

  private static Codec<Object> deriveNonNullCodec(AnnotatedType type) {
    if (type instanceof AnnotatedArrayType array
        && type.getType() instanceof Class<?> arrayClass
        && arrayClass != byte[].class) {
      return deriveArrayCodec(
          arrayClass.getComponentType(), Slot.of(array.getAnnotatedGenericComponentType()));
    }
    if (type.getType() instanceof Class<?> plainClass) {
      return getCodec(plainClass);
    }
    if (type instanceof AnnotatedParameterizedType generic
        && type.getType() instanceof ParameterizedType parameterized) {
      AnnotatedType[] arguments = generic.getAnnotatedActualTypeArguments();
      if (parameterized.getRawType() == List.class) {
        return new ListCodec(Slot.of(arguments[0]));
      }
      if (parameterized.getRawType() == Set.class) {
        Slot element = Slot.of(arguments[0]);
        return createCodec(
            element::writeAll,
            reader -> Collections.unmodifiableSet(new LinkedHashSet<>(element.readAll(reader))));
      }
      if (parameterized.getRawType() == Map.class) {
        return deriveMapCodec(Slot.of(arguments[0]), Slot.of(arguments[1]));
      }
    }
    throw new IllegalArgumentException("cannot derive a codec for " + type);
  }

  private static Codec<Object> deriveArrayCodec(Class<?> elementClass, Slot element) {
    return createCodec(
        (writer, array) -> {
          writer.writeVarInt(Array.getLength(array));
          for (int index = 0; index < Array.getLength(array); index++) {
            element.write(writer, Array.get(array, index));
          }
        },
        reader -> {
          List<@Nullable Object> values = element.readAll(reader);
          Object array = Array.newInstance(elementClass, values.size());
          for (int index = 0; index < values.size(); index++) {
            Array.set(array, index, values.get(index));
          }
          return array;
        });
  }

  private static Codec<Object> deriveMapCodec(Slot keySlot, Slot valueSlot) {
    return DerivedCodecs.<Map<?, ?>>createCodec(
        (writer, map) -> {
          writer.writeVarInt(map.size());
          map.forEach(
              (key, value) -> {
                keySlot.write(writer, key);
                valueSlot.write(writer, value);
              });
        },
        reader -> {
          Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
          for (int count = reader.readVarInt(); count > 0; count--) {
            map.put(keySlot.read(reader), valueSlot.read(reader));
          }
          return Collections.unmodifiableMap(map);
        });
  }

  @SuppressWarnings("unchecked") // The declared type of the component guarantees T.
  private static <T> Codec<Object> createCodec(
      BiConsumer<BytesWriter, T> encoder, Function<BytesReader, T> decoder) {
    return new Codec<>() {
      @Override
      public void write(BytesWriter writer, Object value) {
        encoder.accept(writer, (T) value);
      }

      @Override
      public Object read(BytesReader reader) {
        return decoder.apply(reader);
      }
    };
  }

  @SuppressWarnings("unchecked") // The annotation's author guarantees the type.
  private static Codec<Object> instantiateCodec(EncodedWith annotation) {
    try {
      Constructor<?> constructor = annotation.value().getDeclaredConstructor();
      constructor.setAccessible(true);
      return (Codec<Object>) constructor.newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot instantiate " + annotation.value(), e);
    }
  }

  /** A component or element. If nullable, a presence byte precedes the value. */
  private record Slot(Codec<Object> codec, boolean nullable, String description) {
    static Slot of(AnnotatedType type) {
      return new Slot(
          deriveNonNullCodec(type), type.isAnnotationPresent(Nullable.class), type.toString());
    }

    static Slot of(RecordComponent component) {
      EncodedWith custom = component.getAnnotation(EncodedWith.class);
      AnnotatedType type = component.getAnnotatedType();
      return new Slot(
          custom == null ? deriveNonNullCodec(type) : instantiateCodec(custom),
          type.isAnnotationPresent(Nullable.class),
          component.getDeclaringRecord().getName() + "." + component.getName());
    }

    void write(BytesWriter writer, @Nullable Object value) {
      if (nullable) {
        writer.writeBoolean(value != null);
      }
      if (value != null) {
        codec.write(writer, value);
      } else if (!nullable) {
        throw new IllegalArgumentException(description + " is null but not @Nullable");
      }
    }

    @Nullable Object read(BytesReader reader) {
      return nullable && !reader.readBoolean() ? null : codec.read(reader);
    }

    @SuppressWarnings("NullAway") // Only the codecs of records use it, and they expect null.
    Codec<Object> toCodec() {
      return createCodec(this::write, this::read);
    }

    void writeAll(BytesWriter writer, Collection<? extends @Nullable Object> values) {
      int count = values.size();
      writer.writeVarInt(count);
      if (count > 0) {
        values.forEach(value -> write(writer, value));
      }
    }

    List<@Nullable Object> readAll(BytesReader reader) {
      int count = reader.readVarInt();
      List<@Nullable Object> values = new ArrayList<>(Math.min(count, reader.remaining()));
      for (int index = 0; index < count; index++) {
        values.add(read(reader));
      }
      return values;
    }
  }

  /**
   * A tag and the value. The subtypes' codecs are resolved on use, since they may contain this
   * type.
   */
  private static final class SealedCodec implements Codec<Object> {
    private final Class<?>[] subtypes;

    /** A race only resolves a codec twice. */
    private final AtomicReferenceArray<@Nullable Codec<Object>> codecs;

    SealedCodec(Class<?>[] subtypes) {
      this.subtypes = subtypes;
      this.codecs = new AtomicReferenceArray<>(subtypes.length);
    }

    @Override
    public void write(BytesWriter writer, Object value) {
      int tag = findTag(value);
      getSubtypeCodec(tag).write(writer.writeVarInt(tag), value);
    }

    /** Comparing the classes first reads one array, instead of the metadata of each subtype. */
    private int findTag(Object value) {
      for (int tag = 0; tag < subtypes.length; tag++) {
        if (subtypes[tag] == value.getClass()) {
          return tag;
        }
      }
      int tag = 0;
      while (!subtypes[tag].isInstance(value)) {
        tag++;
      }
      return tag;
    }

    @Override
    public Object read(BytesReader reader) {
      return getSubtypeCodec(reader.readVarInt()).read(reader);
    }

    private Codec<Object> getSubtypeCodec(int tag) {
      Codec<Object> codec = codecs.get(tag);
      if (codec == null) {
        codec = getCodec(subtypes[tag]);
        codecs.set(tag, codec);
      }
      return codec;
    }
  }

  // Frequent components have classes of their own, which avoid the shared call sites of
  // createCodec.

  private record ListCodec(Slot element) implements Codec<Object> {
    @Override
    public void write(BytesWriter writer, Object value) {
      element.writeAll(writer, (List<?>) value);
    }

    @Override
    public Object read(BytesReader reader) {
      return Collections.unmodifiableList(element.readAll(reader));
    }
  }

  @SuppressWarnings("NullAway") // Only the codecs of records use it, and they expect null.
  private record NullableCodec(Codec<Object> codec) implements Codec<Object> {
    @Override
    public void write(BytesWriter writer, @Nullable Object value) {
      writer.writeBoolean(value != null);
      if (value != null) {
        codec.write(writer, value);
      }
    }

    @Override
    public Object read(BytesReader reader) {
      return reader.readBoolean() ? codec.read(reader) : null;
    }
  }

  private static final class EnumCodec implements Codec<Object> {
    private final Object[] constants;

    EnumCodec(Object[] constants) {
      this.constants = constants;
    }

    @Override
    public void write(BytesWriter writer, Object value) {
      writer.writeVarInt(((Enum<?>) value).ordinal());
    }

    @Override
    public Object read(BytesReader reader) {
      return constants[reader.readVarInt()];
    }
  }

  private static final class BooleanCodec implements Codec<Object> {
    @Override
    public void write(BytesWriter writer, Object value) {
      writer.writeBoolean((Boolean) value);
    }

    @Override
    public Object read(BytesReader reader) {
      return reader.readBoolean();
    }
  }

  private static final class BytesCodec implements Codec<Object> {
    @Override
    public void write(BytesWriter writer, Object value) {
      writer.writeBytes((Bytes) value);
    }

    @Override
    public Object read(BytesReader reader) {
      return reader.readBytes();
    }
  }
}
