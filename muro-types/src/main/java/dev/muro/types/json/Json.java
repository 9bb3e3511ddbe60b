package dev.muro.types.json;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.CancellationScope;
import dev.muro.common.resource.HeapGuard;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlArray;
import dev.muro.types.Values;
import dev.muro.types.format.TextFormat;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A value of json, whose {@code text} is as the client wrote it, or of jsonb, whose text is
 * canonical.
 */
public record Json(String text, boolean isJsonb) {
  private static final Comparator<String> KEY_ORDER =
      Comparator.<String>comparingInt(key -> key.getBytes(StandardCharsets.UTF_8).length)
          .thenComparing(Values::compare);

  /** Validates {@code text}, or fails with 22P02. */
  public static Json parse(String text, boolean isJsonb) {
    Values.checkTextLength(text.length());
    JsonNode root = JsonParser.parse(text, isJsonb);
    return new Json(isJsonb ? formatCanonical(root) : text, isJsonb);
  }

  public JsonNode parseTree() {
    return JsonParser.parse(text, true);
  }

  /** Returns bytes whose order and equality are those of jsonb. */
  public Bytes toSortKey() {
    JsonNode root = parseTree();
    BytesWriter writer = new BytesWriter();
    // PostgreSQL sorts an empty array at the top level before every other value.
    KeyCodec.writeValue(writer, root.kind() != JsonNode.Kind.ARRAY || !root.children().isEmpty());
    writeSortKey(writer, root);
    return writer.toBytes();
  }

  /** Returns a jsonb value that equals the one whose {@link #toSortKey} is {@code key}. */
  public static Json fromSortKey(Bytes key) {
    BytesReader reader = new BytesReader(key);
    KeyCodec.readValue(reader);
    return new Json(readSortKey(reader), true);
  }

  /** Returns the JSON text of a SQL value, as {@code to_json} does. */
  public static String formatValue(@Nullable Object value, ZoneId zone) {
    CancellationScope.checkCancellation();
    return switch (value) {
      case null -> "null";
      case Json json -> json.text();
      case Boolean flag -> flag.toString();
      case Number number
          when number instanceof BigDecimal || Double.isFinite(number.doubleValue()) ->
          TextFormat.format(number, zone);
      case SqlArray composite when composite.isComposite() -> {
        composite.checkRoomToEncode();
        List<String> members = new ArrayList<>();
        for (String name : composite.getFieldNames()) {
          members.add(quote(name) + ":" + formatValue(composite.get(members.size()), zone));
        }
        yield join("{", members, ",", "}");
      }
      case SqlArray array -> {
        array.checkRoomToEncode();
        yield join(
            "[",
            array.getElements().stream().map(element -> formatValue(element, zone)).toList(),
            ",",
            "]");
      }
      case LocalDateTime _, Instant _ ->
          quote(
              TextFormat.format(value, zone)
                  .replaceFirst(" ", "T")
                  .replaceFirst("([+-]\\d\\d)$", "$1:00"));
      default -> quote(TextFormat.format(value, zone));
    };
  }

  /** Returns {@code string} as a JSON string. */
  public static String quote(String string) {
    StringBuilder result = new StringBuilder("\"");
    for (int position = 0;
        position < string.length() && result.length() <= Values.MAX_TEXT_LENGTH;
        position++) {
      char character = string.charAt(position);
      int index = "\"\\\b\f\n\r\t".indexOf(character);
      if (index >= 0) {
        result.append('\\').append("\"\\bfnrt".charAt(index));
      } else if (character < ' ') {
        result.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        result.append(character);
      }
    }
    Values.checkTextLength(result.length());
    return result.append('"').toString();
  }

  /** Joins {@code members}, or fails with 54000 if the result is too long. */
  public static String join(
      String prefix, Collection<String> members, String separator, String suffix) {
    Values.checkTextLength(members.stream().mapToLong(String::length).sum());
    return prefix + String.join(separator, members) + suffix;
  }

  private static String formatCanonical(JsonNode node) {
    CancellationScope.checkCancellation();
    return switch (node.kind()) {
      case NULL, BOOLEAN -> node.getText();
      case STRING -> quote(node.string());
      case NUMBER -> node.toNumber().toPlainString();
      case ARRAY, OBJECT -> formatCanonicalContainer(node);
    };
  }

  private static String formatCanonicalContainer(JsonNode node) {
    List<String> members = new ArrayList<>();
    long length = 0;
    for (JsonNode child : node.children()) {
      members.add(formatCanonical(child));
      length += members.getLast().length();
      HeapGuard.PROCESS.checkGrowth(members.size());
      if (length > Values.MAX_TEXT_LENGTH) {
        Values.checkTextLength(length);
      }
    }
    if (node.kind() == JsonNode.Kind.ARRAY) {
      return join("[", members, ", ", "]");
    }
    Map<String, String> membersByKey = new TreeMap<>(KEY_ORDER);
    for (int index = 0; index < members.size(); index++) {
      String key = node.keys().get(index);
      membersByKey.put(key, quote(key) + ": " + members.get(index));
      HeapGuard.PROCESS.checkGrowth(index + 1L);
    }
    return join("{", membersByKey.values(), ", ", "}");
  }

  private static void writeSortKey(BytesWriter writer, JsonNode node) {
    KeyCodec.writeValue(writer, (long) List.of(JsonNode.Kind.values()).indexOf(node.kind()));
    KeyCodec.writeValue(
        writer,
        switch (node.kind()) {
          case NULL, BOOLEAN -> node.getText();
          case STRING -> node.string();
          case NUMBER -> node.toNumber();
          case ARRAY, OBJECT -> Long.valueOf(node.children().size());
        });
    for (int index = 0; index < node.children().size(); index++) {
      if (node.kind() == JsonNode.Kind.OBJECT) {
        KeyCodec.writeValue(writer, node.keys().get(index));
      }
      writeSortKey(writer, node.children().get(index));
    }
  }

  private static String readSortKey(BytesReader reader) {
    JsonNode.Kind kind = JsonNode.Kind.values()[((Long) readKeyValue(reader)).intValue()];
    Object content = readKeyValue(reader);
    if (!(content instanceof Long childCount)) {
      return kind == JsonNode.Kind.STRING
          ? quote((String) content)
          : TextFormat.format(content, ZoneOffset.UTC);
    }
    boolean isObject = kind == JsonNode.Kind.OBJECT;
    List<String> members = new ArrayList<>();
    for (long index = 0; index < childCount; index++) {
      members.add(
          (isObject ? quote((String) readKeyValue(reader)) + ": " : "") + readSortKey(reader));
    }
    return join(isObject ? "{" : "[", members, ", ", isObject ? "}" : "]");
  }

  private static Object readKeyValue(BytesReader reader) {
    return Objects.requireNonNull(KeyCodec.readValue(reader));
  }
}
