package dev.muro.catalog.postgres;

import dev.muro.types.SqlArray;
import dev.muro.types.TypeKind;
import dev.muro.types.aggregate.AggregateBuilder;
import dev.muro.types.function.FunctionDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One overload of a function of the system or of an extension, as {@code pg_proc} describes it.
 *
 * @param kindCode the value of {@code prokind}
 */
record BuiltInFunction(
    String name,
    String kindCode,
    String volatilityCode,
    boolean isStrict,
    List<Parameter> parameters,
    Type resultType,
    boolean returnsSet) {
  private static final Pattern SIGNATURE = Pattern.compile("\\((.*)\\) (SETOF )?(\\w+)");
  private static final Pattern PARAMETER = Pattern.compile("(OUT )?(?:(\\w+):)?(\\w+)");

  /** The polymorphic types that only signatures have. */
  static final List<Type> SIGNATURE_TYPES =
      List.of(
          new Type(2776, "anynonarray"),
          new Type(3500, "anyenum"),
          new Type(5077, "anycompatible"));

  record Type(long oid, String sqlName) {
    static Type of(TypeKind kind) {
      return new Type(kind.getOid(), kind.getSqlName());
    }

    static Type parse(String catalogName) {
      return SIGNATURE_TYPES.stream()
          .filter(type -> type.sqlName().equals(catalogName))
          .findFirst()
          .orElseGet(
              () ->
                  Arrays.stream(TypeKind.values())
                      .filter(kind -> kind.getCatalogName().equals(catalogName))
                      .map(Type::of)
                      .findFirst()
                      .orElseThrow());
    }
  }

  /**
   * A parameter, whose {@code name} may be empty. Its {@code modeCode} is that in {@code
   * proargmodes}.
   */
  record Parameter(String name, Type type, String modeCode) {
    String formatDeclaration() {
      return (modeCode.equals("o") ? "OUT " : modeCode.equals("v") ? "VARIADIC " : "")
          + (name.isEmpty() ? "" : name + " ")
          + type.sqlName();
    }
  }

  static BuiltInFunction of(String name, FunctionDefinition function) {
    List<Parameter> parameters = new ArrayList<>();
    function
        .parameterKinds()
        .forEach(kind -> parameters.add(new Parameter("", Type.of(kind), "i")));
    if (function.variadic()) {
      // Only this type declares separate arguments instead of an array.
      parameters.set(parameters.size() - 1, new Parameter("", Type.of(TypeKind.ANY), "v"));
    }
    return new BuiltInFunction(
        name,
        "f",
        function.volatility().name().substring(0, 1).toLowerCase(Locale.ROOT),
        function.isStrict(),
        List.copyOf(parameters),
        Type.of(function.resultKind()),
        false);
  }

  /**
   * Returns the aggregates, window and set-returning functions, and those of the system catalog.
   */
  static List<BuiltInFunction> readUnregistered() {
    return BuiltInRows.readLines("built-in-functions.txt").stream()
        .flatMap(BuiltInFunction::parseLine)
        .toList();
  }

  private static Stream<BuiltInFunction> parseLine(String line) {
    String[] fields = line.split(" \\| ", -1);
    return Stream.of(fields[1].split(" ", -1))
        .flatMap(
            name ->
                SIGNATURE
                    .matcher(fields[2].replace("; ", "\n"))
                    .results()
                    .map(
                        signature ->
                            new BuiltInFunction(
                                name,
                                fields[0].substring(0, 1),
                                fields[0].substring(1, 2),
                                fields[0].endsWith("!"),
                                PARAMETER
                                    .matcher(signature.group(1))
                                    .results()
                                    .map(
                                        parameter ->
                                            new Parameter(
                                                Objects.toString(parameter.group(2), ""),
                                                Type.parse(parameter.group(3)),
                                                parameter.group(1) == null ? "i" : "o"))
                                    .toList(),
                                Type.parse(signature.group(3)),
                                signature.group(2) != null)));
  }

  /** Passes the rows that describe this function to {@code sink}, without the schema's columns. */
  void addRows(long oid, BiConsumer<BaseTable, @Nullable Object[]> sink) {
    boolean isOrderedSet = AggregateBuilder.isOrderedSet(name);
    int directCount = isOrderedSet ? parameters.size() - 1 : 0;
    List<String> declarations = parameters.stream().map(Parameter::formatDeclaration).toList();
    String arguments =
        isOrderedSet
            ? (String.join(", ", declarations.subList(0, directCount))
                    + " ORDER BY "
                    + declarations.getLast())
                .strip()
            : String.join(", ", declarations);
    boolean hasModes = parameters.stream().anyMatch(parameter -> !parameter.modeCode().equals("i"));
    sink.accept(
        BaseTable.ROUTINES,
        new @Nullable Object[] {
          oid,
          name,
          kindCode,
          "internal",
          resultType.oid(),
          returnsSet,
          volatilityCode,
          isStrict,
          false,
          SqlArray.of(
              parameters.stream()
                  .filter(parameter -> !parameter.modeCode().equals("o"))
                  .map(parameter -> parameter.type().oid())
                  .toList()),
          hasModes ? CatalogRows.toArray(parameters, parameter -> parameter.type().oid()) : null,
          hasModes ? CatalogRows.toArray(parameters, Parameter::modeCode) : null,
          parameters.stream().allMatch(parameter -> parameter.name().isEmpty())
              ? null
              : CatalogRows.toArray(parameters, Parameter::name),
          name,
          arguments,
          (returnsSet ? "SETOF " : "") + resultType.sqlName(),
          BuiltInRows.SUPERUSER_OID,
          null
        });
    sink.accept(BaseTable.ROUTINE_DETAILS, new @Nullable Object[] {oid, arguments, null, null});
    if (kindCode.equals("a")) {
      sink.accept(
          BaseTable.AGGREGATES,
          new @Nullable Object[] {oid, isOrderedSet ? "o" : "n", directCount});
    }
  }
}
