package dev.muro.schema.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.TableDefinition;
import dev.muro.common.Bytes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.expr.Expression;
import dev.muro.types.expr.Expressions;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredCatalogTest {
  @Test
  void uncastTimeLiteralHasOneValueInAllZones() {
    Expression literal =
        new Expression.Cast(
            Expression.Constant.of("2027-01-01", SqlType.UNKNOWN), SqlType.TIMESTAMPTZ, false);
    TableDefinition definition =
        new TableDefinition(
            "postings",
            List.of(new ColumnDescriptor("posted_at", SqlType.TIMESTAMPTZ, false, literal, false)),
            null,
            List.of(),
            List.of(),
            List.of());
    Bytes stored =
        StoredCatalog.EMPTY.withCatalog(Catalog.EMPTY.createTable(definition, _ -> 0)).encode();

    Expression decoded =
        StoredCatalog.decode(stored)
            .catalog()
            .getTable("postings")
            .columns()
            .getFirst()
            .defaultValue();
    EvaluationContext tokyo =
        new EvaluationContext(
            new Object[0], Instant.EPOCH, Instant.EPOCH, ZoneId.of("Asia/Tokyo"), Map.of());
    assertThat(Expressions.evaluate(decoded, tokyo))
        .isEqualTo(Instant.parse("2027-01-01T00:00:00Z"));
  }
}
