package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.access.AccessControl;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.testing.ExpectedFailure;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of five sites have the majority of a table, and the other three that of the system group. */
class RevocationTest {
  private static final String QUERY = "SELECT balance FROM accounts WHERE id = 1";
  private static final int TABLE_SITE = 4;

  private final SqlCluster cluster = new SqlCluster(1);

  /** It has no copy of the table. */
  private final NodeId gateway = cluster.listSiteNodes(TABLE_SITE).getFirst();

  private int clerkId;

  @BeforeEach
  void createTableAndRoles() {
    for (String sql :
        List.of(
            "CALL muro.pause_allocator()",
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int)",
            "INSERT INTO accounts VALUES (1, 5)",
            "CREATE ROLE tellers",
            "CREATE USER clerk IN ROLE tellers",
            "GRANT SELECT, UPDATE ON accounts TO tellers",
            "CALL muro.place_rows('accounts', NULL, NULL, 'r03-2', 'r02-2,r03-2,r04-2')")) {
      cluster.runStatement(0, sql);
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(6));
    clerkId = AccessControl.of(cluster.getFirstNode().getCatalog()).getRole("clerk", Map.of()).id();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void roleUsesAnAvailableFragment(boolean restarts) {
    partitionSites();
    if (restarts) {
      cluster.crashNode(gateway);
      cluster.startStoppedNodes();
      cluster.getSimulation().runFor(Duration.ofSeconds(10));
    }

    for (int expectedBalance = 6; expectedBalance < 10; expectedBalance++) {
      runAsClerk("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
      assertThat(runAsClerk(QUERY).rows().getFirst()).containsExactly((long) expectedBalance);
    }
  }

  @Test
  void missingGrantIsNoDenial() {
    partitionSites();
    cluster.runStatement(0, "GRANT DELETE ON accounts TO clerk");

    assertUnavailable(() -> runAsClerk("DELETE FROM accounts"));
  }

  @Test
  void revocationFailsWhileAnotherGroupServesRoles() {
    partitionSites();

    assertUnavailable(() -> cluster.runStatement(0, "REVOKE tellers FROM clerk"));
    assertThat(runAsClerk(QUERY).rows()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REVOKE SELECT ON accounts FROM tellers",
        "REVOKE tellers FROM clerk",
        "REVOKE USAGE ON SCHEMA public FROM PUBLIC",
        "ALTER ROLE clerk NOINHERIT",
        "DROP ROLE clerk",
        "REVOKE tellers FROM clerk|CALL muro.split_rows('accounts', '1', '2')"
      })
  void nodeThatHasMissedARevocationServesNothing(String statements) {
    cluster.setDisabledNodes(List.of(gateway));
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    for (String sql : statements.split("\\|", -1)) {
      cluster.runStatement(0, sql);
    }
    partitionSites();
    cluster.setDisabledNodes(List.of());
    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(10));

    assertUnavailable(() -> runAsClerk(QUERY));
    assertThat(cluster.runStatement(3, QUERY).rows()).as("the table is available").hasSize(1);
  }

  @Test
  void fencesOfARevocationThatNeverCommitsFailNoRoleInALaterOutage() {
    SqlNode node = cluster.getFirstNode();
    long fencedVersion = node.getCatalog().version() + 1;
    cluster.await(
        node.submitTask(
            _ -> {
              KvTransaction change = node.getData().client().begin(fencedVersion - 1, null);
              var _ = node.getCatalogStore().lockCatalog(change);
              node.getData().rewrites().fenceAllGroups(fencedVersion, change);
              return true;
            }));
    cluster.crashNode(node.getId());
    cluster.startStoppedNodes();
    cluster.getSimulation().runFor(Duration.ofSeconds(20));

    partitionSites();

    assertThat(runAsClerk(QUERY).rows()).hasSize(1);
  }

