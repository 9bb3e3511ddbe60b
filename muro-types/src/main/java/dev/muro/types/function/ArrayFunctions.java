package dev.muro.types.function;

import static dev.muro.types.TypeKind.ANY_ARRAY;
import static dev.muro.types.TypeKind.ANY_ELEMENT;
import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.TEXT;
import static dev.muro.types.TypeKind.TEXT_ARRAY;

import dev.muro.common.CancellationScope;
import dev.muro.types.SqlArray;
import dev.muro.types.TypeKind;
import dev.muro.types.Values;
import dev.muro.types.format.TextFormat;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Operators and functions of arrays. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void register(FunctionList functions) {
    functions.addImmutable(
        "array_subscript",
        List.of(ANY_ARRAY, INT4),
        ANY_ELEMENT,
        (values, _) -> getElement((SqlArray) values[0], (Long) values[1]));
    functions.addImmutable(
        "array_slice",
        List.of(ANY_ARRAY, INT4, INT4),
        ANY_ARRAY,
        (values, _) -> getSlice((SqlArray) values[0], (Long) values[1], (Long) values[2]));
    functions.addUnary("cardinality", ANY_ARRAY, INT4, array -> (long) ((SqlArray) array).size());
    functions.addImmutable(
        "array_ndims",
        List.of(ANY_ARRAY),
        INT4,
        (values, _) -> ((SqlArray) values[0]).size() == 0 ? null : 1L);
    registerBound(functions, "array_length", SqlArray::size);
    registerBound(functions, "array_lower", SqlArray::getLowerBound);
    registerBound(functions, "array_upper", array -> array.getLowerBound() + array.size() - 1);
    registerConcatenation(functions);
    registerSearch(functions);
    registerText(functions);
  }

  private static void registerBound(
      FunctionList functions, String name, Function<SqlArray, Integer> bound) {
    functions.addImmutable(
        name,
        List.of(ANY_ARRAY, INT4),
        INT4,
        (values, _) ->
            ((SqlArray) values[0]).size() > 0 && values[1].equals(1L)
                ? Long.valueOf(bound.apply((SqlArray) values[0]))
                : null);
  }

  private static void registerConcatenation(FunctionList functions) {
    for (String name : List.of("||", "array_cat")) {
      functions.addNullAware(
          name,
          List.of(ANY_ARRAY, ANY_ARRAY),
          ANY_ARRAY,
          (values, _) -> concatenate(values[0], values[1]));
    }
    for (String name : List.of("||", "array_append")) {
      functions.addNullAware(
          name,
          List.of(ANY_ARRAY, ANY_ELEMENT),
          ANY_ARRAY,
          (values, _) -> concatenate(values[0], toSingleton(values[1], values[0])));
    }
    for (String name : List.of("||", "array_prepend")) {
      functions.addNullAware(
          name,
          List.of(ANY_ELEMENT, ANY_ARRAY),
          ANY_ARRAY,
          (values, _) -> concatenate(toSingleton(values[0], values[1]), values[1]));
    }
  }

  private static void registerSearch(FunctionList functions) {
    functions.addBinary("@>", ANY_ARRAY, ANY_ARRAY, BOOLEAN, ArrayFunctions::containsAll);
    functions.addBinary(
        "<@", ANY_ARRAY, ANY_ARRAY, BOOLEAN, (left, right) -> containsAll(right, left));
    functions.addBinary(
        "&&",
        ANY_ARRAY,
        ANY_ARRAY,
        BOOLEAN,
        (left, right) ->
            ((SqlArray) left)
                .getElements().stream()
                    .filter(Objects::nonNull)
                    .anyMatch(((SqlArray) right)::contains));
    functions.addNullAware(
        "array_position",
        List.of(ANY_ARRAY, ANY_ELEMENT),
        INT4,
        (values, _) -> values[0] instanceof SqlArray array ? findPosition(array, values[1]) : null);
    functions.addNullAware(
        "array_remove",
        List.of(ANY_ARRAY, ANY_ELEMENT),
        ANY_ARRAY,
        (values, _) ->
            values[0] instanceof SqlArray array
                ? SqlArray.ofLowerBound(
                    array.getLowerBound(),
                    array.getElements().stream()
                        .filter(element -> !Values.areEqual(element, values[1]))
                        .toList())
                : null);
    functions.addNullAware(
        "array_replace",
        List.of(ANY_ARRAY, ANY_ELEMENT, ANY_ELEMENT),
        ANY_ARRAY,
        (values, _) ->
            values[0] instanceof SqlArray array
                ? SqlArray.ofLowerBound(
                    array.getLowerBound(),
                    array.getElements().stream()
                        .map(element -> Values.areEqual(element, values[1]) ? values[2] : element)
                        .toList())
                : null);
  }

  private static void registerText(FunctionList functions) {
    for (List<TypeKind> parameters :
        List.of(List.of(ANY_ARRAY, TEXT), List.of(ANY_ARRAY, TEXT, TEXT))) {
      FunctionBody.NullAware body =
          (values, context) ->
              values[0] instanceof SqlArray array && values[1] instanceof String separator
                  ? joinElements(array, separator, getNullText(values), context.getTimeZone())
                  : null;
      functions.add(
          new FunctionDefinition(
              "array_to_string", parameters, false, TEXT, Volatility.STABLE, body));
    }
    for (List<TypeKind> parameters : List.of(List.of(TEXT, TEXT), List.of(TEXT, TEXT, TEXT))) {
      functions.addNullAware(
          "string_to_array",
          parameters,
          TEXT_ARRAY,
          (values, _) ->
              values[0] instanceof String text
                  ? splitText(text, (String) values[1])
                      .mapElements(field -> field.equals(getNullText(values)) ? null : field)
                  : null);
    }
  }

  private static @Nullable String getNullText(@Nullable Object[] values) {
    return values.length > 2 ? (String) values[2] : null;
  }

  private static @Nullable Object getElement(SqlArray array, long subscript) {
    long index = subscript - array.getLowerBound();
    return index >= 0 && index < array.size() ? array.get((int) index) : null;
  }

  private static SqlArray getSlice(SqlArray array, long first, long last) {
    int start = Math.clamp(first - array.getLowerBound(), 0, array.size());
    return SqlArray.of(
        array
            .getElements()
            .subList(start, Math.clamp(last - array.getLowerBound() + 1, start, array.size())));
  }

  /** Returns an array of {@code element} with the lower bound of {@code extendedArray}. */
  private static SqlArray toSingleton(@Nullable Object element, @Nullable Object extendedArray) {
    return SqlArray.ofLowerBound(
        extendedArray instanceof SqlArray array && array.size() > 0 ? array.getLowerBound() : 1,
        Collections.singletonList(element));
  }

  private static @Nullable Object concatenate(@Nullable Object left, @Nullable Object right) {
    if (left == null && right == null) {
      return null;
    }
    SqlArray first = left == null ? SqlArray.EMPTY : (SqlArray) left;
    SqlArray second = right == null ? SqlArray.EMPTY : (SqlArray) right;
    List<@Nullable Object> elements = new ArrayList<>(first.getElements());
    elements.addAll(second.getElements());
    return SqlArray.ofLowerBound((first.size() > 0 ? first : second).getLowerBound(), elements);
  }

  private static boolean containsAll(Object array, Object elements) {
    return ((SqlArray) elements)
        .getElements().stream()
            .allMatch(element -> element != null && ((SqlArray) array).contains(element));
  }

  private static @Nullable Long findPosition(SqlArray array, @Nullable Object value) {
    for (int index = 0; index < array.size(); index++) {
      if (Values.areEqual(value, array.get(index))) {
        return (long) index + array.getLowerBound();
      }
    }
    return null;
  }

  private static String joinElements(
      SqlArray array, String separator, @Nullable String nullText, ZoneId zone) {
    StringJoiner joiner = new StringJoiner(separator);
    for (Object element : array.getElements()) {
      CancellationScope.checkCancellation();
      String text = element == null ? nullText : TextFormat.format(element, zone);
      if (text != null) {
        Values.checkTextLength(joiner.add(text).length());
      }
    }
    return joiner.toString();
  }

  private static SqlArray splitText(String text, @Nullable String separator) {
    List<String> fields = new ArrayList<>();
    (text.isEmpty() || separator == null
            ? text.codePoints().mapToObj(Character::toString)
            : new TextSearch(separator).streamFields(text))
        .forEach(field -> SqlArray.addElement(fields, field));
    return SqlArray.of(fields);
  }
}
