package dev.muro.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CompositeDescriptor;
import dev.muro.catalog.EnumTypes;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.catalog.access.Acl;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.Binder;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.binder.ddl.ReturnBodyBinder;
import dev.muro.sql.binder.ddl.ValuesStars;
import dev.muro.sql.binder.ddl.ViewBinder;
import dev.muro.sql.binder.ddl.ViewDefinition;
import dev.muro.sql.parser.SqlParser;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import dev.muro.types.RowType;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.function.Volatility;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The definitions of earlier releases keep their functions and types. */
class EarlierDefinitionTest {
  @ParameterizedTest
  @CsvSource({"pg_size_pretty, true", "abs, false"})
  void storedBodyKeepsItsFunction(String name, boolean callsRoutine) {
    RoutineDescriptor overload = createFunction(name, "SELECT 'user';");
    Catalog catalog =
        ReturnBodyBinder.bindStoredBodies(
            SchemaObjects.replaceObjects(
                Catalog.EMPTY,
                _ -> false,
                List.of(overload, createFunction("caller", "SELECT " + name + "(size)::text"))));
    assertThat(catalog.findRoutine("caller(bigint)").orElseThrow().boundBody().dependencies())
        .isEqualTo(callsRoutine ? List.of(overload.getSignature()) : List.of());
  }

  @Test
  void storedViewKeepsItsTypeBesideALaterNamesake() {
    SearchPath path = SearchPath.parse("tenant, public");
    Catalog catalog =
        Schemas.createSchema(
            Catalog.EMPTY, "tenant", Acl.createForSchema(CurrentRole.BOOTSTRAP_ID));
    catalog =
        Views.createView(
            EnumTypes.createEnum(catalog, "rating", List.of("low")),
            new ViewDescriptor(
                "ratings",
                "SELECT 'low'::rating",
                List.of("rating"),
                List.of(SqlType.TEXT),
                List.of(),
                path),
            false);
    EvaluationContext session =
        new EvaluationContext(
            new Object[0],
            Instant.EPOCH,
            Instant.EPOCH,
            ZoneOffset.UTC,
            CurrentRole.addBootstrapIdentity(Map.of()));
    BoundStatement.ObjectChange creation =
        (BoundStatement.ObjectChange)
            Binder.bindSchemaChange(
                (Statement.SchemaStatement)
                    SqlParser.parse("CREATE TYPE tenant.rating AS ENUM ('low')").getFirst(),
                new NameResolver(catalog, List.of(), path),
                session);
    for (CatalogEdit edit : creation.edits()) {
      catalog = edit.applyTo(catalog, _ -> {});
    }

    BoundStatement query =
        Binder.bind(SqlParser.parse("TABLE ratings").getFirst(), catalog, List.of(), List.of());
    assertThat(query.resultColumns().getFirst().type().getUserTypeName()).isEqualTo("rating");
  }

  @ParameterizedTest
  @CsvSource({"01/03/2027, 2027-03-01", "25/02/2027, 2027-02-25", "2027-01-03, 2027-01-03"})
  void storedViewKeepsTheFieldOrderOfItsRowLiteral(String typedDate, String expectedDate) {
    SqlType date = SqlType.of(TypeKind.DATE);
    RowType period = new RowType("period", List.of(new RowType.Field("day", date)));
    String template = "SELECT ('(%s)'::period).day";
    ViewDescriptor view =
        new ViewDescriptor(
            "due",
            template.formatted(typedDate),
            List.of("day"),
            List.of(date),
            List.of("period"),
            SearchPath.DEFAULT);
    Catalog catalog =
        Views.createView(
            SchemaObjects.replaceObjects(
                Catalog.EMPTY, _ -> false, List.of(new CompositeDescriptor(period))),
            view,
            false);

    assertThat(ViewDefinition.formatQuery(catalog, List.of(), view, SearchPath.DEFAULT))
        .isEqualTo(template.formatted(expectedDate));
  }

