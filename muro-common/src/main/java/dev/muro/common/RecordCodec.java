package dev.muro.common;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The codec of a record: its components in order. Each record gets a generated subclass, whose call
 * sites see one codec each and can be inlined. It is public only for these subclasses.
 */
public abstract class RecordCodec implements Codec<Object> {
  private static final ClassDesc SELF = describe(RecordCodec.class);
  private static final ClassDesc CODEC = describe(Codec.class);
  private static final ClassDesc WRITER = describe(BytesWriter.class);
  private static final ClassDesc READER = describe(BytesReader.class);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, WRITER, CD_Object);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, READER);

  // The local variables of the generated methods.
  private static final int THIS_SLOT = 0;
  private static final int STREAM_SLOT = 1;
  private static final int RECORD_SLOT = 2;

  private List<RecordComponent> components = List.of();
  private Function<RecordComponent, Codec<Object>> codecFactory = _ -> this;

  /** Resolved on first use, since a record can contain its own type. */
  private volatile Codec<?> @Nullable [] codecs;

  protected RecordCodec() {}

  static Codec<Object> generate(
      Class<?> type, Function<RecordComponent, Codec<Object>> codecFactory) {
    List<RecordComponent> components = List.of(Objects.requireNonNull(type.getRecordComponents()));
    try {
      Class<?> generated =
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(
                  buildClass(type, components), true, MethodHandles.Lookup.ClassOption.NESTMATE)
              .lookupClass();
      RecordCodec codec = (RecordCodec) generated.getConstructor().newInstance();
      codec.components = components;
      codec.codecFactory = codecFactory;
      return codec;
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access " + type.getName(), e);
    }
  }

  /** Returns the codec of the component at {@code index}. */
  protected final Codec<?> getCodec(int index) {
    Codec<?>[] resolved = codecs;
    if (resolved == null) {
      resolved = components.stream().map(codecFactory).toArray(Codec<?>[]::new);
      codecs = resolved;
    }
    return resolved[index];
  }

  /** Returns {@code value}, which the component at {@code index} does not allow to be null. */
  protected final Object checkNotNull(@Nullable Object value, int index) {
    if (value == null) {
      RecordComponent component = components.get(index);
      throw new IllegalArgumentException(
          "%s.%s is null but not @Nullable"
              .formatted(component.getDeclaringRecord().getName(), component.getName()));
    }
    return value;
  }

  private static byte[] buildClass(Class<?> type, List<RecordComponent> components) {
    int flags = ClassFile.ACC_PUBLIC;
    return ClassFile.of()
        .build(
            ClassDesc.of(type.getName() + "$Codec"),
            builder ->
                builder
                    .withSuperclass(SELF)
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        flags,
                        code ->
                            code.aload(THIS_SLOT)
                                .invokespecial(SELF, INIT_NAME, MTD_void)
                                .return_())
                    .withMethodBody(
                        "write", WRITE, flags, code -> emitWrite(code, describe(type), components))
                    .withMethodBody(
                        "read", READ, flags, code -> emitRead(code, describe(type), components)));
  }

  private static void emitWrite(
      CodeBuilder code, ClassDesc record, List<RecordComponent> components) {
    code.aload(RECORD_SLOT).checkcast(record).astore(RECORD_SLOT);
    for (int index = 0; index < components.size(); index++) {
      RecordComponent component = components.get(index);
      ClassDesc type = describe(component.getType());
      boolean isChecked =
          !type.isPrimitive() && !component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      if (!isInteger(component)) {
        emitGetCodec(code, index);
      }
      code.aload(STREAM_SLOT);
      if (isChecked) {
        code.aload(THIS_SLOT);
      }
      code.aload(RECORD_SLOT).invokevirtual(record, component.getName(), MethodTypeDesc.of(type));
      if (isInteger(component)) {
        code.conversion(TypeKind.from(type), TypeKind.LONG)
            .invokevirtual(WRITER, "writeSignedVarLong", MethodTypeDesc.of(WRITER, CD_long))
            .pop();
        continue;
      }
      if (isChecked) {
        code.loadConstant(index)
            .invokevirtual(SELF, "checkNotNull", MethodTypeDesc.of(CD_Object, CD_Object, CD_int));
      } else if (type.isPrimitive()) {
        ClassDesc boxed = describeBoxed(component);
        code.invokestatic(boxed, "valueOf", MethodTypeDesc.of(boxed, type));
      }
      code.invokeinterface(CODEC, "write", WRITE);
    }
    code.return_();
  }

  private static void emitRead(
      CodeBuilder code, ClassDesc record, List<RecordComponent> components) {
    code.new_(record).dup();
    ClassDesc[] types = new ClassDesc[components.size()];
    for (int index = 0; index < types.length; index++) {
      RecordComponent component = components.get(index);
      types[index] = describe(component.getType());
      if (isInteger(component)) {
        code.aload(STREAM_SLOT)
            .invokevirtual(READER, "readSignedVarLong", MethodTypeDesc.of(CD_long))
            .conversion(TypeKind.LONG, TypeKind.from(types[index]));
        continue;
      }
      emitGetCodec(code, index);
      ClassDesc boxed = describeBoxed(component);
      code.aload(STREAM_SLOT).invokeinterface(CODEC, "read", READ).checkcast(boxed);
      if (types[index].isPrimitive()) {
        code.invokevirtual(
            boxed, types[index].displayName() + "Value", MethodTypeDesc.of(types[index]));
      }
    }
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
  }

  private static void emitGetCodec(CodeBuilder code, int index) {
    code.aload(THIS_SLOT)
        .loadConstant(index)
        .invokevirtual(SELF, "getCodec", MethodTypeDesc.of(CODEC, CD_int));
  }

  /** Returns whether the generated code encodes {@code component} itself, to avoid boxing. */
  private static boolean isInteger(RecordComponent component) {
    return (component.getType() == long.class || component.getType() == int.class)
        && !component.isAnnotationPresent(EncodedWith.class);
  }

  private static ClassDesc describeBoxed(RecordComponent component) {
    return describe(MethodType.methodType(component.getType()).wrap().returnType());
  }

  private static ClassDesc describe(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
