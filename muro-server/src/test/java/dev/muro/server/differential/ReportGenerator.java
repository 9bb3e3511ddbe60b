package dev.muro.server.differential;

import java.util.List;

/**
 * Generates seeded queries with windows, grouping sets and subqueries over {@code live-schema.sql}.
 */
public final class ReportGenerator {
  private final Choices choices;

  public ReportGenerator(long seed) {
    choices = new Choices(seed);
  }

  public String generateQuery() {
    return switch (choices.nextInt(11)) {
      case 8, 9, 10 -> generateEvaluationCheck();
      case 0, 1 ->
          "SELECT e.id, %s, %s FROM %s"
              .formatted(generateWindowCall(), generateWindowCall(), generateSource());
      case 2 -> generateGrouping();
      case 3 ->
          "SELECT DISTINCT ON (%1$s) %1$s, e.id FROM %2$s ORDER BY 1, %3$s, e.id"
              .formatted(generateKey(), generateSource(), generateSortKey());
      case 4 ->
          "SELECT %s FROM %s %s ALL SELECT %s FROM %s"
              .formatted(
                  generateNumber(),
                  generateSource(),
                  choices.pickText("INTERSECT", "EXCEPT"),
                  generateNumber(),
                  generateSource());
      case 5 ->
          "SELECT o.id, s.x FROM owners o %s JOIN LATERAL (%s) s (x) ON %s"
              .formatted(
                  choices.pickText("LEFT", "INNER"),
                  generateSubquery(),
                  choices.pickText("true", "x > o.id", "o.boss < 3"));
      case 6 -> "SELECT o.id, %s FROM owners o".formatted(generateSubqueryTest());
      default ->
          "SELECT o.id FROM owners o WHERE %s %s"
              .formatted(
                  generateSubqueryTest(),
                  choices.pickText("", "AND o.id > 3", "OR " + generateSubqueryTest()));
    };
  }

  /**
   * Returns a query over an arbitrary choice of rows, whose result is the same for every choice
   * unless two readings differ.
   */
  private String generateEvaluationCheck() {
    String source = generateSource();
    String rows =
        choices.pickText(
            "SELECT e.id, e.owner, e.at FROM %s LIMIT 7".formatted(source),
            "SELECT e.id, e.owner, e.at FROM %s ORDER BY %s LIMIT 9 OFFSET 2"
                .formatted(source, generateSortKey()),
            "SELECT e.id, e.owner, e.at FROM %s ORDER BY random() LIMIT 5".formatted(source),
            "SELECT DISTINCT ON (%s) e.id, e.owner, e.at FROM %s".formatted(generateKey(), source),
            "SELECT id, owner, at FROM (SELECT e.*, row_number() OVER (PARTITION BY %s ORDER BY %s) n FROM %s) w WHERE n < 3"
                .formatted(generateKey(), choices.pickText("e.qty > 3", "random()"), source));
    return choices
        .pickText(
            "WITH b AS (%s) SELECT count(*), count(DISTINCT id) FROM (SELECT id FROM b UNION ALL SELECT id FROM b WHERE owner > 0) u",
            "WITH b AS (%s) SELECT count(*) FROM b x JOIN b y USING (id, at) JOIN owners o ON o.id = y.owner",
            "WITH b AS (%s) SELECT id FROM b EXCEPT SELECT f.id FROM entries f WHERE (f.owner, f.at) IN (SELECT owner, at FROM b)",
            "WITH b AS (%s) SELECT sum(n) FROM owners o, LATERAL (SELECT count(*) n FROM b WHERE b.owner = o.id) c",
            "SELECT count(*) FROM (%s) b WHERE (SELECT count(*) FROM entries f WHERE f.id <= b.id) = b.id",
            "SELECT count(*) FROM (%s) b WHERE (SELECT f.id / f.id FROM entries f WHERE f.at = b.at) = 1",
            "SELECT count(*) FILTER (WHERE m), count(m) FROM (SELECT f.id IN (SELECT id FROM (%s) b) m FROM entries f) t",
            "SELECT count(*) = count(DISTINCT (SELECT gen_random_uuid() FROM owners o WHERE o.id = b.owner)) FROM (%s) b")
        .formatted(rows);
  }

