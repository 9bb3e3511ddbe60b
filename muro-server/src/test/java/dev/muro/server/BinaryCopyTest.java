package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** COPY's binary format agrees with PostgreSQL's byte for byte, and so do its errors. */
class BinaryCopyTest extends ClusterTestBase {
  private static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('a', 'b'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
      CREATE TABLE items (id int PRIMARY KEY, amount numeric(8, 2), name varchar(4), seen timestamptz,
        mood mood, size positive, data jsonb, tags text[], image bytea)""";

  private static final String EXPORT = "COPY (TABLE items ORDER BY id) TO STDOUT (FORMAT binary)";

  @Test
  void agreesWithPostgres() throws Exception {
    try (PostgresServer server = PostgresServer.start();
        Connection postgres = server.connect()) {
      TestCluster.executeSql(postgres, SCHEMA);
      executeSql(SCHEMA);
      assertThat(exportRows(connection)).isEqualTo(exportRows(postgres));
      TestCluster.executeSql(
          postgres,
          """
          INSERT INTO items VALUES (1, -1.5, '', '2026-01-01 UTC', 'b', 3, '{"a": 1}', '{x,NULL}', '\\x00ff');
          INSERT INTO items (id) VALUES (2)""");
      byte[] data = exportRows(postgres);
      assertThat(importRows(connection, data, 1)).isEqualTo("2");
      assertThat(exportRows(connection)).isEqualTo(data);

      List<byte[]> damagedInputs = new ArrayList<>();
      for (int length : List.of(0, 5, 19, 24, 27, 35, data.length - 2, data.length + 1)) {
        damagedInputs.add(Arrays.copyOf(data, length));
      }
      // These are in the signature, the flags, the field count and the first length.
      for (int offset : List.of(0, 11, 14, 20, 21)) {
        damagedInputs.add(data.clone());
        damagedInputs.getLast()[offset] ^= (byte) 0x80;
      }
      for (byte[] input : damagedInputs) {
        TestCluster.executeSql(postgres, "DELETE FROM items");
        executeSql("DELETE FROM items");
        assertThat(importRows(connection, input, 7))
            .as("input %d", damagedInputs.indexOf(input))
            .isEqualTo(importRows(postgres, input, 7));
        assertThat(exportRows(connection)).isEqualTo(exportRows(postgres));
      }
    }
  }

  private static byte[] exportRows(Connection session) throws SQLException, IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    getCopyManager(session).copyOut(EXPORT, output);
    return output.toByteArray();
  }

  /** Returns the row count or the SQLSTATE. */
  private static String importRows(Connection session, byte[] data, int chunkBytes)
      throws IOException {
    try {
      return Long.toString(
          getCopyManager(session)
              .copyIn("COPY items FROM STDIN BINARY", new ByteArrayInputStream(data), chunkBytes));
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }

  private static CopyManager getCopyManager(Connection session) throws SQLException {
    return session.unwrap(PGConnection.class).getCopyAPI();
  }
}
