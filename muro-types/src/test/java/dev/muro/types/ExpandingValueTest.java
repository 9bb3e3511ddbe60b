package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.ExpressionPrinter;
import dev.muro.types.format.BinaryFormat;
import dev.muro.types.format.TextFormat;
import dev.muro.types.json.Json;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Values whose text is far larger than what the memory limits check. */
class ExpandingValueTest {
  private static final int LENGTH = 1 << 20;

  @Test
  void estimateIncludesThePadding() {
    assertThat(Values.estimateHeapBytes(new PaddedString("a", LENGTH - 1)))
        .as("estimated bytes of a padded value")
        .isGreaterThanOrEqualTo(LENGTH);
  }

  @Test
  void arrayThatRepeatsOneValueIsNotEncodedBeyondTheHeap() {
    SqlArray array = SqlArray.of(Collections.nCopies(4000, "x".repeat(LENGTH)));

    for (Runnable encoder :
        List.<Runnable>of(
            () -> TextFormat.format(array, ZoneOffset.UTC),
            () -> BinaryFormat.encode(array, TypeKind.TEXT_ARRAY),
            () -> RowCodec.encodeValue(array),
            () -> KeyCodec.encode(new Object[] {array}),
            () -> Json.formatValue(array, ZoneOffset.UTC))) {
      assertThatThrownBy(encoder::run).hasMessageContaining("out of memory: the node's heap");
    }
  }

  @Test
  void arrayTextThatFitsIsFormatted() {
    SqlArray array = SqlArray.of(Collections.nCopies(17, "x".repeat(LENGTH)));

    assertThat(TextFormat.format(array, ZoneOffset.UTC).length()).isEqualTo(17 * LENGTH + 18);
  }

  @Test
  void conversionsOfManyElementsSeeTheCancellation() {
    CancellationScope cancelled =
        new CancellationScope(
            () -> {
              throw new MuroException(SqlState.QUERY_CANCELED, "cancelled by the test");
            });
    SqlArray array = SqlArray.of(List.of(1L, 2L));

    for (Runnable conversion :
        List.<Runnable>of(
            () ->
                TextFormat.parse("{1,2}", SqlType.NUMERIC.getArrayType(), EvaluationContext.EMPTY),
            () -> array.mapElements(String::valueOf),
            () -> TextFormat.format(array, ZoneOffset.UTC),
            () -> BinaryFormat.encode(array, TypeKind.INT8_ARRAY),
            () -> Json.formatValue(array, ZoneOffset.UTC),
            () -> ExpressionPrinter.print(Expression.Constant.TRUE, _ -> ""),
            () -> Json.parse("[1,2]", true))) {
      assertThatThrownBy(() -> cancelled.runCancellable(conversion))
          .hasMessage("cancelled by the test");
    }
  }

  @Test
  void escapesCountTowardTheTextLimit() {
    assertThatThrownBy(() -> Json.quote("\1".repeat(3 * LENGTH)))
        .hasMessageContaining("exceeds the limit");
  }
}