  private String generateSource() {
    return choices.pickText(
            "entries e", "entries e JOIN owners p ON p.id = e.owner AND p.city <> 'Rome'")
        + " WHERE "
        + generateFilter();
  }

  private String generateFilter() {
    return choices.pickText(
        "true",
        "e.id < " + choices.nextInt(60),
        "e.qty > 2",
        "e.kind ~ 'e|x'",
        "e.owner = ANY ({{{2,4,NULL,10} }})",
        "e.day >= '2027-01-05'",
        "e.id < 0");
  }

  private String generateKey() {
    return choices.pickText(
        "e.owner", "e.kind", "e.qty", "e.qty % 3", "date_trunc('week', e.at)", "e.amount > 0");
  }

  /** Returns an integer, so that equal values print alike whichever of them a server keeps. */
  private String generateNumber() {
    return choices.pickText("e.qty", "e.owner", "e.id % 7", "e.amount::int");
  }

  private String generateSortKey() {
    return generateNumber() + generateDirection();
  }

  private String generateDirection() {
    return choices.pickText("", " DESC") + choices.pickText("", " NULLS FIRST", " NULLS LAST");
  }

  private String generateAggregate() {
    return choices.pickText("count", "sum", "avg", "min", "max", "variance", "stddev_pop")
        + "("
        + choices.pickText("e.amount", generateNumber())
        + ")"
        + (choices.nextBoolean(20) ? " FILTER (WHERE " + generateFilter() + ")" : "");
  }

  private String generateWindowCall() {
    String partition = choices.nextBoolean(60) ? "PARTITION BY " + generateKey() : "";
    String unit = choices.pickText("ROWS", "RANGE", "GROUPS");
    // A function that tells peers apart needs a unique order.
    if (unit.equals("ROWS")) {
      String function =
          choices.pickText(
              generateAggregate(),
              generateAggregate(),
              "row_number()",
              "ntile(7)",
              "lag(e.amount, e.qty)",
              "lead(e.kind, 2, 'none')",
              "first_value(e.id)",
              "last_value(e.id)",
              "nth_value(e.id, 3)",
              "string_agg(e.kind, ',')");
      return "%s OVER (%s ORDER BY %s, e.id ROWS %s)"
          .formatted(function, partition, generateSortKey(), generateBounds());
    }
    String function =
        choices.nextBoolean(80)
            ? generateAggregate()
            : choices.pickText("rank()", "dense_rank()", "percent_rank()", "cume_dist()");
    return "%s OVER (%s ORDER BY %s %s %s)"
        .formatted(function, partition, generateSortKey(), unit, generateBounds());
  }

  private String generateBounds() {
    int start = choices.nextInt(4);
    int minEnd = Math.max(1, start);
    return "BETWEEN "
        + generateBound(start)
        + " AND "
        + generateBound(minEnd + choices.nextInt(5 - minEnd));
  }

  private String generateBound(int kindIndex) {
    int offset = choices.nextInt(choices.nextBoolean(50) ? 4 : 40);
    return List.of(
            "UNBOUNDED PRECEDING",
            offset + " PRECEDING",
            "CURRENT ROW",
            offset + " FOLLOWING",
            "UNBOUNDED FOLLOWING")
        .get(kindIndex);
  }

  private String generateGrouping() {
    String sets =
        choices.pickText(
            "ROLLUP (%s, %s)",
            "CUBE (%s, %s)", "GROUPING SETS (%s, (%s), ())", "%s, ROLLUP (%s)", "%s, %s");
    String first = generateKey();
    String second = generateKey();
    String list =
        choices.pickText(
            "array_agg(e.id ORDER BY %s, e.id)",
            "string_agg(e.kind, '/' ORDER BY %s, e.id)",
            "percentile_disc(0.4) WITHIN GROUP (ORDER BY %s)");
    return "SELECT %1$s, %2$s, grouping(%2$s, %1$s), %3$s, count(DISTINCT e.qty), %4$s FROM %5$s GROUP BY %6$s"
        .formatted(
            first,
            second,
            generateAggregate(),
            list.formatted(generateSortKey()),
            generateSource(),
            sets.formatted(first, second));
  }

