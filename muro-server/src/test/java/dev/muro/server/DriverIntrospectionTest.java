package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.testpg.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What asyncpg and SQLAlchemy use to look up types and to reflect tables. */
class DriverIntrospectionTest extends ClusterTestBase {
  @Test
  void toRegtypeFindsBuiltInTypesAndEnums() throws SQLException {
    assertThat(
            executeSql(
                "CREATE TYPE mood AS ENUM ('ok')",
                "SELECT to_regtype('int'), to_regtype('varchar(3)'), to_regtype(' public.mood '), to_regtype('absent') IS NULL"))
        .containsExactly("integer|character varying|mood|t");
  }

  @Test
  void catalogHasTheRelationsAndSettingsOfIntrospection() throws SQLException {
    assertThat(
            executeSql(
                "CREATE TABLE items (a int, b int, PRIMARY KEY (a, b))",
                "SELECT set_config('jit', 'off', false)",
                "SELECT FROM pg_range, pg_opclass, pg_collation c WHERE pg_collation_is_visible(c.oid)",
                "SELECT unnest(indkey), unnest(indclass) IS NULL, spcname FROM pg_index, pg_tablespace WHERE oid = 1663 AND indrelid = 'items'::regclass ORDER BY 1"))
        .containsExactly("1|f|pg_default", "2|f|pg_default");
  }

  @Test
  void queriesOfObjectMappersAgreeWithPostgres() throws Exception {
    String schema =
        """
        CREATE TABLE holders (id int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2) PRIMARY KEY, tags text[]);
        CREATE TABLE cards (holder int REFERENCES holders ON DELETE CASCADE); CREATE VIEW numbers AS SELECT id FROM holders""";
    try (PostgresServer server = PostgresServer.start();
        Connection postgres = server.connect()) {
      TestCluster.executeSql(postgres, schema);
      executeSql(schema);
      for (String[] statements :
          List.of(
              new String[] {"SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE", "SHOW timezone"},
              new String[] {"SET TIME ZONE INTERVAL '-05:20' HOUR TO MINUTE", "SHOW timezone"},
              new String[] {"SET TIME ZONE INTERVAL '2' HOUR", "SHOW timezone"})) {
        assertThat(executeSql(statements)).isEqualTo(TestCluster.executeSql(postgres, statements));
      }
      for (String sql :
          List.of(
              "SELECT (current_database() || '.public.holders')::regclass, '\"pg_catalog\".\"int4\"'::regtype",
              "SELECT pg_get_serial_sequence('numbers', 'id'), (SELECT count(*) FROM pg_policies)",
              "SELECT attname, attndims FROM pg_attribute WHERE attrelid = 'holders'::regclass AND attnum > 0 ORDER BY 1",
              "SELECT identity_start, identity_increment, identity_maximum, identity_minimum, identity_cycle, generation_expression"
                  + " FROM information_schema.columns WHERE table_name = 'holders' ORDER BY ordinal_position",
              "SELECT * FROM information_schema.referential_constraints WHERE constraint_name = 'cards_holder_fkey'",
              "SELECT is_deferrable, initially_deferred FROM information_schema.table_constraints WHERE table_name = 'cards'",
              "SELECT relid::regclass, indexrelname FROM pg_stat_user_indexes JOIN pg_statio_all_tables USING (relid, relname) WHERE relname = 'holders'",
              "SELECT * FROM pg_available_extensions e JOIN pg_available_extension_versions v ON (v.name, version) = (e.name, default_version)"
                  + " WHERE e.name IN ('plpgsql', 'pgcrypto', 'pg_trgm', 'uuid-ossp') ORDER BY e.name")) {
        assertThat(executeSql(sql)).as(sql).isEqualTo(TestCluster.executeSql(postgres, sql));
      }
    }
    assertSqlState("0A000", "SELECT ('other' || '.public.holders')::regclass");
  }
}
