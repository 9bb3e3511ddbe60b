package dev.muro.types;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.MuroException;
import dev.muro.types.function.FunctionRegistry;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnsupportedFunctionTest {
  @ParameterizedTest
  @CsvSource({
    "pg_tablespace_size, 0A000",
    "pg_current_snapshot, 0A000",
    "upper, 42883",
    "no_such_function, 42883"
  })
  void onlyMissingBuiltInFunctionsAreUnsupported(String name, String expectedCode) {
    assertThatThrownBy(() -> FunctionRegistry.resolveFunction(name, List.of(TypeKind.INT8)))
        .isInstanceOfSatisfying(
            MuroException.class,
            error -> assertThat(error.getSqlState().getCode()).isEqualTo(expectedCode));
  }
}
