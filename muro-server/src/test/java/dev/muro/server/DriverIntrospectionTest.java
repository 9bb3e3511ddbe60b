package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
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
}
