package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.catalog.DataRemoval;
import dev.muro.catalog.RewriteJob;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.recovery.RecoveryPlan;
import dev.muro.schema.store.CatalogCache;
import dev.muro.schema.store.RecoveredSchema;
import dev.muro.txn.api.StagingLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site 3 has no replica, and keeps the catalog of schema changes that the system group loses. */
class AbandonedCatalogTest {
  private final SqlCluster cluster =
      new SqlCluster(1, StagingLimits.DEFAULT, ClusterTopology.createUniform(4, 1));

  @Test
  void nodeWithoutReplicasFollowsTheRecoveredCatalog() {
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY, iban text)");
    cluster.runStatement(0, "INSERT INTO accounts VALUES (1, 'NL01')");
    runForSeconds(3);
    cluster.crashNode(cluster.listSiteNodes(2).getFirst());
    cluster.runStatement(0, "CREATE TABLE notes (id int PRIMARY KEY, body text)");
    for (int index = 0; index < 8; index++) {
      cluster.runStatement(0, "CREATE TABLE drafts" + index + " (id int PRIMARY KEY)");
    }
    recoverWithoutTwoDisks();

    cluster.runStatement(0, "CREATE TABLE payments (id int PRIMARY KEY, payee text)");
    cluster.runStatement(0, "CREATE UNIQUE INDEX ON accounts (iban)");

