package dev.muro.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.SchemaObjects;
import dev.muro.sql.binder.ddl.ReturnBodyBinder;
import dev.muro.types.SqlType;
import dev.muro.types.function.Volatility;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The definitions of release 0.4.0 keep calling a user's function that now has a built-in twin. */
class EarlierDefinitionTest {
  @ParameterizedTest
  @CsvSource({"pg_size_pretty, true", "abs, false"})
  void storedBodyKeepsItsFunction(String name, boolean callsRoutine) {
    RoutineDescriptor overload = createFunction(name, "SELECT 'user';");
    Catalog catalog =
        ReturnBodyBinder.bindStoredBodies(
            SchemaObjects.replaceObjects(
                Catalog.EMPTY,
                _ -> false,
                List.of(overload, createFunction("caller", "SELECT " + name + "(size)::text"))));
    assertThat(catalog.findRoutine("caller(bigint)").orElseThrow().boundBody().dependencies())
        .isEqualTo(callsRoutine ? List.of(overload.getSignature()) : List.of());
  }

  private static RoutineDescriptor createFunction(String name, String body) {
    return new RoutineDescriptor(
        name,
        false,
        RoutineDescriptor.Language.SQL,
        List.of(new RoutineDescriptor.Parameter("size", SqlType.INT8, true, false, null, false)),
        List.of(new RoutineDescriptor.Column("", SqlType.TEXT)),
        false,
        Volatility.VOLATILE,
        false,
        body,
        null,
        null,
        false,
        true,
        null);
  }
}
