package dev.muro.types.function;

import static dev.muro.types.TypeKind.ANY;
import static dev.muro.types.TypeKind.BOOLEAN;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.JSON;
import static dev.muro.types.TypeKind.JSONB;
import static dev.muro.types.TypeKind.TEXT;
import static dev.muro.types.TypeKind.TEXT_ARRAY;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.format.TextFormat;
import dev.muro.types.json.Json;
import dev.muro.types.json.JsonNode;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Operators and functions of json and jsonb. */
final class JsonFunctions {
  private JsonFunctions() {}

  static void register(FunctionList functions) {
    for (TypeKind kind : List.of(JSON, JSONB)) {
      registerAccess(functions, kind);
      registerConstructors(functions, kind);
    }
    registerPredicates(functions);
    registerChanges(functions);
  }

  private static void registerAccess(FunctionList functions, TypeKind kind) {
    String prefix = kind.getCatalogName();
    registerPath(
        functions,
        "->",
        kind,
        TEXT,
        (node, key) -> node.findChild(node.keys().lastIndexOf((String) key)));
    registerPath(
        functions,
        "->",
        kind,
        INT4,
        // A scalar of jsonb is an array of itself.
        (node, index) ->
            (kind == JSONB && node.isScalar() && ((Long) index == 0 || (Long) index == -1))
                ? node
                : node.findChild(node.findElementIndex((Long) index)));
    registerPath(
        functions,
        "#>",
        kind,
        TEXT_ARRAY,
        (node, path) -> findPath(node, ((SqlArray) path).getElements()));
    for (boolean asText : List.of(false, true)) {
      functions.addVariadic(
          prefix + (asText ? "_extract_path_text" : "_extract_path"),
          List.of(kind, TEXT),
          asText ? TEXT : kind,
          (values, _) ->
              values[0] == null
                  ? null
                  : toValue(
                      findPath(
                          parseTree(values[0]), Arrays.asList(values).subList(1, values.length)),
                      asText ? TEXT : kind));
    }
    functions.addUnary(
        prefix + "_typeof",
        kind,
        TEXT,
        json -> parseTree(json).kind().name().toLowerCase(Locale.ROOT));
    functions.addUnary(
        prefix + "_array_length",
        kind,
        INT4,
        json -> (long) parseContainer(json, JsonNode.Kind.ARRAY).children().size());
  }

  /** Registers {@code symbol}, and {@code symbol>}, which returns text. */
  private static void registerPath(
      FunctionList functions,
      String symbol,
      TypeKind kind,
      TypeKind pathKind,
      BiFunction<JsonNode, Object, @Nullable JsonNode> selector) {
    for (TypeKind result : List.of(kind, TEXT)) {
      functions.addImmutable(
          result == TEXT ? symbol + ">" : symbol,
          List.of(kind, pathKind),
          result,
          (values, _) -> toValue(selector.apply(parseTree(values[0]), values[1]), result));
    }
  }

  private static void registerConstructors(FunctionList functions, TypeKind kind) {
    String prefix = kind.getCatalogName();
    boolean isJsonb = kind == JSONB;
    FunctionBody.Strict converter =
        (values, context) ->
            Json.parse(Json.formatValue(values[0], context.getTimeZone()), isJsonb);
    functions.addStable("to_" + prefix, List.of(ANY), kind, converter);
    if (!isJsonb) {
      functions.addStable("row_to_json", List.of(TypeKind.COMPOSITE), kind, converter);
    }
    FunctionBody.NullAware arrayBuilder =
        (values, context) ->
            Json.parse(formatArray(Arrays.asList(values), context.getTimeZone()), isJsonb);
    FunctionBody.NullAware objectBuilder =
        (values, context) ->
            Json.parse(
                Json.join(
                    "{", formatMembers(Arrays.asList(values), context.getTimeZone()), ", ", "}"),
                isJsonb);
    for (List<TypeKind> parameters : List.of(List.<TypeKind>of(), List.of(ANY))) {
      functions.add(
          new FunctionDefinition(
              prefix + "_build_array",
              parameters,
              !parameters.isEmpty(),
              kind,
              Volatility.STABLE,
              arrayBuilder));
      functions.add(
          new FunctionDefinition(
              prefix + "_build_object",
              parameters,
              !parameters.isEmpty(),
              kind,
              Volatility.STABLE,
              objectBuilder));
    }
  }

