package dev.muro.cli;

import static java.util.stream.Collectors.joining;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import dev.muro.common.AddedField;
import dev.muro.common.Codec;
import dev.muro.common.EncodedWith;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction.LoadConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** All that determines the bytes of derived codecs: each type's kind and its members in order. */
final class CodecSchema {
  private static final String ADDED_PREFIX = "+";
  private static final String RECORD = "record";

  /** By type name: the kind, then the components, or the tagged subtypes or constants. */
  private final Map<String, List<String>> types = new TreeMap<>();

  /** Returns the schema of the types that production code passes to {@code Codec.factoryName}. */
  static CodecSchema collectCallers(String factoryName) throws IOException, ClassNotFoundException {
    CodecSchema schema = new CodecSchema();
    JavaClass codec = ArchitectureTest.CLASSES.get(Codec.class);
    for (JavaMethodCall call : codec.getMethod(factoryName, Class.class).getCallsOfSelf()) {
      if (!call.getOriginOwner().equals(codec)) {
        try (InputStream input =
            call.getOriginOwner().getSource().orElseThrow().getUri().toURL().openStream()) {
          for (MethodModel method : ClassFile.of().parse(input.readAllBytes()).methods()) {
            schema.addArguments(
                method.code().map(CodeModel::elementList).orElse(List.of()), factoryName);
          }
        }
      }
    }
    return schema;
  }

  private void addArguments(List<CodeElement> code, String factoryName)
      throws ClassNotFoundException {
    List<CodeElement> instructions = code.stream().filter(Instruction.class::isInstance).toList();
    for (int index = 1; index < instructions.size(); index++) {
      if (instructions.get(index) instanceof InvokeInstruction call
          && call.owner().asInternalName().equals("dev/muro/common/Codec")
          && call.name().equalsString(factoryName)) {
        if (!(instructions.get(index - 1) instanceof LoadConstantInstruction argument
            && argument.constantEntry() instanceof ClassEntry literal)) {
          throw new IllegalStateException("the argument of " + call + " is not a class literal");
        }
        addType(Class.forName(literal.asInternalName().replace('/', '.')));
      }
    }
  }

  static CodecSchema parseText(String text) {
    CodecSchema schema = new CodecSchema();
    text.lines()
        .map(line -> List.of(line.split(" ")))
        .forEach(words -> schema.types.put(words.getFirst(), words.subList(1, words.size())));
    return schema;
  }

  String formatText() {
    return types.entrySet().stream()
        .map(type -> type.getKey() + " " + String.join(" ", type.getValue()) + "\n")
        .collect(joining());
  }

  /** Describes each type whose bytes in {@code released} this schema would decode differently. */
  List<String> findIncompatibilities(CodecSchema released) {
    List<String> problems = new ArrayList<>();
    released.types.forEach(
        (name, expected) -> {
          List<String> actual = types.getOrDefault(name, List.of());
          if (!isExtension(actual, expected)) {
            problems.add(name + " was " + expected + " and is " + actual);
          }
        });
    return problems;
  }

  private static boolean isExtension(List<String> actual, List<String> expected) {
    return actual.size() >= expected.size()
        && actual.subList(0, expected.size()).equals(expected)
        && actual.stream()
            .skip(expected.size())
            .allMatch(
                member -> !actual.getFirst().equals(RECORD) || member.startsWith(ADDED_PREFIX));
  }

  /** Adds {@code type} and the types in it, and returns its name. */
  String addType(Class<?> type) {
    if (!type.isRecord() && !type.isEnum() && !type.isSealed()) {
      return type.getSimpleName();
    }
    String name = type.getName().replace("dev.muro.", "");
    List<String> members = new ArrayList<>();
    if (types.putIfAbsent(name, members) != null) {
      return name;
    }
    if (type.isRecord()) {
      Arrays.stream(type.getRecordComponents()).map(this::describeComponent).forEach(members::add);
      members.addFirst(RECORD);
    } else if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        members.add(members.size() + "=" + ((Enum<?>) constant).name());
      }
      members.addFirst("enum");
    } else {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        members.add(members.size() + "=" + addType(subtype));
      }
      members.addFirst("sealed");
    }
    return name;
  }

  private String describeComponent(RecordComponent component) {
    EncodedWith custom = component.getAnnotation(EncodedWith.class);
    return (component.isAnnotationPresent(AddedField.class) ? ADDED_PREFIX : "")
        + component.getName()
        + ":"
        + describeType(component.getAnnotatedType())
        + (custom == null ? "" : "@" + custom.value().getSimpleName());
  }

  private String describeType(AnnotatedType type) {
    String name =
        switch (type) {
          case AnnotatedArrayType array ->
              describeType(array.getAnnotatedGenericComponentType()) + "[]";
          case AnnotatedParameterizedType generic ->
              addType((Class<?>) ((ParameterizedType) generic.getType()).getRawType())
                  + Arrays.stream(generic.getAnnotatedActualTypeArguments())
                      .map(this::describeType)
                      .collect(joining(",", "<", ">"));
          default -> addType((Class<?>) type.getType());
        };
    return type.isAnnotationPresent(Nullable.class) ? name + "?" : name;
  }
}
