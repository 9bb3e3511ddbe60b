package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.StorageKeys;
import dev.muro.common.GroupId;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SpanSets;
import dev.muro.common.SqlState;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves only the narrow pieces of a region to a site that has no copy, and serves tellers there.
 */
class NarrowMoveTest {
  private static final Logger LOG = LoggerFactory.getLogger(NarrowMoveTest.class);
  private static final int NEW_SITE = 4;

  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void transfersNeedNoStoredDocument() {
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    Stream.of(
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0), terms text)",
            "CREATE TABLE history (account_id int NOT NULL REFERENCES accounts, transfer_id int, day int NOT NULL, document text, PRIMARY KEY (account_id, transfer_id))",
            "CREATE INDEX ON history (account_id, day)",
            "INSERT INTO accounts SELECT n, 100, repeat('t', 2800) FROM generate_series(0, 9) n",
            "INSERT INTO history SELECT n % 10, n, n / 10, repeat('d', 2800) FROM generate_series(0, 299) n",
            "ALTER TABLE accounts SET (column_groups = terms)",
            "ALTER TABLE history SET (slice_column = day, slice_bounds = 30)")
        .forEach(sql -> cluster.runStatement(0, sql));
    Catalog catalog = cluster.getFirstNode().getCatalog();
    List<Span> documents =
        Stream.of(
                catalog.getTable("accounts").layout().getKeySpaceId(0, 1),
                catalog.getTable("history").layout().getKeySpaceId(0, 0))
            .map(StorageKeys::createSpan)
            .toList();
    List<Span> narrow =
        SpanSets.subtract(
            catalog.tables().values().stream()
                .flatMap(table -> table.listSpans().stream())
                .toList(),
            documents);
    GroupAdmin admin = cluster.getFirstNode().getData().replicas().getAdmin();
    GroupId group =
        cluster
            .await(
                admin.split(GroupDescriptor.INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, narrow))
            .newGroup()
            .groupId();
    List<NodeId> voters =
        Stream.of(NEW_SITE, 3, 0).map(site -> cluster.listSiteNodes(site).getFirst()).toList();
    cluster.await(admin.changeReplicas(group, GroupAdmin.ANY_GENERATION, voters));
    cluster.await(admin.transferLeader(group, voters.getFirst()));
    long narrowBytes = cluster.await(admin.estimateSizes(narrow)).stream().reduce(0L, Long::sum);
    long documentBytes =
        cluster.await(admin.estimateSizes(documents)).stream().reduce(0L, Long::sum);

    // The documents' group loses its majority, so a statement that touches it fails.
    cluster.setDisabledNodes(
        Stream.of(1, 2).map(site -> cluster.listSiteNodes(site).getFirst()).toList());
    cluster.getSimulation().runFor(Duration.ofSeconds(5));
    long readNanos = measureStatements(true, "SELECT balance FROM accounts WHERE id = 1");
    long transferNanos =
        measureStatements(
            false,
            "UPDATE accounts SET balance = balance - 5 WHERE id = 1",
            "UPDATE accounts SET balance = balance + 5 WHERE id = 2",
            "INSERT INTO history VALUES (1, 1000, 31, 'new'), (2, 1000, 31, 'new')");
    long newestNanos =
        measureStatements(
            true, "SELECT document FROM history WHERE account_id = 1 ORDER BY day DESC LIMIT 1");

    LOG.info(
        "moved {} of {} bytes; read {} ns, transfer {} ns, newest row {} ns",
        narrowBytes,
        narrowBytes + documentBytes,
        readNanos,
        transferNanos,
        newestNanos);
    assertThat(narrowBytes).isLessThan(documentBytes / 10);
    assertThat(List.of(readNanos, newestNanos))
        .allMatch(nanos -> nanos < Duration.ofMillis(5).toNanos());
    // No round trip of this cluster exceeds 80 ms.
    assertThat(transferNanos).isLessThan(Duration.ofMillis(90).toNanos());
    assertThatThrownBy(
            () -> cluster.runStatement(NEW_SITE, "INSERT INTO history VALUES (1, 1, 31, NULL)"))
        .hasMessageContaining("history_pkey");
    assertThatThrownBy(
            () -> cluster.runStatement(NEW_SITE, "SELECT terms FROM accounts WHERE id = 1"))
        .isInstanceOfSatisfying(
            MuroException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW));
  }

  private long measureStatements(boolean readOnly, String... statements) {
    long startNanos = cluster.getSimulation().getNowNanos();
    cluster.await(
        cluster.submitTask(
            NEW_SITE, node -> SqlSession.runTransaction(node, readOnly, statements)));
    return cluster.getSimulation().getNowNanos() - startNanos;
  }
}