  @Test
  void renameHidesNoRevocation() {
    cluster.runStatement(0, "CREATE TABLE salaries (id int)");
    cluster.runStatement(0, "GRANT SELECT ON salaries TO clerk");
    partitionSites();
    cluster.runStatement(0, "ALTER TABLE salaries RENAME TO wages");

    assertUnavailable(
        () ->
            cluster.await(
                cluster.submitTask(
                    0,
                    node ->
                        SqlSession.runTransaction(
                            node,
                            false,
                            "ALTER TABLE wages RENAME TO old_wages",
                            "REVOKE ALL ON old_wages FROM clerk"))));
  }

  @Test
  void renameBesideANewTableIsNoRevocation() {
    cluster.runStatement(0, "CREATE TABLE salaries (id int)");
    cluster.runStatement(0, "GRANT SELECT ON salaries TO clerk");
    partitionSites();

    cluster.await(
        cluster.submitTask(
            0,
            node ->
                SqlSession.runTransaction(
                    node,
                    false,
                    "ALTER TABLE salaries RENAME TO wages",
                    "CREATE TABLE bonuses (id int)")));

    assertThat(cluster.runStatement(0, "TABLE wages UNION TABLE bonuses").rows()).isEmpty();
  }

  @Test
  void staleReadsEndWithThePrivilegeAge() {
    cluster.runStatement(0, "ALTER SYSTEM SET muro.max_privilege_age = '5s'");
    partitionSites();

    assertThat(runAsClerk(QUERY).rows()).hasSize(1);
    assertUnavailable(
        () ->
            cluster.await(
                cluster.submitTask(
                    TABLE_SITE, node -> SqlSession.runStaleAsRole(node, clerkId, QUERY))));
  }

  @Test
  void revocationLetsAnOpenTransactionCommit() {
    SqlNode node = cluster.getFirstNode();
    Consumer<String> writer = cluster.await(node.submitTask(SqlSession::beginWriter));
    cluster.runStatement(0, "REVOKE tellers FROM clerk");

    cluster.await(
        node.submitTask(
            _ -> {
              writer.accept("UPDATE accounts SET balance = 7");
              return true;
            }));

    assertThat(cluster.runStatement(0, QUERY).rows().getFirst()).containsExactly(7L);
  }

  @Test
  void revocationRejectsNoScanOfAnEarlierVersion() {
    assertScanOutlastsRevocation();
  }

  @Test
  @ExpectedFailure(bug = "revocation-fence-disturbs-others", message = "or later is required")
  void revocationRejectsNoScanOfASlice() {
    cluster.runStatement(
        0, "CALL muro.place_rows('accounts', '0', '9', 'r03-2', 'r02-2,r03-2,r04-2')");
    cluster.getSimulation().runFor(Duration.ofSeconds(6));

    assertScanOutlastsRevocation();
  }

  private void assertScanOutlastsRevocation() {
    SqlNode node = cluster.getFirstNode();
    Catalog earlier = node.getCatalog();
    Span rows = StorageKeys.createSpan(earlier.getTable("accounts").id(), StorageKeys.ALL_SUFFIXES);
    cluster.runStatement(0, "REVOKE tellers FROM clerk");

    KvTransaction reader = node.getData().client().begin(earlier.version(), null);
    List<ReadRequest> scans =
        reader.partitionScan(rows).stream()
            .<ReadRequest>map(span -> new ReadRequest.Scan(span, false, 10, 1024))
            .toList();

    assertThat(cluster.await(reader.read(scans))).flatMap(ReadResult::rows).hasSize(1);
  }

  private void partitionSites() {
    cluster
        .getSimulation()
        .getNetwork()
        .partition(
            IntStream.of(3, TABLE_SITE)
                .mapToObj(cluster::listSiteNodes)
                .flatMap(List::stream)
                .toList());
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
  }

  private SqlSession.Result runAsClerk(String sql) {
    SqlNode running =
        cluster.listRunningNodes().stream()
            .filter(node -> node.getId().equals(gateway))
            .findFirst()
            .orElseThrow();
    return cluster.await(running.submitTask(node -> SqlSession.runAsRole(node, clerkId, sql)));
  }

  private static void assertUnavailable(ThrowingCallable action) {
    assertThatThrownBy(action).hasFieldOrPropertyWithValue("sqlState", SqlState.CANNOT_CONNECT_NOW);
  }
}
