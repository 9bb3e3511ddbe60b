package dev.muro.sql.binder.expression;

import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares syntax trees without their offsets in the text. */
public final class SyntaxEquality {
  private SyntaxEquality() {}

  public static boolean isSameSyntax(@Nullable Object left, @Nullable Object right) {
    return switch (left) {
      case Expr.StringLiteral literal ->
          right instanceof Expr.StringLiteral other && literal.value().equals(other.value());
      case FromItem.Position _ -> true;
      case List<?> nodes ->
          right instanceof List<?> others
              && nodes.size() == others.size()
              && IntStream.range(0, nodes.size())
                  .allMatch(index -> isSameSyntax(nodes.get(index), others.get(index)));
      case Record node ->
          node.getClass().isInstance(right)
              && hasSameComponents(node, Objects.requireNonNull(right));
      case null, default -> Objects.equals(left, right);
    };
  }

  private static boolean hasSameComponents(Record left, Object right) {
    try {
      for (RecordComponent component : left.getClass().getRecordComponents()) {
        if (!isSameSyntax(
            component.getAccessor().invoke(left), component.getAccessor().invoke(right))) {
          return false;
        }
      }
      return true;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read the components of " + left.getClass(), e);
    }
  }
}
