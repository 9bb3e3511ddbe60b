package dev.muro.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.muro.net.netty.SystemClock;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.pgwire.engine.CachedRoles;
import dev.muro.server.console.ConsoleHandler;
import dev.muro.server.console.ConsoleLogins;
import dev.muro.server.http.HttpListener;
import dev.muro.server.http.HttpPort;
import dev.muro.server.status.AdminService;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The console's logins and rights, and its pages in the browser that bin/test names in
 * MURO_BROWSER.
 */
@Timeout(180)
class ConsoleTest extends ClusterTestBase {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final HttpClient CLIENT = HttpClient.newHttpClient();
  private static final List<String> SUPERUSER_REQUESTS =
      List.of(
          "capacity", "overview", "nodes", "tables", "fragments", "moves", "statements", "jobs");

  private final ConsoleClient console = new ConsoleClient(cluster.getHttpPort(0));

  @Test
  void requestsNeedALogin() throws Exception {
    String token = console.logIn("muro", "secret");
    for (String name : SUPERUSER_REQUESTS) {
      assertThat(console.sendRequest("", name, "{}").statusCode()).as(name).isEqualTo(401);
      assertThat(console.sendRequest(token, name, "{}").statusCode()).as(name).isEqualTo(200);
    }
    for (Map<String, String> login :
        List.of(
            Map.of("user", "muro", "password", "wrong"),
            Map.of("user", "muro"),
            Map.of("user", "nobody", "password", "secret"))) {
      assertThat(console.sendRequest("", "login", MAPPER.writeValueAsString(login)).statusCode())
          .isEqualTo(401);
    }
    console.sendRequest(token, "logout", "{}");
    assertThat(console.sendRequest(token, "sessions", "{}").statusCode()).isEqualTo(401);
  }

  @Test
  void invalidRequestsGetClientErrors() throws Exception {
    String token = console.logIn("muro", "secret");
    for (String body :
        List.of(
            "",
            "null",
            "[",
            "{\"offset\": -1}",
            "{\"other\": 1}",
            "{" + " ".repeat(20_000) + "}")) {
      assertThat(console.sendRequest(token, "moves", body).statusCode()).isEqualTo(400);
    }
    assertThat(console.sendRequest(token, "plan", "{}").statusCode()).isEqualTo(400);
    assertThat(console.sendRequest(token, "job", "{\"command\": \"drop\"}").statusCode())
        .isEqualTo(400);
    assertThat(console.sendRequest(token, "other", "{}").statusCode()).isEqualTo(404);
    assertThat(
            CLIENT
                .send(
                    HttpRequest.newBuilder(console.createUri("ConsoleFiles.class")).build(),
                    HttpResponse.BodyHandlers.discarding())
                .statusCode())
        .isEqualTo(404);
  }