  private static void registerPredicates(FunctionList functions) {
    functions.addBinary("@>", JSONB, JSONB, BOOLEAN, JsonFunctions::containsDocument);
    functions.addBinary(
        "<@", JSONB, JSONB, BOOLEAN, (left, right) -> containsDocument(right, left));
    for (String name : List.of("?", "jsonb_exists")) {
      functions.addBinary(
          name, JSONB, TEXT, BOOLEAN, (json, key) -> collectKeys(json).contains(key));
    }
    functions.addBinary(
        "?|",
        JSONB,
        TEXT_ARRAY,
        BOOLEAN,
        (json, keys) ->
            ((SqlArray) keys).getElements().stream().anyMatch(collectKeys(json)::contains));
    functions.addBinary(
        "?&",
        JSONB,
        TEXT_ARRAY,
        BOOLEAN,
        (json, keys) ->
            ((SqlArray) keys)
                .getElements().stream()
                    .filter(Objects::nonNull)
                    .allMatch(collectKeys(json)::contains));
  }

  private static void registerChanges(FunctionList functions) {
    functions.addBinary(
        "||", JSONB, JSONB, JSONB, (left, right) -> concatenate(parseTree(left), parseTree(right)));
    functions.addBinary(
        "-", JSONB, TEXT, JSONB, (json, key) -> removeKeys(json, SqlArray.of(List.of(key))));
    functions.addBinary(
        "-", JSONB, TEXT_ARRAY, JSONB, (json, keys) -> removeKeys(json, (SqlArray) keys));
    functions.addBinary(
        "-",
        JSONB,
        INT4,
        JSONB,
        (json, index) ->
            setPath(
                parseContainer(json, JsonNode.Kind.ARRAY),
                SqlArray.of(List.of(index.toString())),
                null,
                false));
    functions.addBinary(
        "#-",
        JSONB,
        TEXT_ARRAY,
        JSONB,
        (json, path) -> setPath(parseTree(json), (SqlArray) path, null, false));
    for (List<TypeKind> parameters :
        List.of(List.of(JSONB, TEXT_ARRAY, JSONB), List.of(JSONB, TEXT_ARRAY, JSONB, BOOLEAN))) {
      functions.addImmutable(
          "jsonb_set",
          parameters,
          JSONB,
          (values, _) ->
              setPath(
                  parseTree(values[0]),
                  (SqlArray) values[1],
                  ((Json) values[2]).text(),
                  values.length == 3 || (Boolean) values[3]));
    }
    functions.addUnary(
        "jsonb_strip_nulls", JSONB, JSONB, json -> Json.parse(stripNulls(parseTree(json)), true));
  }

  static String formatArray(List<@Nullable Object> values, ZoneId zone) {
    return Json.join(
        "[", values.stream().map(value -> Json.formatValue(value, zone)).toList(), ", ", "]");
  }

  /** Formats the members of an object from alternating keys and values. */
  static List<String> formatMembers(List<@Nullable Object> values, ZoneId zone) {
    if (values.size() % 2 != 0) {
      throw createError("argument list must have even number of elements");
    }
    List<String> members = new ArrayList<>();
    for (int index = 0; index < values.size(); index += 2) {
      Object key = values.get(index);
      if (key == null || key instanceof Json || key instanceof SqlArray) {
        throw createError("argument " + (index + 1) + ": key must be a scalar that is not null");
      }
      String keyText = Json.formatValue(key, zone);
      members.add(
          (keyText.startsWith("\"") ? keyText : Json.quote(keyText))
              + " : "
              + Json.formatValue(values.get(index + 1), zone));
    }
    return members;
  }

  static @Nullable Object toValue(@Nullable JsonNode node, TypeKind kind) {
    if (node == null) {
      return null;
    }
    return kind == TEXT ? node.toSqlText() : new Json(node.getText(), kind == JSONB);
  }

  /** Parses {@code json}, or fails with 22023 if it is not of the {@code expected} kind. */
  static JsonNode parseContainer(Object json, JsonNode.Kind expected) {
    JsonNode node = parseTree(json);
    if (node.kind() != expected) {
      throw createError(
          ("expected a JSON " + expected + ", not " + node.kind()).toLowerCase(Locale.ROOT));
    }
    return node;
  }

  private static JsonNode parseTree(Object json) {
    return ((Json) json).parseTree();
  }

  private static @Nullable JsonNode findPath(JsonNode root, List<@Nullable Object> path) {
    JsonNode node = root;
    for (Object element : path) {
      node =
          node != null && element instanceof String key
              ? node.findChild(node.findChildIndex(key))
              : null;
    }
    return node;
  }

  private static boolean containsDocument(Object document, Object part) {
    JsonNode container = parseTree(document);
    JsonNode expected = parseTree(part);
    return (container.kind() == JsonNode.Kind.ARRAY && expected.isScalar())
        ? container.children().stream().anyMatch(child -> child.contains(expected))
        : container.contains(expected);
  }

