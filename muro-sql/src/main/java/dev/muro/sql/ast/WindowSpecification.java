package dev.muro.sql.ast;

import dev.muro.types.window.WindowFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The window after OVER, or of a WINDOW clause.
 *
 * @param baseName the window that this one extends
 * @param isReference whether it is only {@code baseName}, without parentheses
 */
public record WindowSpecification(
    @Nullable String baseName,
    boolean isReference,
    List<Expr> partitionBy,
    List<Query.OrderItem> orderBy,
    @Nullable Frame frame) {
  /** A frame clause. */
  public record Frame(WindowFrame.Unit unit, Bound start, Bound end) {}

  /** One end of a frame. */
  public record Bound(WindowFrame.BoundKind kind, @Nullable Expr offset) {}
}