    cluster.runStatement(3, "INSERT INTO notes VALUES (7, 'a note')");
    assertThat(cluster.runStatement(0, "SELECT * FROM notes").rows()).hasSize(1);
    assertThatThrownBy(() -> cluster.runStatement(3, "INSERT INTO accounts VALUES (3, 'NL01')"))
        .hasMessageContaining("unique");
    assertThat(cluster.runStatement(3, "SELECT * FROM payments").rows()).isEmpty();
  }

  @Test
  void intactGroupKeepsTheSchemaThatItsRowsFollow() {
    moveUserGroup(1, 2, 3);
    changeSchemaWithoutSite(2);
    recoverWithoutTwoDisks();

    cluster.runStatement(0, "ALTER TABLE accounts ADD COLUMN overdraft int");

    assertOneRowMatches("iban = 'NL01' AND overdraft IS NULL");
    assertOneRowMatches("region = 7");
  }

  @Test
  void groupThatWentBackTooKeepsTheEarlierSchema() {
    changeSchemaWithoutSite(2);
    recoverWithoutTwoDisks();

    assertOneRowMatches("region = 7");
  }

  @Test
  void tableWhoseCopyPrecedesARewriteFailsUntilItIsTruncated() {
    moveUserGroup(0, 1, 3);
    cluster.runStatement(0, "CREATE TABLE notes (id int PRIMARY KEY)");
    cluster.runStatement(0, "INSERT INTO notes VALUES (1)");
    cluster.runStatement(0, "ALTER TABLE notes ADD COLUMN rank int DEFAULT 5");
    changeSchemaWithoutSite(3);
    cluster.runStatement(0, "CREATE VIEW regions AS SELECT region FROM accounts");

    recoverWithoutTwoDisks();

    assertAccountsAreLost();
    assertThat(cluster.runStatement(0, "SELECT id FROM notes WHERE rank = 5").rows()).hasSize(1);
    cluster.runStatement(0, "TRUNCATE accounts");
    cluster.runStatement(3, "INSERT INTO accounts VALUES (1, 'NL01', 7)");
    assertOneRowMatches("region = 7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableWhoseCopyLacksAnAddedDefaultFailsUntilItsLossIsAccepted(
      boolean inTransaction, @TempDir Path directory) {
    insertAccountAndStopItsLastCopy();
    String change = "ALTER TABLE accounts ADD COLUMN region int DEFAULT 7";
    cluster.await(
        cluster.submitTask(
            0,
            node ->
                inTransaction
                    ? SqlSession.runTransaction(node, false, "CREATE TABLE notes (id int)", change)
                    : SqlSession.runTransaction(node, false, change)));

    recoverWithoutTwoDisks();

    assertAccountsAreLost();
    BackupLocation location = new BackupLocation(directory.toString(), Map.of());
    cluster.await(
        cluster.submitTask(
            0,
            node -> {
              node.getData().backups().takeSnapshot(location, Set.of());
              return true;
            }));
    assertThatThrownBy(() -> ArchivedCluster.readRows(location, null, "accounts"))
        .hasMessageContaining("lacks its last rewrite");
    cluster.runStatement(0, "CALL muro.accept_table_loss('accounts')");
    assertOneRowMatches("region IS NULL");
  }

  @Test
  void tableThatReplacedItsSourceInOneTransactionIsLost() {
    insertAccountAndStopItsLastCopy();
    cluster.await(
        cluster.submitTask(
            0,
            node ->
                SqlSession.runTransaction(
                    node,
                    false,
                    "CREATE TABLE copied AS SELECT id, iban, 7 AS region FROM accounts WHERE id = 1",
                    "DROP TABLE accounts")));
    cluster.runStatement(0, "ALTER TABLE copied RENAME TO accounts");

    recoverWithoutTwoDisks();

    assertAccountsAreLost();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          table accounts | DROP TABLE accounts
          table accounts | TRUNCATE accounts
          column iban of table accounts | ALTER TABLE accounts DROP COLUMN iban
          column iban of table accounts | CREATE TABLE notes (id int); ALTER TABLE accounts DROP COLUMN iban
          | ALTER TABLE accounts RENAME TO customers
          | ALTER TABLE accounts ALTER COLUMN id TYPE text
          """)
  void removalOfDataThatALostCommitHasCopiedIsReported(String description, String statements) {
    cluster.runStatement(0, "CREATE TABLE history (id int PRIMARY KEY, iban text)");
    cluster.runStatement(0, "CREATE TABLE obsolete (id int PRIMARY KEY)");
    cluster.runStatement(0, "DROP TABLE obsolete");
    runForSeconds(10);
    insertAccountAndStopItsLastCopy();
    cluster.runStatement(0, "INSERT INTO history SELECT * FROM accounts WHERE id = 1");
    cluster.await(
        cluster.submitTask(
            0, node -> SqlSession.runTransaction(node, false, statements.split("; ", -1))));

    RecoveredSchema schema = RecoveredSchema.decodeFrom(recoverWithoutTwoDisks());

    assertThat(schema.listRemovalsInLossWindow())
        .extracting(DataRemoval::description)
        .isEqualTo(Stream.ofNullable(description).toList());
  }

  private void insertAccountAndStopItsLastCopy() {
    moveUserGroup(0, 1, 3);
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY, iban text)");
    cluster.runStatement(0, "INSERT INTO accounts VALUES (1, 'NL01')");
    runForSeconds(3);
    cluster.crashNode(cluster.listSiteNodes(3).getFirst());
  }

  /** The backfill has found no duplicate, because of a deletion that the remaining copy lacks. */
  @ParameterizedTest
  @EnumSource(names = {"DELETE_ONLY", "BACKFILLING"})
  void uniqueIndexThatIsBeingBuiltIsNotCreatedOverDuplicates(RewriteJob.Phase phase) {
    moveUserGroup(0, 1, 3);
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY, iban text)");
    cluster.runStatement(0, "INSERT INTO accounts VALUES (1, 'NL01'), (2, 'NL01')");
    runForSeconds(3);
    cluster.crashNode(cluster.listSiteNodes(3).getFirst());
    cluster.runStatement(0, "DELETE FROM accounts WHERE id = 2");
    String creation = "CREATE UNIQUE INDEX by_iban ON accounts (iban)";
    var _ = cluster.submitTask(0, node -> SqlSession.runTransaction(node, false, creation));
    CatalogCache cache = cluster.listRunningNodes().getLast().getCatalogStore().getCache();
    cluster
        .getSimulation()
        .runUntil(
            () -> cache.getCurrent().rewrites().stream().anyMatch(job -> job.phase() == phase),
            SqlCluster.AWAIT_TIMEOUT);
    cluster.crashNode(cluster.listSiteNodes(0).getFirst());

    recoverWithoutTwoDisks();
    runForSeconds(30);

    assertThat(cluster.runStatement(0, "SELECT 1 FROM pg_class WHERE relname = 'by_iban'").rows())
        .isEmpty();
    assertThatThrownBy(() -> cluster.runStatement(0, creation)).hasMessageContaining("unique");
  }

  private void assertAccountsAreLost() {
    for (String sql :
        List.of(
            "SELECT count(*) FROM accounts",
            "SELECT * FROM accounts WHERE id = 1",
            "INSERT INTO accounts VALUES (2, 'NL02', 7)",
            "UPDATE accounts SET region = 8",
            "DELETE FROM accounts",
            "CREATE INDEX ON accounts (iban)")) {
      assertThatThrownBy(() -> cluster.runStatement(3, sql))
          .as(sql)
          .hasMessageContaining("lacks its last rewrite");
    }
  }

  @Test
  void indexThatWasBuiltAfterTheRemainingCopyIsRebuilt() {
    moveUserGroup(0, 1, 3);
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY, iban text, region int)");
    cluster.runStatement(0, "INSERT INTO accounts VALUES (1, 'NL01', 7)");
    runForSeconds(3);
    cluster.crashNode(cluster.listSiteNodes(3).getFirst());
    cluster.runStatement(0, "CREATE UNIQUE INDEX ON accounts (iban)");
    cluster.runStatement(0, "CREATE INDEX ON accounts (region)");
    cluster.runStatement(0, "CREATE TABLE cards (iban text REFERENCES accounts (iban))");
    recoverWithoutTwoDisks();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertOneRowMatches("iban = 'NL01'");
      assertOneRowMatches("region = 7");
      cluster.runStatement(0, "INSERT INTO cards VALUES ('NL01')");
      assertThatThrownBy(
              () -> cluster.runStatement(0, "INSERT INTO accounts VALUES (2, 'NL01', 8)"))
          .hasMessageContaining("unique");
      runForSeconds(20);
    }
    assertThat(cluster.runStatement(0, "SELECT 1 FROM pg_index WHERE NOT indisvalid").rows())
        .isEmpty();
  }

  @Test
  void indexThatTheRemainingRowsViolateIsNotRead() {
    moveUserGroup(0, 1, 3);
    cluster.runStatement(0, "CREATE TABLE accounts (id int PRIMARY KEY, iban text)");
    cluster.runStatement(0, "INSERT INTO accounts VALUES (1, 'NL01'), (2, 'NL02'), (3, 'NL02')");
    runForSeconds(3);
    cluster.crashNode(cluster.listSiteNodes(3).getFirst());
    cluster.runStatement(0, "DELETE FROM accounts WHERE id = 3");
    cluster.runStatement(0, "CREATE UNIQUE INDEX ON accounts (iban)");
    cluster.runStatement(0, "CREATE TABLE cards (iban text REFERENCES accounts (iban))");
    recoverWithoutTwoDisks();

    assertOneRowMatches("iban = 'NL01'");
    cluster.runStatement(0, "INSERT INTO cards VALUES ('NL01')");
    assertThatThrownBy(() -> cluster.runStatement(0, "INSERT INTO cards VALUES ('NL03')"))
        .hasMessageContaining("foreign key");
    assertThatThrownBy(() -> cluster.runStatement(0, "INSERT INTO accounts VALUES (4, 'NL01')"))
        .hasMessageContaining("unique");
    assertThat(cluster.runStatement(0, "SELECT id FROM accounts WHERE iban = 'NL02'").rows())
        .hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedSequenceBlockIsNotUsed(boolean abandonsSetval) {
    cluster.runStatement(0, "CREATE SEQUENCE numbers");
    runForSeconds(3);
    cluster.crashNode(cluster.listSiteNodes(2).getFirst());
    if (abandonsSetval) {
      cluster.runStatement(3, "SELECT setval('numbers', 1)");
    }
    cluster.runStatement(3, "SELECT nextval('numbers')");
    recoverWithoutTwoDisks();

    assertThat(
            IntStream.of(0, 0, 0, 3)
                .mapToObj(
                    site ->
                        cluster
                            .runStatement(site, "SELECT nextval('numbers')")
                            .rows()
                            .getFirst()[0]))
        .doesNotHaveDuplicates();
  }

  @Test
  void ownedSequenceIssuesNoValueUntilItIsRaised() {
    String insert = "INSERT INTO events DEFAULT VALUES RETURNING id";
    cluster.runStatement(0, "CREATE TABLE events (id bigserial)");
    cluster.runStatement(0, insert);
    runForSeconds(3);
    cluster.crashNode(cluster.listSiteNodes(2).getFirst());
    recoverWithoutTwoDisks();

    assertThatThrownBy(() -> cluster.runStatement(3, insert))
        .hasMessageContaining("could repeat values");
    cluster.runStatement(0, "CALL muro.raise_sequence('events_id_seq', 5000000)");
    runForSeconds(1);
    assertThat(cluster.runStatement(3, insert).rows().getFirst()[0]).isEqualTo(5_000_001L);
  }

  private void moveUserGroup(int... sites) {
    List<NodeId> voters =
        IntStream.of(sites).mapToObj(site -> cluster.listSiteNodes(site).getFirst()).toList();
    cluster.await(
        cluster
            .getFirstNode()
            .getData()
            .replicas()
            .getAdmin()
            .changeReplicas(GroupDescriptor.INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, voters));
  }

  private void changeSchemaWithoutSite(int site) {
    cluster.runStatement(
        0, "CREATE TABLE accounts (id int PRIMARY KEY, iban text, region int NOT NULL)");
    cluster.runStatement(0, "CREATE UNIQUE INDEX by_iban ON accounts (iban)");
    cluster.runStatement(0, "INSERT INTO accounts VALUES (1, 'NL01', 7)");
    runForSeconds(3);
    cluster.crashNode(cluster.listSiteNodes(site).getFirst());
    cluster.runStatement(0, "ALTER TABLE accounts ADD COLUMN pin int");
    cluster.runStatement(0, "UPDATE accounts SET pin = 4711");
    cluster.runStatement(0, "DROP INDEX by_iban");
    cluster.runStatement(0, "ALTER TABLE accounts SET (clustering_path = 'region')");
  }

  private void assertOneRowMatches(String condition) {
    assertThat(cluster.runStatement(0, "SELECT id FROM accounts WHERE " + condition).rows())
        .as("rows where " + condition)
        .hasSize(1);
  }

  private RecoveryPlan recoverWithoutTwoDisks() {
    runForSeconds(1);
    for (int site = 0; site < 2; site++) {
      NodeId node = cluster.listSiteNodes(site).getFirst();
      cluster.crashNode(node);
      cluster.getSimulation().getNode(node).wipe();
    }
    cluster.startStoppedNodes();
    runForSeconds(20);
    return new SqlRecovery(cluster).recoverCluster();
  }

  private void runForSeconds(int seconds) {
    cluster.getSimulation().runFor(Duration.ofSeconds(seconds));
  }
}
