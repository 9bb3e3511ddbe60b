package dev.muro.pgwire.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.types.SearchPath;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargePlanCacheTest {
  @ParameterizedTest
  @CsvSource({"1000, true", "1000000, false"})
  void largePlansEvictOlderStatements(long planBytes, boolean isRetained) {
    PreparedStatement prepared =
        createStub(
            PreparedStatement.class, Map.of("estimateHeapBytes", planBytes, "isCurrent", true));
    StatementCache cache =
        new StatementCache(
            createStub(Engine.class, Map.of("prepare", prepared, "getSchemaVersion", 0L)));
    ParsedStatement first = cache.parse("SELECT 0").getFirst();

    for (int number = 1; number <= 100; number++) {
      cache.parse("SELECT " + number).getFirst().prepare(List.of(), SearchPath.DEFAULT);
    }

    assertThat(cache.parse("SELECT 0").getFirst().equals(first)).isEqualTo(isRetained);
  }

  static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> resultsByMethod.get(method.getName())));
  }
}
