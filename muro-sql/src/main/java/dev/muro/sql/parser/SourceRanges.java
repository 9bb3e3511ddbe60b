package dev.muro.sql.parser;

import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.TypeName;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of the call arguments, select items, selections and GROUP BY lists of one parsed
 * text, by identity.
 */
public final class SourceRanges {
  /** The characters from {@code start} up to {@code end}. */
  public record Range(int start, int end) {}

  /**
   * A text such as {@code (row).name} or {@code table.*}, whose last dot is at {@code dotStart},
   * and its last part at {@code nameStart}.
   */
  public record Selection(int start, int dotStart, int nameStart, int end) {}

  private final IdentityHashMap<Object, Selection> selections = new IdentityHashMap<>();
  private final NavigableMap<Integer, Object> namedNodes = new TreeMap<>();
  private final IdentityHashMap<Object, Integer> nameOffsets = new IdentityHashMap<>();
  private final IdentityHashMap<Object, Range> ranges = new IdentityHashMap<>();
  private final NavigableMap<Integer, Expr> valuesStars = new TreeMap<>();

  /**
   * Returns each {@code table.*} and {@code (row).*} that is an entry of a VALUES list, except that
   * of an INSERT.
   */
  public List<Expr> listValuesStars() {
    return List.copyOf(valuesStars.values());
  }

  void recordValuesEntry(Expr entry) {
    Selection selection = selections.get(entry);
    if (selection != null
        && (entry instanceof Expr.WholeRow
            || (entry instanceof Expr.Field field && field.name().equals("*")))) {
      valuesStars.put(selection.end(), entry);
    }
  }

  void recordInsertSource(Query source) {
    if (source.body() instanceof Query.Values values && source.equals(Query.of(values))) {
      values.rows().stream()
          .flatMap(List::stream)
          .map(selections::get)
          .filter(Objects::nonNull)
          .forEach(selection -> valuesStars.remove(selection.end()));
    }
  }

  public @Nullable Range findRange(Object node) {
    return ranges.get(node);
  }

  /** Returns the offset of the name of {@code call}, or null if the parser has made it up. */
  public @Nullable Integer findNameOffset(Expr.Call call) {
    return nameOffsets.get(call);
  }

  /** Returns the calls and type names by the offsets of their names. */
  public NavigableMap<Integer, Object> getNamedNodes() {
    return namedNodes;
  }

  public @Nullable Selection findSelection(Object node) {
    return selections.get(node);
  }

  void recordSelection(Object node, Selection selection) {
    selections.put(node, selection);
  }

  void recordRange(
      Object node, int start, int end) { // A later range of the same call includes its parentheses.
    if ((node instanceof Expr.Call || node instanceof TypeName) && !ranges.containsKey(node)) {
      namedNodes.putIfAbsent(start, node);
      nameOffsets.put(node, start);
    }
    ranges.put(node, new Range(start, end));
  }
}
