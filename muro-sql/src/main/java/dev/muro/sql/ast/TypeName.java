package dev.muro.sql.ast;

import dev.muro.types.SearchPath;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A type as written in a cast or a column definition.
 *
 * @param schema null if the search path decides it
 * @param name in lower case; multi-word names are replaced by their one-word aliases
 * @param modifiers length, or precision and scale
 */
public record TypeName(@Nullable String schema, String name, List<Integer> modifiers) {
  /** Creates the name of a built-in type. */
  public TypeName(String name, List<Integer> modifiers) {
    this(SearchPath.SYSTEM_SCHEMA, name, modifiers);
  }

  public boolean isArray() {
    return name.endsWith("[]");
  }

  /** Returns the element type of an array type, or else this type. */
  public TypeName getElementType() {
    return isArray() ? new TypeName(schema, name.substring(0, name.length() - 2), modifiers) : this;
  }
}