  /**
   * Returns a query with a constant key, a mixed-type join column or a value that some rows lack.
   */
  public String generateEdgeCase() {
    return switch (choices.nextInt(4)) {
      case 0 ->
          "SELECT %1$s, %2$s, concat(%1$s, %3$s), %1$s FROM %4$s GROUP BY %5$s"
              .formatted(
                  choices.pickText("100", "'x'", "1 + 1", "true"),
                  generateKey(),
                  generateAggregate(),
                  generateSource(),
                  choices.pickText(
                      "ROLLUP (1, 2)", "CUBE (2, 4)", "GROUPING SETS ((1, 2), 4, ())"));
      case 1 ->
          "SELECT k FROM (SELECT (%s)::%s k FROM %s) a %s JOIN (SELECT id::%s k FROM owners) b USING (k)"
              .formatted(
                  generateNumber(),
                  choices.pickText("int", "numeric", "numeric(9,1)"),
                  generateSource(),
                  choices.pickText("INNER", "INNER", "LEFT", "FULL"),
                  choices.pickText("int8", "numeric(9,2)", "numeric * 1.0"));
      case 2 ->
          "SELECT o.id, (SELECT %s FROM entries e WHERE e.owner = o.id AND %s) FROM owners o WHERE o.id %% 2 = 0"
              .formatted(
                  choices.pickText("count(*)", "sum(2147483647 + e.owner % 2)"),
                  choices.pickText(generateFilter(), "6 / (e.owner - 3) > 0"));
      default ->
          "SELECT e.id FROM %s AND %s"
              .formatted(
                  generateSource(),
                  choices
                      .pickText(
                          "NULL %s 1 / (e.id - e.id)",
                          "e.id * 2147483647 + NULL %s 1", "1 / (e.id - 3) %s 1 AND e.qty = NULL")
                      .formatted(choices.pickText("=", "<", "<>")));
    };
  }

  private String generateSubqueryTest() {
    String subquery = generateSubquery();
    String operand = choices.pickText("o.id", "o.boss", "4");
    // Drawn from the text, so that the other choices of a seed do not depend on it.
    String values = subquery.length() % 3 == 0 ? "ARRAY(" + subquery + ")" : subquery;
    return switch (choices.nextInt(4)) {
      case 0 -> choices.pickText("", "NOT ") + "EXISTS (" + subquery + ")";
      case 1 -> "%s < (SELECT sum(x) FROM (%s) s (x))".formatted(operand, subquery);
      default ->
          "%s %s %s (%s)"
              .formatted(
                  operand,
                  choices.pickText("=", "<>", "<", "<=", ">", ">="),
                  choices.pickText("ANY", "ALL"),
                  values);
    };
  }

  private String generateSubquery() {
    String rows =
        "FROM %s AND %s"
            .formatted(
                generateSource(),
                choices.pickText(
                    "e.owner = o.id",
                    "e.owner = o.boss",
                    "e.qty < o.id",
                    "e.id = o.id * 9",
                    "true"));
    String value = generateNumber();
    return switch (choices.nextInt(7)) {
      case 0 ->
          "SELECT %s %s ORDER BY %s, e.id LIMIT %s"
              .formatted(value, rows, generateSortKey(), choices.pickText("0", "1", "3", "o.boss"));
      case 1 ->
          "SELECT %s %s %s SELECT o.boss"
              .formatted(value, rows, choices.pickText("UNION", "EXCEPT ALL"));
      case 2 -> "SELECT rank() OVER (ORDER BY %s) %s".formatted(value, rows);
      case 3 ->
          "SELECT count(%s) %s %s"
              .formatted(
                  value, rows, choices.pickText("", "GROUP BY e.kind", "GROUP BY ROLLUP (e.kind)"));
      case 4 ->
          "WITH RECURSIVE r (n) AS (SELECT %s %s UNION SELECT n / 2 FROM r WHERE n > o.boss) SELECT n FROM r"
              .formatted(value, rows);
      case 5 ->
          "SELECT %s %s AND e.qty IN (SELECT q.id FROM owners q WHERE q.boss <> o.id ORDER BY q.id + e.owner LIMIT 5)"
              .formatted(value, rows);
      default -> "SELECT " + value + " " + rows;
    };
  }
}
