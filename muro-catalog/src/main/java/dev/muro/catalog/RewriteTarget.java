package dev.muro.catalog;

import dev.muro.types.expr.Expression;
import java.util.Map;

/**
 * What a rewrite leads to.
 *
 * @param fillValues by column index, the values that existing rows get in the added columns of the
 *     one table that gains columns. Others are NULL
 */
public record RewriteTarget(Catalog catalog, Map<Integer, Expression> fillValues) {
  /** Returns the target of a change that fills no column. */
  public static RewriteTarget of(Catalog catalog) {
    return new RewriteTarget(catalog, Map.of());
  }
}
