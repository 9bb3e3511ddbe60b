package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class WideRowQueryTest extends ClusterTestBase {
  @Test
  void lookupsReturnMoreThanOneRoundHolds() throws Exception {
    executeSql(
        "CREATE TABLE scans (id int PRIMARY KEY, code int UNIQUE, customer_id int, image text)",
        "CREATE INDEX ON scans (customer_id)",
        "INSERT INTO scans SELECT g, g, g, '' FROM generate_series(100, 20000) g",
        "ANALYZE scans");
    for (int id = 1; id <= 36; id++) {
      executeSql("INSERT INTO scans VALUES (%1$d, %1$d, 1, repeat('x', 1000000))".formatted(id));
    }
    String ids =
        IntStream.rangeClosed(0, 40)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(",", "(", ")"));

    for (String condition : List.of("id IN " + ids, "code IN " + ids, "customer_id = 1")) {
      for (String locking : List.of("", " FOR UPDATE")) {
        assertThat(executeSql("SELECT id + length(image) FROM scans WHERE " + condition + locking))
            .as(condition + locking)
            .containsExactlyInAnyOrderElementsOf(
                IntStream.rangeClosed(1_000_001, 1_000_036).mapToObj(String::valueOf).toList());
      }
    }
  }
}
