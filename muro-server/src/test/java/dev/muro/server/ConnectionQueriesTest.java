package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.sql.SqlResources;
import dev.muro.sql.binder.TypeLookup;
import dev.muro.types.EnumType;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionQueriesTest {
  private static final String TYPE_LIST =
      """
      select oid::int, typelem::int as element, typdelim as delimiter, typbasetype::int as base, typtype as kind
      from pg_catalog.pg_type where typtype = 'd' or (typcategory = 'A' and oid >= 16384)
      """;

  @Test
  void nodeWithoutPeersAnswersTheLookupsOfDrivers(@TempDir Path directory) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      try (Connection connection = cluster.connect(2)) {
        TestCluster.executeSql(connection, "CREATE TYPE size AS ENUM ('small')");
        assertThat(TestCluster.executeSql(connection, TYPE_LIST)).hasSize(1);
        assertThat(TestCluster.executeSql(connection, "SHOW muro.read_timestamp"))
            .containsExactly("");
        assertThatThrownBy(
                () -> TestCluster.executeSql(connection, "CREATE TYPE hstore AS ENUM ('a')"))
            .hasFieldOrPropertyWithValue("SQLState", "0A000");
      }
      cluster.close();
      cluster.startNode(2, () -> {});
      try (Connection connection = cluster.connect(2)) {
        for (String begin : List.of("SELECT 1", "BEGIN", "BEGIN READ ONLY")) {
          TestCluster.executeSql(connection, begin);
          assertThat(
                  TestCluster.executeSql(
                      connection,
                      "SELECT t.oid, typarray FROM pg_type t JOIN pg_namespace ns ON typnamespace = ns.oid WHERE typname = 'hstore'"))
              .isEmpty();
          assertThat(
                  TestCluster.executeSql(
                      connection, "SELECT typname FROM pg_type WHERE oid IN (20, 23) ORDER BY 1"))
              .containsExactly("int4", "int8");
          assertThat(
                  TestCluster.executeSql(
                      connection,
                      "SELECT oid, * FROM pg_catalog.pg_type WHERE typname IN ('hstore', 'geometry', 'vector')"))
              .isEmpty();
          assertThat(hasType(connection, "hstore")).isFalse();
          assertThat(hasType(connection, "jsonb")).isTrue();
          assertThat(TestCluster.executeSql(connection, "SHOW muro.read_timestamp"))
              .containsExactly("");
          TestCluster.executeSql(connection, "COMMIT");
        }
        assertThat(describeWithAsyncpg(connection, "{1007}")).containsExactly("int4", "_int4");
        assertThatThrownBy(
                () -> describeWithAsyncpg(connection, "{1007," + EnumType.FIRST_OID + "}"))
            .hasFieldOrPropertyWithValue("SQLState", "57P03");
        assertThatThrownBy(() -> hasType(connection, "size"))
            .hasFieldOrPropertyWithValue("SQLState", "57P03");
        assertThatThrownBy(() -> TestCluster.executeSql(connection, TYPE_LIST))
            .hasFieldOrPropertyWithValue("SQLState", "57P03");
        TestCluster.executeSql(connection, "SET muro.max_staleness = '5min'");
        assertThat(TestCluster.executeSql(connection, TYPE_LIST)).hasSize(1);
        assertThat(TestCluster.executeSql(connection, "SHOW muro.read_timestamp").getFirst())
            .isNotEmpty();
      }
    }
  }

  private static boolean hasType(Connection connection, String name) throws Exception {
    try (PreparedStatement statement =
        connection.prepareStatement(
            "SELECT typname, oid, oid::regtype::text FROM pg_type t WHERE t.oid = to_regtype(?) ORDER BY t.oid")) {
      statement.setString(1, name);
      return statement.executeQuery().next();
    }
  }

  private static List<String> describeWithAsyncpg(Connection connection, String oids)
      throws Exception {
    String sql = SqlResources.readText(TypeLookup.class, "asyncpg-type-lookup.sql");
    try (PreparedStatement statement = connection.prepareStatement(sql.replace("$1", "?"))) {
      statement.setObject(1, oids, Types.OTHER);
      ResultSet rows = statement.executeQuery();
      List<String> names = new ArrayList<>();
      while (rows.next()) {
        names.add(rows.getString("name"));
      }
      return names;
    }
  }
}