  /** Returns the keys of an object, the strings of an array, or a string itself. */
  private static Set<Object> collectKeys(Object json) {
    JsonNode node = parseTree(json);
    Set<Object> keys = new HashSet<>(node.keys());
    (node.kind() == JsonNode.Kind.ARRAY ? node.children() : List.of(node))
        .stream()
            .filter(child -> child.kind() == JsonNode.Kind.STRING)
            .forEach(child -> keys.add(child.string()));
    return keys;
  }

  private static Json concatenate(JsonNode left, JsonNode right) {
    boolean isObject = left.kind() == JsonNode.Kind.OBJECT && right.kind() == JsonNode.Kind.OBJECT;
    List<String> members = new ArrayList<>();
    for (JsonNode node : List.of(left, right)) {
      members.addAll(
          isObject || node.kind() == JsonNode.Kind.ARRAY
              ? listMembers(node)
              : List.of(node.getText()));
    }
    return Json.parse(
        formatContainer(isObject ? JsonNode.Kind.OBJECT : JsonNode.Kind.ARRAY, members), true);
  }

  private static Json removeKeys(Object json, SqlArray keys) {
    JsonNode node = parseTree(json);
    if (node.isScalar()) {
      throw createError("cannot delete from scalar");
    }
    List<String> members = new ArrayList<>();
    for (int index = 0; index < node.children().size(); index++) {
      JsonNode child = node.children().get(index);
      boolean isRemoved =
          node.kind() == JsonNode.Kind.OBJECT
              ? keys.contains(node.keys().get(index))
              : child.kind() == JsonNode.Kind.STRING && keys.contains(child.string());
      if (!isRemoved) {
        members.add(formatMember(node, index, child.getText()));
      }
    }
    return Json.parse(formatContainer(node.kind(), members), true);
  }

  /**
   * Replaces the value at {@code path} with the JSON text {@code value}, or removes it for null.
   */
  private static Json setPath(
      JsonNode root, SqlArray path, @Nullable String value, boolean createsMissing) {
    if (root.isScalar()) {
      throw createError("cannot change a path in scalar");
    }
    if (root.children().isEmpty() && !createsMissing) {
      return Json.parse(root.getText(), true);
    }
    return Json.parse(replacePath(root, path.getElements(), value, createsMissing), true);
  }

  private static String replacePath(
      JsonNode node, List<@Nullable Object> path, @Nullable String value, boolean createsMissing) {
    if (path.isEmpty() || node.isScalar()) {
      return node.getText();
    }
    if (!(path.getFirst() instanceof String key)) {
      throw new MuroException(SqlState.NULL_VALUE_NOT_ALLOWED, "path element is null");
    }
    boolean isBeforeStart =
        node.kind() == JsonNode.Kind.ARRAY
            && (Long) TextFormat.parse(key, SqlType.INT4, EvaluationContext.EMPTY) < 0;
    List<String> members = listMembers(node);
    int index = node.findChildIndex(key);
    if (index >= 0) {
      String child =
          path.size() == 1
              ? value
              : replacePath(
                  node.children().get(index), path.subList(1, path.size()), value, createsMissing);
      if (child == null) {
        members.remove(index);
      } else {
        members.set(index, formatMember(node, index, child));
      }
    } else if (path.size() == 1 && createsMissing) {
      members.add(
          isBeforeStart ? 0 : members.size(),
          (node.kind() == JsonNode.Kind.OBJECT ? Json.quote(key) + ":" : "") + value);
    }
    return formatContainer(node.kind(), members);
  }

  private static String stripNulls(JsonNode node) {
    List<String> members = new ArrayList<>();
    for (int index = 0; index < node.children().size(); index++) {
      JsonNode child = node.children().get(index);
      if (node.kind() == JsonNode.Kind.ARRAY || child.kind() != JsonNode.Kind.NULL) {
        members.add(formatMember(node, index, stripNulls(child)));
      }
    }
    return node.isScalar() ? node.getText() : formatContainer(node.kind(), members);
  }

  private static List<String> listMembers(JsonNode node) {
    return IntStream.range(0, node.children().size())
        .mapToObj(index -> formatMember(node, index, node.children().get(index).getText()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static String formatMember(JsonNode container, int index, String value) {
    return container.kind() == JsonNode.Kind.OBJECT
        ? Json.quote(container.keys().get(index)) + ":" + value
        : value;
  }

  private static String formatContainer(JsonNode.Kind kind, List<String> members) {
    return kind == JsonNode.Kind.OBJECT
        ? Json.join("{", members, ",", "}")
        : Json.join("[", members, ",", "]");
  }

  private static MuroException createError(String message) {
    return new MuroException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
