package dev.muro.types.expr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.types.SqlType;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A partial index is matched by its stored tree, so the same text must keep giving that tree. */
class StoredInListTest {
  @Test
  void comparesVarcharWithTextConstants() {
    Expression column = new Expression.ColumnReference(0, SqlType.ofVarchar(10));
    assertThat(
            new ExpressionBuilder((_, _) -> {})
                .buildInList(column, createLabels(SqlType.UNKNOWN), _ -> true))
        .isEqualTo(new Expression.InList(column, createLabels(SqlType.TEXT)));
  }

  private static List<Expression> createLabels(SqlType type) {
    return List.of(Expression.Constant.of("open", type), Expression.Constant.of("held", type));
  }
}
