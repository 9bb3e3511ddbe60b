package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A sealed history answers like a plain table, through backups, changes, a move and the repair of a
 * file.
 */
@Timeout(180)
class SealedSliceTest extends ClusterTestBase {
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(amount), min(posted_at), count(DISTINCT memo) FROM %s",
          "SELECT memo, sum(amount) FROM %s WHERE posted_at < '2020-02-01' GROUP BY 1 ORDER BY 1",
          "SELECT * FROM %s WHERE account = 77 ORDER BY posted_at DESC, id LIMIT 10",
          "SELECT * FROM %s WHERE account = 5 AND id IN (5, 405, 805, 6) ORDER BY id",
          "SELECT count(*), sum(account) FROM owners o WHERE NOT EXISTS (SELECT FROM %s p WHERE p.account = o.account AND amount BETWEEN 1500 AND 1600)",
          "SELECT count(*), sum(account) FROM owners o WHERE EXISTS (SELECT FROM %s p WHERE p.account = o.account AND memo = 'memo 1' AND amount > 4000)",
          "SELECT count(*), sum(amount) FROM %s WHERE posted_at >= '2020-02-01' AND '2020-03-01' > posted_at",
          "SELECT count(*), sum(amount) FROM %s WHERE posted_at > '2020-02-01' AND posted_at <= '2020-03-01'",
          "SELECT count(*), sum(amount) FROM %s WHERE posted_at <> '2020-02-01' AND posted_at < '2020-02-20'",
          "SELECT count(*), sum(amount) FROM %s WHERE posted_at = '2020-02-01' OR posted_at IS NULL",
          "SELECT md5(string_agg(document, '' ORDER BY id)) FROM %s");

  private final AtomicInteger restartCount = new AtomicInteger();

  @Test
  void answersLikeAPlainTable(@TempDir Path directory) throws Exception {
    executeSql("CALL muro.pause_allocator()");
    executeSql(
        "CREATE TABLE owners (account int PRIMARY KEY)",
        "INSERT INTO owners SELECT generate_series(0, 450)");
    executeOnBoth(
        "CREATE TABLE %s (account int REFERENCES owners, id bigint, amount numeric(12,2), posted_at timestamptz NOT NULL, memo text, document text, reference text, PRIMARY KEY (account, id))");
    executeSql(
        "ALTER TABLE sealed SET (slice_column = posted_at, slice_bounds = '2020-02-01, 2020-03-01')");
    // The references keep each month above the minimum size for a seal after a compaction too.
    executeOnBoth(
        "INSERT INTO %s SELECT n %% 400, n, n * 0.37, '2020-01-01'::timestamptz + n * interval '7 minutes', nullif('memo ' || n %% 7, 'memo 0'), CASE WHEN n %% 50 = 0 THEN repeat(md5(n::text), 40) END, md5(n::text) || md5((-n)::text) FROM generate_series(1, 13000) n");
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      while (listSegments(nodeIndex).size() < 2) {
        Thread.sleep(50);
      }
    }
    checkAnswers();
    assertThat(String.join("\n", executeSql("EXPLAIN " + QUERIES.get(4).formatted("sealed"))))
        .contains("Path Join");
    assertSqlState("23505", "INSERT INTO sealed VALUES (5, 5, 0, '2020-03-05')");

    String backup = "CALL muro.backup('" + directory.resolve("backups") + "')";
    executeSql(backup);
    checkRestore(directory, "sealed");
    assertThat(listBackedUpSegments(directory)).hasSizeGreaterThanOrEqualTo(2);

    executeOnBoth("UPDATE %s SET amount = amount + 1 WHERE account = 77");
    executeOnBoth("UPDATE %s SET posted_at = posted_at + interval '31 days' WHERE id = 405");
    executeOnBoth("DELETE FROM %s WHERE account = 5 AND id < 100");
    executeOnBoth(
        "INSERT INTO %s VALUES (5, 6, 1, '2020-01-02'), (6, -1, 2, '2020-02-01'), (6, -2, 4, '2020-03-01')");
    checkAnswers();

    executeSql(backup);
    checkRestore(directory, "changed");

    executeSql("CALL muro.place_rows('sealed', '50', '300', 's3', 's1,s2,s3')");
    assertThat(listSegments(3)).isNotEmpty();
    checkAnswers();

    cluster.stopNode(3);
    Path damaged = listSegments(3).getFirst();
    byte[] content = Files.readAllBytes(damaged);
    content[content.length / 2] ^= 1;
    Files.write(damaged, content);
    restartGateway();
    executeSql("CALL muro.start_scrub()");
    while (restartCount.get() == 0) {
      Thread.sleep(20);
    }
    cluster.getNode(3).closeAbruptly();
    restartGateway();
    checkAnswers();
  }

  private static List<DataFile> listBackedUpSegments(Path directory) {
    try (BackupRepository repository =
        new BackupRepository(
            new BackupLocation(directory.resolve("backups").toString(), Map.of()))) {
      assertThat(repository.verifyFiles()).isPositive();
      return repository
          .listFiles(repository.readManifest(repository.listSnapshots().getLast()))
          .stream()
          .filter(DataFile::isSegment)
          .toList();
    }
  }

  private void checkRestore(Path directory, String targetName) throws Exception {
    try (TestCluster target = new TestCluster(directory.resolve(targetName), 1);
        Connection restored = target.connect(0)) {
      TestCluster.executeSql(restored, "CALL muro.restore('" + directory.resolve("backups") + "')");
      for (String query : QUERIES) {
        assertThat(TestCluster.executeSql(restored, query.formatted("sealed")))
            .as(query)
            .isEqualTo(executeSql(query.formatted("plain")));
      }
    }
  }

  private void restartGateway() throws Exception {
    connection.close();
    cluster.startNode(3, restartCount::incrementAndGet);
    connection = cluster.connect(0);
    awaitRow("SELECT 1 FROM muro.nodes WHERE recovering_count = 0 HAVING count(*) = 4");
  }

  private void executeOnBoth(String template) throws SQLException {
    executeSql(template.formatted("sealed"), template.formatted("plain"));
  }

  private void checkAnswers() throws SQLException {
    for (String query : QUERIES) {
      assertThat(executeSql(query.formatted("sealed")))
          .as(query)
          .isNotEmpty()
          .isEqualTo(executeSql(query.formatted("plain")));
    }
  }

  private static List<Path> listSegments(int nodeIndex) throws IOException {
    Path directory = cluster.getDataDirectory(nodeIndex).getStoreDirectory().resolve("segments");
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }
}
