package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Futures;
import dev.muro.schema.store.SystemKeys;
import dev.muro.server.differential.SqlClient;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.Transactions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests a lock holder whose node has not yet noticed the end of its lease, as after a pause. */
class AdvisoryLockFenceTest extends ClusterTestBase {
  @TempDir static Path backupDirectory;

  private static final String STATE_QUERY =
      "SELECT *, (SELECT count(*) FROM pg_indexes WHERE tablename = 'jobs') FROM jobs";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE jobs SET run_count = run_count + 1 WHERE id = 1",
        "BEGIN; DELETE FROM jobs; COMMIT",
        "INSERT INTO jobs SELECT g, 0 FROM generate_series(2, 1000) g",
        "COPY jobs FROM STDIN <<< 2<TAB>0<LF>",
        "TRUNCATE jobs",
        "SELECT setval('tickets', 50)",
        "ALTER TABLE jobs ADD note int DEFAULT 5",
        "CREATE INDEX ON jobs (run_count)",
        "CALL muro.run_batch('count', 'SELECT id FROM jobs', 'UPDATE jobs SET run_count = run_count + 1 WHERE id = ANY ($1)')",
        "CALL muro.backup('BACKUP_DIRECTORY')"
      })
  @Timeout(30)
  void holderWithoutLeaseChangesNothing(String sql) throws Exception {
    executeSql(
        "DROP TABLE IF EXISTS jobs; CREATE TABLE jobs (id int PRIMARY KEY, run_count int); INSERT INTO jobs VALUES (1, 0)",
        "CREATE SEQUENCE IF NOT EXISTS tickets");
    try (SqlClient holder = cluster.connectClient(0)) {
      assertThat(holder.runRequest("SELECT pg_advisory_lock(" + sql.hashCode() + ")"))
          .endsWith("SELECT 1");
      assertThat(deleteLeases()).isOne();

      assertThat(holder.runRequest(sql.replace("BACKUP_DIRECTORY", backupDirectory.toString())))
          .containsAnyOf("error 40001", "error 57P01", "error 08006");

      assertThat(executeSql(STATE_QUERY)).containsExactly("1|0|1");
      assertThat(executeSql("SELECT last_value FROM tickets")).containsExactly("1");
      // The node's next renewal ends the session.
      while (holder.runRequest("SELECT 1").endsWith("SELECT 1")) {
        Thread.sleep(20);
      }
      assertThat(holder.runRequest("SELECT 1")).startsWith("error 08");
    }
  }

  /** Returns the number of deleted leases. */
  private static int deleteLeases() {
    List<ReadRequest> scan =
        List.of(new ReadRequest.Scan(SystemKeys.ADVISORY_LEASES, false, 10, 1 << 20));
    return Transactions.runWithRetries(
            cluster.getNode(0).getClient(),
            KvClient.ANY_SCHEMA_VERSION,
            transaction -> {
              List<KeyValue> leases =
                  Futures.await(transaction.readForUpdate(scan)).getFirst().rows();
              leases.forEach(lease -> transaction.delete(lease.key()));
              return leases.size();
            })
        .value();
  }
}
