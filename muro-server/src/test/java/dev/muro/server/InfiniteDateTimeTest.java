package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.server.differential.SqlClient;
import dev.muro.server.differential.SqlScript;
import dev.muro.testpg.PostgresServer;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.format.BinaryFormat;
import dev.muro.types.format.TextFormat;
import dev.muro.types.function.FunctionDefinition;
import dev.muro.types.function.FunctionRegistry;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares infinite dates and timestamps with those of a running PostgreSQL. */
class InfiniteDateTimeTest extends ClusterTestBase {
  private static final List<String> TYPES = List.of("date", "timestamp", "timestamptz");
  private static final List<String> VALUES = List.of("infinity", "-infinity", "2027-01-08 04:05");
  private static final String UNITS =
      "microseconds milliseconds second minute hour day week month quarter year decade century"
          + " millennium dow isodow doy isoyear epoch julian timezone timezone_hour timezone_minute unknown";

  @Test
  void everySignatureAgreesOnConstantsAndColumns() throws Exception {
    List<String> operands = TYPES.stream().flatMap(type -> listValues(type).stream()).toList();
    List<String> requests = new ArrayList<>(List.of("SET TimeZone = 'Europe/Zurich'"));
    // The name of each column is the expression of its value.
    requests.add(
        operands.stream()
            .map(name -> name + " " + name.replaceAll(".*::|\"", ""))
            .collect(Collectors.joining(", ", "CREATE TABLE operands (", ")")));
    requests.add(
        "INSERT INTO operands SELECT %s FROM generate_series(1, 2)"
            .formatted(String.join(", ", operands).replace("\"", "")));
    try (PostgresServer server = PostgresServer.start();
        Connection reference = server.connect();
        SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      assertThat(SqlScript.compareServers(requests, postgres, muro)).isEmpty();
      assertThat(executeSql("SELECT count(*) FROM operands")).containsExactly("2");
      List<String> calls =
          TestCluster.executeSql(
                  reference, "SELECT proname FROM pg_proc UNION SELECT oprname FROM pg_operator")
              .stream()
              .flatMap(name -> FunctionRegistry.listOverloads(name).stream())
              .filter(function -> function.parameterKinds().stream().anyMatch(TypeKind::isDateTime))
              .flatMap(InfiniteDateTimeTest::generateCalls)
              .toList();
      List<String> script = new ArrayList<>();
      for (String call : calls) {
        for (String query :
            List.of("SELECT " + call.replace("\"", ""), "SELECT " + call + " FROM operands")) {
          String expected = postgres.runRequest(query);
          boolean isInfiniteNumeric = expected.contains(":1700)") && expected.contains("Infinity");
          script.addAll(List.of(query, "-> " + (isInfiniteNumeric ? "error 0A000" : expected)));
        }
      }
      assertThat(calls).hasSizeGreaterThan(500);
      assertThat(SqlScript.findDifferences(script, muro)).isEmpty();
    }
  }

  @Test
  void statementsAgreeForEachType() throws Exception {
    List<String> differences = new ArrayList<>();
    try (PostgresServer server = PostgresServer.start();
        SqlClient postgres = new SqlClient(server.getPort(), "");
        SqlClient muro = cluster.connectClient(3)) {
      executeSql("CALL muro.pause_allocator()");
      for (String type : TYPES) {
        differences.addAll(SqlScript.compareServers(readRequests("schema", type), postgres, muro));
        executeSql(
            "ALTER TABLE periods SET (slice_column = 'ends', slice_bounds = '2027-02-01,infinity')",
            "CALL muro.place_rows('periods', '1000', '2000', 's1', 's0,s1,s2')");
        differences.addAll(SqlScript.compareServers(readRequests("queries", type), postgres, muro));
      }
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void binaryFormatHasTheBytesOfPostgres() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Connection reference = server.connect()) {
      for (String typeName : TYPES) {
        for (String text : VALUES) {
          SqlType type = SqlType.resolveName(typeName, List.of());
          Object value = TextFormat.parse(text, type, EvaluationContext.EMPTY);
          byte[] expected =
              HexFormat.of()
                  .parseHex(
                      TestCluster.executeSql(
                              reference,
                              "SELECT encode(%s_send('%s UTC'), 'hex')".formatted(typeName, text))
                          .getFirst());

          assertThat(BinaryFormat.encode(value, type.kind())).isEqualTo(expected);
          assertThat(BinaryFormat.decode(expected, 0, expected.length, type.kind()))
              .isEqualTo(value);
        }
      }
    }
  }

  @Test
  void driverRoundTripsMinimumAndMaximum() throws Exception {
    for (Object value :
        List.of(
            LocalDate.MIN,
            LocalDate.MAX,
            LocalDateTime.MIN,
            LocalDateTime.MAX,
            OffsetDateTime.MIN,
            OffsetDateTime.MAX)) {
      try (PreparedStatement statement =
          connection.prepareStatement("SELECT v, isfinite(v) FROM (SELECT ? v) source")) {
        // pgjdbc requests binary results from the sixth execution on.
        for (int execution = 0; execution < 7; execution++) {
          statement.setObject(1, value);
          try (ResultSet result = statement.executeQuery()) {
            assertThat(result.next()).isTrue();
            assertThat((Object) result.getObject(1, value.getClass())).isEqualTo(value);
            assertThat(result.getBoolean(2)).isFalse();
          }
        }
      }
    }
  }

  /** Replaces $TYPE with {@code type}, and repeats a request with $OTHER for each type. */
  private static List<String> readRequests(String name, String type) throws IOException {
    return RecordedAnswersTest.readResource("infinity-" + name + ".sql")
        .replace("$TYPE", type)
        .lines()
        .flatMap(line -> TYPES.stream().map(other -> line.replace("$OTHER", other)).distinct())
        .toList();
  }

  private static Stream<String> generateCalls(FunctionDefinition function) {
    boolean isOperator = !Character.isLetter(function.name().charAt(0));
    String separator = isOperator ? " " + function.name() + " " : ", ";
    Stream<String> argumentLists = Stream.of("");
    for (int index = 0; index < function.parameterKinds().size(); index++) {
      List<String> arguments = listArguments(function, index);
      argumentLists =
          argumentLists.flatMap(
              prefix ->
                  arguments.stream()
                      .map(next -> prefix.isEmpty() ? next : prefix + separator + next));
    }
    return argumentLists
        .filter(list -> list.contains("infinity"))
        .map(list -> (isOperator ? "" : function.name()) + "(" + list + ")")
        .map(call -> call.replaceFirst("^(extract.*)::text,", "$1 FROM"));
  }

  private static List<String> listArguments(FunctionDefinition function, int index) {
    TypeKind kind = function.getParameterKind(index);
    if (kind.isDateTime()) {
      return listValues(kind.getCatalogName());
    }
    String literals =
        switch (kind) {
          case INT4 -> "0 -2147483648 2147483647";
          case TIME -> "00:00 23:59:59.999999";
          case INTERVAL -> "0 1us -1hour 1day -100000years";
          case TEXT ->
              function.name().equals("to_char")
                  ? "YYYY J"
                  : (index == 0 && !function.name().equals("timezone"))
                      ? UNITS
                      : "MSK Asia/Tokyo unknown";
          default -> throw new AssertionError("no arguments for " + function.getSignature());
        };
    return Stream.of(literals.split(" ", -1))
        .map(text -> "'" + text + "'::" + kind.getCatalogName())
        .toList();
  }

  private static List<String> listValues(String type) {
    return VALUES.stream().map(value -> "\"'%s'::%s\"".formatted(value, type)).toList();
  }
}
