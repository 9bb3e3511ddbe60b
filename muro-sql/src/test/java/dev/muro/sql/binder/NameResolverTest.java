package dev.muro.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.sql.BindException;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NameResolverTest {
  /** Has the views of a release that stored no search path, one of which hides a system view. */
  private static final Catalog CATALOG =
      new Catalog(
          1,
          256,
          Map.of(),
          Map.of(
              "pg_tables", createReleasedView("pg_tables", "SELECT 1 AS own", List.of()),
              "report",
                  createReleasedView("report", "SELECT own FROM pg_tables", List.of("pg_tables"))),
          List.of());

  @Test
  void releasedViewKeepsTheRelationThatHidASystemView() {
    assertThat(bindStatement("TABLE report").dependencies().streamRelationNames())
        .containsExactly("report", "pg_tables");
  }

  @ParameterizedTest
  @CsvSource({
    "TABLE missing, RELATION, missing",
    "SELECT missing FROM report, RELATION, report",
    "SELECT nextval('missing'), RELATION, missing",
    "SELECT NULL::missing[], TYPE, missing",
    "SELECT missing(), ROUTINE, missing",
    "SELECT lower(1), ROUTINE, lower"
  })
  void errorHasTheNamesThatWereLookedUp(String sql, Dependency.Kind kind, String name) {
    assertThat(
            catchThrowableOfType(BindException.class, () -> bindStatement(sql))
                .getDependencies()
                .getEntries())
        .contains(new Dependency(kind, name));
  }

  @Test
  void builtInNamesThatNoUserObjectCanHideAreNoDependencies() {
    assertThat(
            bindStatement("SELECT pg_catalog.lower('a'::text) FROM pg_catalog.unnest(ARRAY[1])")
                .dependencies()
                .getEntries())
        .isEmpty();
  }

  private static BoundStatement bindStatement(String sql) {
    return Binder.bind(SqlParser.parse(sql).getFirst(), CATALOG, List.of(), List.of());
  }

  private static ViewDescriptor createReleasedView(
      String name, String sql, List<String> dependencies) {
    return new ViewDescriptor(
        name,
        sql,
        List.of("own"),
        List.of(SqlType.INT4),
        dependencies,
        List.of(),
        true,
        null,
        false);
  }
}
