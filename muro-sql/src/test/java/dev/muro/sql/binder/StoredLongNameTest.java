package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.ResultColumn;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Names of more than 63 bytes, which releases up to 0.3.0 stored, stay distinct and usable. */
class StoredLongNameTest {
  private static final String PREFIX = "é".repeat(62);

  @Test
  void keepsTheAliasesOfAReleasedViewApart() {
    ViewDescriptor view =
        new ViewDescriptor(
            "v",
            "SELECT (SELECT #a FROM (SELECT true #b) u) FROM (SELECT 1 #a) t".replace("#", PREFIX),
            List.of("n"),
            List.of(SqlType.INT4),
            List.of(),
            List.of(),
            false,
            null,
            false);
    Catalog catalog = new Catalog(1, 256, Map.of(), Map.of("v", view), List.of());

    assertThat(
            Binder.bind(SqlParser.parse("TABLE v").getFirst(), catalog, List.of(), List.of())
                .resultColumns())
        .extracting(ResultColumn::type)
        .containsExactly(SqlType.INT4);
  }

  @Test
  void truncatesOnlyTheNamesThatAreNotStored() {
    ViewDescriptor view =
        new ViewDescriptor(
            PREFIX + "v",
            "SELECT #a, #b FROM (SELECT 1 #a, true #b) t".replace("#", PREFIX),
            List.of(PREFIX + "a", PREFIX + "b"),
            List.of(SqlType.INT4, SqlType.BOOLEAN),
            List.of(),
            SearchPath.DEFAULT);
    Catalog catalog = new Catalog(1, 256, Map.of(), Map.of(view.name(), view), List.of());
    String sql = "SELECT #b, #a_beyond_63_characters, #a AS #c FROM #v".replace("#", PREFIX);

    assertThat(
            Binder.bind(
                    SqlParser.parseWithText(sql).getFirst().resolveSyntax(catalog),
                    catalog,
                    List.of(),
                    List.of())
                .resultColumns())
        .containsExactly(
            new ResultColumn(
                PREFIX + "b", SqlType.BOOLEAN, new ResultColumn.Source(view.name(), 2)),
            new ResultColumn(PREFIX + "a", SqlType.INT4, new ResultColumn.Source(view.name(), 1)),
            new ResultColumn(
                "é".repeat(31), SqlType.INT4, new ResultColumn.Source(view.name(), 1)));
  }
}