  @Test
  void roleHasTheRightsOfItsSqlSessions() throws Exception {
    executeSql("CREATE USER clerk PASSWORD 'first'");
    String token = console.logIn("clerk", "first");
    for (String name : SUPERUSER_REQUESTS) {
      assertThat(console.sendRequest(token, name, "{}").statusCode()).as(name).isEqualTo(403);
    }
    assertThat(console.sendRequest(token, "job", "{\"command\": \"cancel\"}").statusCode())
        .isEqualTo(403);
    String processId = executeSql("SELECT pg_backend_pid() AS confidential").getFirst();
    assertThat(console.sendRequest(token, "sessions", "{\"includesIdle\": true}").body())
        .contains(processId)
        .doesNotContain("confidential", "127.0.0.1");
    assertThat(
            console
                .sendRequest(
                    token, "sessions", "{\"includesIdle\": true, \"filter\": \"confidential\"}")
                .body())
        .contains("\"totalCount\":0");
    assertThat(
            console
                .sendRequest(
                    token, "signal", "{\"terminates\": true, \"processId\": " + processId + "}")
                .statusCode())
        .isEqualTo(403);

    executeSql("ALTER ROLE clerk SUPERUSER");
    assertThat(console.sendRequest(token, "overview", "{}").statusCode()).isEqualTo(200);
    executeSql("ALTER ROLE clerk NOSUPERUSER");
    assertThat(console.sendRequest(token, "overview", "{}").statusCode()).isEqualTo(403);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER ROLE temp PASSWORD 'second'",
        "ALTER ROLE temp PASSWORD NULL",
        "ALTER ROLE temp NOLOGIN",
        "ALTER ROLE temp VALID UNTIL '2001-01-01'",
        "DROP ROLE temp"
      })
  void changedCredentialsEndTheLogin(String change) throws Exception {
    executeSql("DROP ROLE IF EXISTS temp", "CREATE USER temp PASSWORD 'first'");
    String token = console.logIn("temp", "first");
    executeSql(change);
    assertThat(console.sendRequest(token, "sessions", "{}").statusCode()).isEqualTo(401);
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "MURO_BROWSER", matches = ".+")
  void operatorFindsMoveBlockerAndDeadNode(@TempDir Path backupDirectory) throws Exception {
    // The table's name must appear as text on every page.
    String table = "\"<img src=x>\"";
    executeSql(
        "CREATE TABLE %s (id int PRIMARY KEY)".formatted(table),
        "INSERT INTO %s SELECT generate_series(1, 30)".formatted(table),
        "CALL muro.place_rows('<img src=x>', '10', '20', 's1', 's0,s1,s2')",
        "CALL muro.backup('%s', true)".formatted(backupDirectory));
    cluster.stopNode(3);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection waiter = cluster.connect(1);
        Connection blocker = cluster.connect(2)) {
      cluster.executeWhenAvailable(
          1, "SELECT count(*) FROM muro.moves", "SELECT max(id) FROM " + table);
      TestCluster.executeSql(
          blocker, "BEGIN", "SELECT * FROM %s WHERE id = 11 FOR UPDATE".formatted(table));
      Future<List<String>> deletion =
          executor.submit(
              () ->
                  TestCluster.executeSql(
                      waiter, "DELETE FROM %s WHERE id = 11 RETURNING id".formatted(table)));
      runBrowserScenario(
          "small-cluster", console.createUri("").toString(), cluster.createConfig(3).name());
      assertThat(deletion.get()).containsExactly("11");
    } finally {
      cluster.startNode(3, () -> {});
      cluster.awaitService(3);
    }
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "MURO_BROWSER", matches = ".+")
  void pagesStaySmallWithAThousandNodes() throws Exception {
    runSyntheticScenario("large-cluster", new SyntheticAdminService());
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "MURO_BROWSER", matches = ".+")
  void pageThatIsNotRefreshedSaysSo() throws Exception {
    runSyntheticScenario("refresh", new SyntheticAdminService());
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "MURO_BROWSER", matches = ".+")
  void siteThatIsCutOffShowsNoFiguresOfTheOthers() throws Exception {
    SyntheticAdminService admin = new SyntheticAdminService();
    admin.isolateHotSite();
    runSyntheticScenario("cut-off", admin);
  }

  private static void runSyntheticScenario(String scenario, AdminService admin) throws Exception {
    try (HttpListener server =
        new HttpListener(
            new HttpPort(new InetSocketAddress("127.0.0.1", 0), null),
            Thread::startVirtualThread,
            new ConsoleHandler(
                admin,
                new ConsoleLogins(
                    "muro", "secret", () -> CachedRoles.BOOTSTRAP_ONLY, AuditLog.NONE),
                "s0-1",
                new SystemClock()))) {
      runBrowserScenario(
          scenario,
          "http://127.0.0.1:" + server.getAddress().getPort() + "/",
          admin.getTopology().getNode(SyntheticAdminService.DEAD_NODE).name(),
          admin.getTopology().getSiteName(SyntheticAdminService.HOT_SITE));
    }
  }

  @Test
  void signalSparesAnotherSessionWithTheSameNumber() throws Exception {
    String token = console.logIn("muro", "secret");
    String query =
        "SELECT pid, (extract(epoch FROM backend_start) * 1000000)::bigint FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    String[] session = executeSql(query).getFirst().split("\\|");
    long startMicros = Long.parseLong(session[1]);
    String body = "{\"terminates\": true, \"processId\": %s, \"startMicros\": %d}";

    assertThat(
            console
                .sendRequest(token, "signal", body.formatted(session[0], startMicros - 1))
                .body())
        .contains("\"result\":false");
    assertThat(executeSql("SELECT 1")).containsExactly("1");
    assertThat(console.sendRequest(token, "signal", body.formatted(session[0], startMicros)).body())
        .contains("\"result\":true");
  }

  @Test
  void terminationSparesALaterTransactionOfTheSession() throws Exception {
    String token = console.logIn("muro", "secret");
    String query =
        "SELECT pid, (extract(epoch FROM backend_start) * 1000000)::bigint, (extract(epoch FROM xact_start) * 1000000)::bigint FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    String body =
        "{\"terminates\": true, \"processId\": %s, \"startMicros\": %s, \"transactionStartMicros\": %s}";
    Object[] shown = executeSql("BEGIN", query).getFirst().split("\\|");
    Object[] later = executeSql("COMMIT", "BEGIN", query).getFirst().split("\\|");

    assertThat(console.sendRequest(token, "signal", body.formatted(shown)).body())
        .contains("\"result\":false");
    assertThat(console.sendRequest(token, "signal", body.formatted(later)).body())
        .contains("\"result\":true");
  }

  private static void runBrowserScenario(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("node", "src/test/js/console-scenarios.js"));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
