package dev.muro.types.json;

import dev.muro.common.CancellationScope;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.format.TextFormat;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed JSON value.
 *
 * @param source its text in the document
 * @param string the unescaped content of a string, otherwise empty
 * @param keys the key of each of an object's {@code children}
 */
public record JsonNode(
    Kind kind, CharSequence source, String string, List<String> keys, List<JsonNode> children) {
  /** The JSON types, in the order of jsonb. */
  public enum Kind {
    NULL,
    STRING,
    NUMBER,
    BOOLEAN,
    ARRAY,
    OBJECT
  }

  public String getText() {
    return source.toString();
  }

  public boolean isScalar() {
    return kind != Kind.ARRAY && kind != Kind.OBJECT;
  }

  /** Returns the value of the operator {@code ->>}. */
  public @Nullable String toSqlText() {
    return switch (kind) {
      case NULL -> null;
      case STRING -> string;
      default -> getText();
    };
  }

  public BigDecimal toNumber() {
    return (BigDecimal) TextFormat.parse(getText(), SqlType.NUMERIC, EvaluationContext.EMPTY);
  }

  /** Returns the index in {@code children} that a path element selects, or -1. */
  public int findChildIndex(String pathElement) {
    if (kind == Kind.ARRAY && pathElement.matches("\\s*[+-]?[0-9]{1,9}")) {
      return findElementIndex(Long.parseLong(pathElement.strip()));
    }
    return keys.lastIndexOf(pathElement);
  }

  /**
   * Returns the index in {@code children} of a subscript, which counts from the end if negative, or
   * -1.
   */
  public int findElementIndex(long subscript) {
    long index = subscript < 0 ? children.size() + subscript : subscript;
    return kind == Kind.ARRAY && index >= 0 && index < children.size() ? (int) index : -1;
  }

  public @Nullable JsonNode findChild(int index) {
    return index < 0 ? null : children.get(index);
  }

  /**
   * Returns whether this contains {@code other}, as the operator {@code @>} defines it below the
   * top level.
   */
  public boolean contains(JsonNode other) {
    // Containment of two arrays takes quadratic time.
    CancellationScope.checkCancellation();
    if (kind != other.kind) {
      return false;
    }
    return switch (kind) {
      case NUMBER -> toNumber().compareTo(other.toNumber()) == 0;
      case NULL, STRING, BOOLEAN -> getText().equals(other.getText());
      case ARRAY ->
          other.children.stream()
              .allMatch(expected -> children.stream().anyMatch(child -> child.contains(expected)));
      case OBJECT ->
          IntStream.range(0, other.keys.size())
              .allMatch(
                  index -> {
                    JsonNode child = findChild(keys.indexOf(other.keys.get(index)));
                    return child != null && child.contains(other.children.get(index));
                  });
    };
  }
}
