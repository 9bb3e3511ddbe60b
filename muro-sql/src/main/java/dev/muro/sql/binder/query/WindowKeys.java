package dev.muro.sql.binder.query;

import dev.muro.types.expr.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** The PARTITION BY and ORDER BY clauses of a window. Calls with equal keys share a sort. */
public record WindowKeys(List<Expression> partitionBy, List<QueryBlock.OrderKey> orderBy) {
  /** Returns the keys that the input is sorted by. */
  List<QueryBlock.OrderKey> listSortKeys() {
    return Relation.concatenate(
        partitionBy.stream().map(value -> new QueryBlock.OrderKey(value, false, false)).toList(),
        orderBy);
  }

  public List<Expression> listValues() {
    return listSortKeys().stream().map(QueryBlock.OrderKey::value).toList();
  }

  WindowKeys mapValues(UnaryOperator<Expression> mapper) {
    return new WindowKeys(
        partitionBy.stream().map(mapper).toList(),
        orderBy.stream().map(key -> key.mapValue(mapper)).toList());
  }
}