  @Test
  void storedViewKeepsTheWholeRowOfItsValues() {
    String sql = "SELECT v.* FROM (SELECT 1 a, 2 b) t, LATERAL (VALUES (t.*)) v";
    SqlType rowType = new RowType("", List.of()).toSqlType();
    Catalog catalog =
        Views.createView(
            Catalog.EMPTY,
            new ViewDescriptor(
                "pairs", sql, List.of("column1"), List.of(rowType), List.of(), SearchPath.DEFAULT),
            false);

    BoundStatement query =
        Binder.bind(SqlParser.parse("TABLE pairs").getFirst(), catalog, List.of(), List.of());

    assertThat(query.resultColumns().getFirst().type().kind()).isEqualTo(rowType.kind());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "to_jsonb(column1) | (t.*) | (COALESCE(t.*))",
        "to_jsonb(column1) | (\"t\" . *, 7) | (COALESCE(\"t\" . *), 7)",
        "to_jsonb((column1).b) | (t.*), (t.*) | (COALESCE(t.*)), (COALESCE(t.*))",
        "to_jsonb(column1) | ((t.*).*) | (COALESCE((t.*)))",
        "to_jsonb(column2) | ((t.*).*) | ((t.*).*)",
        "to_jsonb(column1) | ((t).*) | (COALESCE((t)))",
        "to_jsonb((column1).b) | ((t.*).*) | (COALESCE((t.*)))",
        "to_jsonb(column2) | (t.*) | (t.*)"
      })
  void storedViewSpellsOutWholeRows(String output, String storedRows, String expectedRows) {
    String prefix = "SELECT " + output + " AS j FROM (SELECT 1 a, 2 b) t, LATERAL (VALUES ";
    ViewDescriptor view =
        new ViewDescriptor(
            "pairs",
            prefix + storedRows + ") v",
            List.of("j"),
            List.of(SqlType.of(TypeKind.JSONB)),
            List.of(),
            SearchPath.DEFAULT);
    Catalog catalog = Views.createView(Catalog.EMPTY, view, false);

    assertThat(ViewDefinition.formatQuery(catalog, List.of(), view, SearchPath.DEFAULT))
        .isEqualTo(prefix + expectedRows + ") v");
  }

  @Test
  void storedBodyKeepsTheWholeRowOfItsValues() {
    RoutineDescriptor function =
        createFunction(
            "format_pair",
            "SELECT (SELECT column1::text FROM (SELECT 1 a, 2 b) t, LATERAL (VALUES (t.*)) v)");
    Catalog catalog =
        ValuesStars.migrateRoutines(
            ReturnBodyBinder.bindStoredBodies(
                SchemaObjects.replaceObjects(Catalog.EMPTY, _ -> false, List.of(function))));
    ViewDescriptor body = catalog.findRoutine(function.getSignature()).orElseThrow().boundBody();

    assertThat(ViewDefinition.formatQuery(catalog, List.of(), body, SearchPath.DEFAULT))
        .as("stored body")
        .contains("COALESCE(t.*)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT 1; VALUES (t.*, 1), ((r).*, 2) | SELECT 1; VALUES (COALESCE(t.*), 1), (COALESCE((r)), 2)",
        "INSERT INTO u VALUES (t.*), ((r).*) | INSERT INTO u VALUES (t.*), ((r).*)",
        "INSERT INTO u VALUES (t.*) LIMIT 1 | INSERT INTO u VALUES (COALESCE(t.*)) LIMIT 1",
        "VALUES (((VALUES (t.*))).*) | VALUES (COALESCE(((VALUES (COALESCE(t.*))))))",
        "VALUES ((t). /* a.b */ *) | VALUES (COALESCE((t)))",
        "VALUES (t.*) ) | VALUES (t.*) )"
      })
  void stringBodySpellsOutWholeRowsUnlessItIsMarked(String storedBody, String expectedBody) {
    RoutineDescriptor function = createFunction("format_pair", storedBody);
    assertThat(migrateBody(function)).isEqualTo(expectedBody);
    assertThat(migrateBody(function.withBody(expectedBody, false))).isEqualTo(expectedBody);
    assertThat(migrateBody(function.withBody(storedBody, true))).isEqualTo(storedBody);
  }

  @ParameterizedTest
  @CsvSource({"g, INT4", "ARRAY[g], INT4_ARRAY", "ROW(g), COMPOSITE"})
  void storedViewOverAScalarFunctionHasTheTypeOfItsRows(String output, TypeKind expectedKind) {
    ViewDescriptor view =
        new ViewDescriptor(
            "numbers",
            "SELECT " + output + " AS g FROM generate_series(1, 2) g(i)",
            List.of("g"),
            List.of(new RowType("", List.of()).toSqlType()),
            List.of(),
            SearchPath.DEFAULT);
    Catalog catalog = ViewBinder.correctRowColumns(Views.createView(Catalog.EMPTY, view, false));
    assertThat(catalog.views().get("numbers").columnTypes())
        .extracting(SqlType::kind)
        .containsExactly(expectedKind);
  }

  @Test
  void storedViewStillSelectsTheFieldOfAScalarFunction() {
    String source = " FROM (SELECT g FROM generate_series(1, 2) g(i)) numbers";
    ViewDescriptor view =
        new ViewDescriptor(
            "fields",
            "SELECT (g).i" + source,
            List.of("i"),
            List.of(SqlType.INT4),
            List.of(),
            SearchPath.DEFAULT);
    Catalog catalog = Views.createView(Catalog.EMPTY, view, false);
    assertThat(ViewDefinition.formatQuery(catalog, List.of(), view, SearchPath.DEFAULT))
        .isEqualToNormalizingWhitespace("SELECT (g) AS i" + source);
  }

  @Test
  void storedViewKeepsTheRowAroundACompositeOutput() {
    RowType pair = new RowType("pair", List.of(new RowType.Field("amount", SqlType.INT4)));
    RoutineDescriptor function =
        createFunction(
            "get_pair",
            "SELECT ROW(1)::pair",
            new RoutineDescriptor.Column("result", pair.toSqlType()));
    ViewDescriptor view =
        new ViewDescriptor(
            "pairs",
            "SELECT f, ((f).result).amount FROM get_pair(1) f",
            List.of("f", "amount"),
            List.of(new RowType("", List.of()).toSqlType(), SqlType.INT4),
            List.of(function.getSignature()),
            SearchPath.DEFAULT);
    Catalog catalog =
        Views.createView(
            SchemaObjects.replaceObjects(
                Catalog.EMPTY, _ -> false, List.of(new CompositeDescriptor(pair), function)),
            view,
            false);

    BoundStatement query =
        Binder.bind(SqlParser.parse("TABLE pairs").getFirst(), catalog, List.of(), List.of());

    assertThat(query.resultColumns().getFirst().type().rowType())
        .isNotNull()
        .extracting(RowType::listFieldNames)
        .isEqualTo(List.of("result"));
    assertThat(
            ViewDefinition.formatQuery(
                catalog,
                List.of(),
                view.withText(
                    view.sql().replace("get_pair(1)", "get_pair(1) WITH ORDINALITY"), false),
                SearchPath.DEFAULT))
        .contains("row_number() OVER () FROM (SELECT get_pair(1")
        .endsWith(")) \"?row?\") f(result, ordinality)");
  }

  private static String migrateBody(RoutineDescriptor function) {
    return ValuesStars.migrateRoutines(
            SchemaObjects.replaceObjects(Catalog.EMPTY, _ -> false, List.of(function)))
        .findRoutine(function.getSignature())
        .orElseThrow()
        .body();
  }

  /** An unbound body reads the literal in the zone of its caller, as PostgreSQL does. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "timestamptz '2027-01-01' | false",
        "now() > '2027-01-01 09:00' | false",
        "date '01/02/2027' | false",
        "timestamptz '2027-01-01 00:00+02' | true",
        "date '2027-01-02' | true"
      })
  void bodyIsBoundUnlessALiteralDependsOnTheSession(String value, boolean isBound) {
    RoutineDescriptor function = createFunction("get_start", "SELECT (" + value + ")::text");
    Catalog catalog =
        ReturnBodyBinder.bindStoredBodies(
            SchemaObjects.replaceObjects(Catalog.EMPTY, _ -> false, List.of(function)));
    assertThat(catalog.findRoutine(function.getSignature()).orElseThrow().boundBody() != null)
        .isEqualTo(isBound);
  }

  private static RoutineDescriptor createFunction(String name, String body) {
    return createFunction(name, body, new RoutineDescriptor.Column("", SqlType.TEXT));
  }

  private static RoutineDescriptor createFunction(
      String name, String body, RoutineDescriptor.Column result) {
    return new RoutineDescriptor(
        name,
        false,
        RoutineDescriptor.Language.SQL,
        List.of(new RoutineDescriptor.Parameter("size", SqlType.INT8, true, false, null, false)),
        List.of(result),
        false,
        Volatility.VOLATILE,
        false,
        body,
        null,
        null,
        false,
        true,
        null,
        false);
  }
}
