package dev.muro.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import dev.muro.bench.bank.Bank;
import dev.muro.bench.check.BankState;
import dev.muro.bench.cluster.FailoverConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the final state of a run beside cluster.json, so that the next run need not scan the
 * tables, which would warm the caches for its audits. The table {@code bench_state} has the file's
 * identifier only while no traffic has followed that state.
 */
record StateFile(Path clusterPath, Bank bank) {
  private static final ObjectMapper MAPPER = new SmileMapper();

  private record Content(long stateId, BankState.Content state) {}

  /** Returns the stored state if it is current, and records that it no longer is. */
  @Nullable BankState takeState(FailoverConnection connection) throws SQLException, IOException {
    connection.execute("CREATE TABLE IF NOT EXISTS bench_state (state_id bigint PRIMARY KEY)");
    try (ResultSet rows =
        connection.prepare("DELETE FROM bench_state RETURNING state_id").executeQuery()) {
      if (!rows.next() || !Files.exists(resolvePath())) {
        return null;
      }
      Content content = MAPPER.readValue(resolvePath().toFile(), Content.class);
      return content.stateId() == rows.getLong(1) ? BankState.restore(bank, content.state()) : null;
    }
  }

  void storeState(FailoverConnection connection, BankState state) throws SQLException, IOException {
    long stateId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    MAPPER.writeValue(resolvePath().toFile(), new Content(stateId, state.getContent()));
    connection.execute("INSERT INTO bench_state VALUES (" + stateId + ")");
  }

  private Path resolvePath() {
    return clusterPath.resolveSibling("bench-state.smile");
  }
}
