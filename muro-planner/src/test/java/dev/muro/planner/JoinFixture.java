package dev.muro.planner;

import dev.muro.types.KeyCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Two tables with heavy, unmatched and NULL keys, and their joins computed without the engine. A
 * query returns the count and a checksum of the joined pairs, which any lost or doubled row
 * changes.
 */
final class JoinFixture {
  static final int ROW_COUNT = 18_000;
  private static final int ABSENT_ID = -1;

  /** The kinds of SQL join. */
  enum Kind {
    INNER,
    LEFT,
    FULL,
    SEMI,
    ANTI
  }

  /** A join of {@code l} with {@code r} on {@code k}, and optionally on {@code l.v < r.v}. */
  record Query(Kind kind, boolean hasResidual) {
    String toSql() {
      String condition = "l.k = r.k" + (hasResidual ? " AND l.v < r.v" : "");
      return switch (kind) {
        case INNER, LEFT, FULL ->
            "SELECT count(*), sum((coalesce(l.id, -1) + 2) * (coalesce(r.id, -1) + 3)) FROM l %s JOIN r ON %s"
                .formatted(kind, condition);
        case SEMI, ANTI ->
            "SELECT count(*), sum((l.id + 2) * 2) FROM l WHERE %s EXISTS (SELECT 1 FROM r WHERE %s)"
                .formatted(kind == Kind.ANTI ? "NOT" : "", condition);
      };
    }
  }

  private record Row(int id, Integer key, int value) {}

  private final List<Row> leftRows;
  private final List<Row> rightRows;

  JoinFixture(Random random) {
    leftRows = generateRows(random, -1, -2, -3);
    rightRows = generateRows(random, -2, -1, -4);
  }

  static List<Query> listQueries() {
    return Arrays.stream(Kind.values())
        .flatMap(kind -> Stream.of(new Query(kind, false), new Query(kind, true)))
        .toList();
  }

  /** Returns a cluster with the tables, each in six groups. */
  TestCluster createCluster() {
    TestCluster cluster = new TestCluster(64 << 20);
    Map.of("l", leftRows, "r", rightRows)
        .forEach(
            (table, rows) -> {
              cluster.execute(
                  "CREATE TABLE %s (id int PRIMARY KEY, k int, v int)".formatted(table));
              cluster.execute(
                  rows.stream()
                      .map(row -> "(%d,%s,%d)".formatted(row.id(), row.key(), row.value()))
                      .collect(Collectors.joining(",", "INSERT INTO " + table + " VALUES ", "")));
              cluster.setRowCount(table, 10e6);
            });
    cluster.splitAt(
        LongStream.range(1, 6).mapToObj(part -> KeyCodec.encode(part * ROW_COUNT / 6)).toList());
    return cluster;
  }

  /** Returns the result of {@code query}. */
  String computeResult(Query query) {
    Map<Integer, List<Row>> rightByKey =
        rightRows.stream()
            .filter(row -> row.key() != null)
            .collect(Collectors.groupingBy(Row::key));
    Set<Row> matchedRight = new HashSet<>();
    List<Long> checksums = new ArrayList<>();
    for (Row left : leftRows) {
      List<Row> matches =
          rightByKey.getOrDefault(left.key(), List.of()).stream()
              .filter(right -> !query.hasResidual() || left.value() < right.value())
              .toList();
      matchedRight.addAll(matches);
      if (query.kind() == Kind.SEMI || query.kind() == Kind.ANTI) {
        if (matches.isEmpty() == (query.kind() == Kind.ANTI)) {
          checksums.add(computeChecksum(left.id(), ABSENT_ID));
        }
      } else if (matches.isEmpty() && query.kind() != Kind.INNER) {
        checksums.add(computeChecksum(left.id(), ABSENT_ID));
      } else {
        matches.forEach(right -> checksums.add(computeChecksum(left.id(), right.id())));
      }
    }
    if (query.kind() == Kind.FULL) {
      rightRows.stream()
          .filter(right -> !matchedRight.contains(right))
          .forEach(right -> checksums.add(computeChecksum(ABSENT_ID, right.id())));
    }
    return checksums.size() + "|" + checksums.stream().mapToLong(Long::longValue).sum();
  }

  private static long computeChecksum(int leftId, int rightId) {
    return (leftId + 2L) * (rightId + 3L);
  }

  /** A table has three rows of the other's heavy key, and a heavy key that the other lacks. */
  private static List<Row> generateRows(
      Random random, int heavyKey, int otherHeavyKey, int unmatchedKey) {
    List<Row> rows = new ArrayList<>();
    for (int id = 0; id < ROW_COUNT; id++) {
      int percentile = random.nextInt(100);
      Integer key;
      if (id % (ROW_COUNT / 3) == 0) {
        key = otherHeavyKey;
      } else if (percentile < 45) {
        key = percentile < 30 ? heavyKey : unmatchedKey;
      } else {
        key = percentile < 60 ? null : Integer.valueOf(random.nextInt(ROW_COUNT / 2));
      }
      // A low value is rare, so few rows of a heavy key match a row with the value 1.
      rows.add(new Row(id, key, random.nextInt(2000) == 0 ? 0 : random.nextInt(1, 6)));
    }
    return rows;
  }
}
