package dev.muro.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates statements that PostgreSQL answers through indexes. A statement's text has a
 * placeholder such as {@code {account}} for each value, so it can run with literals or parameters.
 */
final class IndexedStatementGenerator {
  /** Account 1 has a fifth of the postings. One in 3,000 has failed, and every second has legs. */
  static final String SCHEMA =
      """
      CREATE TABLE customers (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, referrer_id bigint, score bigint NOT NULL);
      CREATE INDEX ON customers (referrer_id);
      CREATE TABLE accounts (id bigint PRIMARY KEY, customer_id bigint NOT NULL REFERENCES customers,
        iban text UNIQUE, score bigint NOT NULL);
      CREATE INDEX ON accounts (customer_id);
      CREATE TABLE postings (id bigint PRIMARY KEY, account_id bigint NOT NULL REFERENCES accounts,
        payee_id bigint NOT NULL, booked_at bigint NOT NULL, settled_at bigint, status text NOT NULL, score bigint NOT NULL);
      CREATE INDEX ON postings (account_id, booked_at);
      CREATE INDEX ON postings (payee_id);
      CREATE INDEX ON postings (booked_at);
      CREATE INDEX ON postings (settled_at DESC);
      CREATE INDEX ON postings (status);
      CREATE INDEX ON postings (score, booked_at) WHERE status = 'failed';
      CREATE INDEX ON customers (email) WHERE score = 1;
      CREATE TABLE legs (posting_id bigint REFERENCES postings, number bigint, score bigint NOT NULL,
        PRIMARY KEY (posting_id, number));
      CREATE TABLE notes (posting_id bigint, number bigint, line bigint, score bigint NOT NULL,
        PRIMARY KEY (posting_id, number, line), FOREIGN KEY (posting_id, number) REFERENCES legs);
      CREATE TABLE lines (journal_id bigint, number bigint, score bigint NOT NULL, PRIMARY KEY (journal_id, number));
      INSERT INTO customers SELECT n, 'c' || n, CASE WHEN n % 500 <> 0 THEN 1 + n * 7 % 3000 END, n % 10 FROM generate_series(1, 3000) n;
      INSERT INTO accounts SELECT n, 1 + n * 13 % 3000, CASE WHEN n % 900 <> 0 THEN 'XX' || n END, n % 10 FROM generate_series(1, 4000) n;
      INSERT INTO postings SELECT n, CASE WHEN n % 5 = 0 THEN 1 ELSE 1 + n * 31 % 3999 END, 1 + n * 17 % 4000, n / 2,
        CASE WHEN n % 2500 <> 0 THEN n + 5 END, CASE WHEN n % 3000 = 7 THEN 'failed' ELSE 'booked' END, n % 10
        FROM generate_series(1, 15000) n;
      INSERT INTO legs SELECT 2 + n / 2 * 2, n % 2, n % 10 FROM generate_series(0, 14999) n;
      INSERT INTO notes SELECT 2 + n / 2 * 2, n % 2, n % 3, n % 10 FROM generate_series(0, 14999) n;
      INSERT INTO lines SELECT n / 4, n % 4, n % 10 FROM generate_series(0, 11999) n""";

  /** The tables by their primary keys. */
  static final Map<String, String> KEYS =
      new TreeMap<>(
          Map.of(
              "customers", "id",
              "accounts", "id",
              "postings", "id",
              "legs", "posting_id, number",
              "notes", "posting_id, number, line",
              "lines", "journal_id, number"));

  /** For each table, conditions that select few rows. {@code {near}} follows the previous value. */
  private static final Map<String, List<String>> CONDITIONS =
      Map.of(
          "customers",
          List.of(
              "t.id = {customer}",
              "t.id IN ({customer}, {customer}, {customer})",
              "t.id BETWEEN {customer} AND {near}",
              "t.email = {email}",
              "t.referrer_id = {customer}",
              "t.referrer_id IS NULL"),
          "accounts",
          List.of(
              "t.id = {account}",
              "t.id = ANY (ARRAY[{account}, {account}])",
              "t.iban = {iban}",
              "t.iban IS NULL",
              "t.customer_id = {customer}",
              "t.customer_id BETWEEN {customer} AND {near}"),
          "postings",
          List.of(
              "t.id = {posting}",
              "t.id >= {posting} AND t.id < {near}",
              "t.account_id = {account}",
              "t.account_id BETWEEN {account} AND {near}",
              "t.account_id = 1 AND t.booked_at BETWEEN {time} AND {near}",
              "t.account_id = {anyAccount} AND t.booked_at > {lateTime}",
              "(t.account_id, t.booked_at) IN (({anyAccount}, {time}), ({anyAccount}, {time}))",
              "t.payee_id = {account}",
              "t.booked_at BETWEEN {time} AND {near}",
              "t.settled_at IS NULL",
              "t.settled_at BETWEEN {posting} AND {near}",
              "t.status = 'failed'"),
          "legs",
          List.of(
              "t.posting_id = {posting}",
              "t.posting_id BETWEEN {posting} AND {near}",
              "t.posting_id > {posting} AND t.posting_id < {near} AND t.number = {number}",
              "(t.posting_id, t.number) IN (({posting}, {number}), ({posting}, {number}))",
              "(t.posting_id, t.number) > ({posting}, 0) AND t.posting_id <= {near}"),
          "notes",
          List.of(
              "t.posting_id = {posting}",
              "t.posting_id IN ({posting}, {posting}) AND t.number > 0",
              "t.posting_id BETWEEN {posting} AND {near}",
              "(t.posting_id, t.number, t.line) = ({posting}, {number}, {number})"),
          "lines",
          List.of(
              "t.journal_id = {customer}",
              "(t.journal_id, t.number) IN (({customer}, {number}), ({customer}, {number}))",
              "t.journal_id IN ({customer}, {customer}) AND t.number IN ({number}, {number})",
              "t.journal_id = {customer} AND (t.number = {number} OR t.number > 2)"));

  /** Whole statements. {@code <table>} stands for a condition on that table as {@code t}. */
  private static final List<String> FORMS =
      List.of(
          "SELECT t.id, p.id FROM accounts t JOIN postings p ON p.id = t.id OR p.payee_id = t.id WHERE <accounts>",
          "SELECT t.id, a.id FROM postings t LEFT JOIN accounts a ON a.id = t.account_id OR a.id = t.payee_id WHERE <postings>",
          "SELECT t.id, c.id FROM customers t LEFT JOIN customers c ON (c.referrer_id = t.id OR c.id = t.referrer_id) AND c.score < 7 WHERE <customers>",
          "SELECT t.id FROM accounts t WHERE (<accounts>) AND NOT EXISTS (SELECT FROM postings p WHERE p.id = t.customer_id OR (p.payee_id = t.id AND p.score = 3))",
          "SELECT t.id, l.* FROM postings t JOIN legs l ON l.posting_id BETWEEN t.id AND t.id + 2 WHERE t.id = {posting}",
          "UPDATE customers c SET score = c.score + 1 FROM customers t WHERE t.id = {customer} AND (c.id = t.id OR c.referrer_id = t.id)",
          "SELECT * FROM legs WHERE (posting_id, number) > ({posting}, 0) ORDER BY posting_id, number LIMIT 5",
          "SELECT * FROM notes WHERE posting_id < {posting} ORDER BY posting_id DESC, number DESC, line DESC LIMIT 5",
          "SELECT * FROM lines WHERE journal_id IN ({customer}, {customer}) ORDER BY journal_id DESC, number DESC LIMIT 5",
          "SELECT id FROM postings WHERE settled_at IS NULL ORDER BY id LIMIT 3",
          "SELECT t.id FROM accounts t WHERE t.id IN (1, {account}) AND EXISTS (SELECT FROM postings p WHERE p.account_id = t.id)",
          "SELECT t.id FROM accounts t WHERE (<accounts>) AND NOT EXISTS (SELECT FROM postings p WHERE p.id = 4 * t.id OR p.payee_id = t.id)",
          "SELECT max(id), min(id) FROM postings",
          "SELECT max(booked_at) - min(booked_at), max(settled_at) FROM postings",
          "SELECT max(booked_at) FROM postings WHERE account_id = {anyAccount}",
          "SELECT min(settled_at), max(settled_at) FROM postings WHERE settled_at < {posting}",
          "SELECT min(posting_id), max(posting_id) FROM legs WHERE posting_id < {posting}",
          "SELECT coalesce(max(number), 0) + 1 FROM lines WHERE journal_id = {customer}",
          "SELECT * FROM postings WHERE id = (SELECT max(id) FROM postings)",
          "SELECT sum(score) FROM postings WHERE account_id = (SELECT id FROM accounts WHERE iban = {iban})",
          "SELECT max(booked_at) FROM postings WHERE account_id = (SELECT id FROM accounts WHERE id = {anyAccount})",
          "SELECT id FROM postings WHERE id > (SELECT id FROM accounts WHERE iban = {iban}) ORDER BY id LIMIT 5",
          "SELECT id FROM postings WHERE payee_id = ANY (ARRAY(SELECT t.id FROM accounts t WHERE t.customer_id = {customer}))",
          "UPDATE postings SET score = 9 - score WHERE payee_id = (SELECT id FROM accounts WHERE iban = {iban}) RETURNING id",
          "SELECT * FROM accounts WHERE id = (SELECT payee_id FROM postings WHERE id = {posting}) FOR UPDATE",
          "SELECT t.id, (SELECT sum(score) FROM postings p WHERE p.account_id = t.id) FROM accounts t WHERE <accounts>",
          "SELECT t.id, (SELECT max(booked_at) FROM postings p WHERE p.account_id = t.id) FROM accounts t WHERE t.id IN (1, {account})",
          "SELECT t.id, (SELECT booked_at FROM postings p WHERE p.account_id = t.id ORDER BY booked_at DESC LIMIT 1) FROM accounts t WHERE t.id = {anyAccount}",
          "SELECT t.id, EXISTS (SELECT FROM postings p WHERE p.payee_id = t.id AND p.score > 4) FROM accounts t WHERE <accounts>",
          "SELECT t.id FROM customers t WHERE (<customers>) AND 1 < (SELECT count(*) FROM accounts a WHERE a.customer_id = t.id)",
          "SELECT t.id FROM customers t WHERE (<customers>) AND EXISTS (SELECT FROM accounts a JOIN postings p ON p.payee_id = a.id WHERE a.customer_id = t.id)",
          "SELECT t.id, t.score IN (SELECT p.score FROM postings p WHERE p.payee_id = t.id) FROM accounts t WHERE <accounts>",
          "SELECT t.id, (SELECT count(*) FROM postings p WHERE p.payee_id = t.id) FROM accounts t ORDER BY t.id DESC LIMIT 5",
          "UPDATE accounts t SET score = (SELECT count(*) FROM postings p WHERE p.payee_id = t.id) WHERE <accounts> RETURNING *",
          "SELECT t.id, (t.referrer_id, t.score) IN (SELECT nullif(id, 8), nullif(score, 3) FROM accounts WHERE id < 30) FROM customers t WHERE t.id < 9 OR t.referrer_id IS NULL",
          "SELECT p.id, a.iban FROM postings p JOIN accounts a ON a.id = p.account_id ORDER BY p.id DESC LIMIT 20",
          "SELECT p.id, c.email FROM customers c JOIN accounts a ON a.customer_id = c.id JOIN postings p ON p.payee_id = a.id WHERE p.id > {posting} AND c.score <> {number} ORDER BY p.id LIMIT 10",
          "SELECT a.id, p.id FROM accounts a LEFT JOIN postings p ON p.payee_id = a.id AND p.score < 5 WHERE a.id > {account} ORDER BY a.id, p.id LIMIT 10",
          "SELECT p.id FROM postings p JOIN accounts a ON a.id = p.payee_id WHERE a.customer_id = {customer} ORDER BY p.id LIMIT 10",
          "SELECT c.id FROM customers c WHERE NOT EXISTS (SELECT FROM accounts a WHERE a.customer_id = c.id AND a.score < 5) ORDER BY c.id LIMIT 10",
          "SELECT count(*) FROM (SELECT FROM postings p JOIN accounts a ON a.id = p.payee_id LIMIT 10) page",
          "SELECT booked_at, score, id FROM postings WHERE booked_at < {time} ORDER BY booked_at DESC, score, id LIMIT 9",
          "SELECT payee_id, count(*) FROM postings GROUP BY payee_id ORDER BY payee_id LIMIT 5 OFFSET 2",
          "SELECT DISTINCT journal_id FROM lines WHERE journal_id > {customer} ORDER BY journal_id LIMIT 5",
          "SELECT id, sum(score) OVER (ORDER BY id), lag(score) OVER (ORDER BY id) FROM postings ORDER BY id LIMIT 20",
          "SELECT journal_id, count(*) OVER (PARTITION BY journal_id) FROM lines ORDER BY journal_id LIMIT 6",
          "SELECT id FROM postings WHERE id > {posting} UNION ALL SELECT id FROM accounts WHERE id > {same} ORDER BY id LIMIT 6",
          "SELECT id FROM customers WHERE score = {number} AND email > {email} ORDER BY email LIMIT 20",
          "SELECT id FROM postings WHERE status = {status} AND score = 7 ORDER BY booked_at, id LIMIT 2",
          "SELECT id FROM postings WHERE status = {status} ORDER BY booked_at, id LIMIT 20",
          "SELECT id FROM postings WHERE {optionalAccount} IS NULL OR account_id = {same} ORDER BY id DESC LIMIT 20",
          "SELECT id FROM postings WHERE {optionalAccount} IS NULL OR id > {same} ORDER BY id LIMIT 3",
          "SELECT id FROM postings WHERE payee_id = coalesce({optionalAccount}, payee_id) ORDER BY id LIMIT 5",
          "SELECT id FROM postings WHERE CASE WHEN {optionalAccount} IS NULL THEN id < 9 ELSE payee_id = {same} END",
          "SELECT id FROM postings WHERE booked_at BETWEEN {time} AND {near} ORDER BY id LIMIT 20",
          "SELECT id FROM postings WHERE account_id = {anyAccount} ORDER BY id DESC LIMIT 20",
          "SELECT count(*) FROM lines WHERE (journal_id, number) IN ("
              + "({customer}, {number}), ".repeat(300)
              + "(0, 0))",
          "SELECT * FROM legs WHERE (posting_id, number) IN (VALUES ({posting}, {number}), ({posting}, {number})) FOR UPDATE",
          "SELECT * FROM lines WHERE (journal_id, number) IN (SELECT * FROM unnest(ARRAY[{customer}, {customer}], ARRAY[{number}, {number}]))",
          "UPDATE accounts a SET score = v.score FROM (VALUES ({account}, {number}), (1, {number})) v (id, score) WHERE a.id = v.id RETURNING a.*",
          "UPDATE postings SET score = 1 WHERE id IN (SELECT id FROM postings WHERE booked_at > {time} ORDER BY booked_at, id LIMIT 5) RETURNING id",
          "SELECT * FROM postings WHERE id > {posting} ORDER BY id LIMIT 3 FOR UPDATE",
          "SELECT p.id FROM postings p JOIN accounts a ON a.id = p.payee_id WHERE p.id > {posting} ORDER BY p.id LIMIT 3 FOR UPDATE OF p",
          "SELECT id FROM accounts WHERE NOT (id <> {account} AND id <> {account})",
          "SELECT id FROM accounts WHERE NOT (id < {account} OR id > {near})",
          "SELECT id FROM postings WHERE {account} IN (account_id, payee_id)",
          "SELECT id FROM postings WHERE {account} = ANY (ARRAY[account_id, payee_id]) AND id < {posting}",
          "SELECT id FROM postings WHERE id BETWEEN SYMMETRIC {posting} AND {near}",
          "SELECT id FROM postings WHERE id NOT BETWEEN 3 AND 14998",
          "SELECT id FROM postings WHERE (account_id, booked_at) >= (1, {time}) AND (account_id, booked_at) <= (1, {near})",
          "SELECT id FROM postings WHERE id = {posting} OR id = (SELECT max(id) FROM postings)",
          "SELECT id FROM postings WHERE id BETWEEN (SELECT max(id) - 3 FROM accounts) AND (SELECT max(id) FROM accounts)",
          "SELECT id FROM postings WHERE id >= ALL (SELECT id FROM postings WHERE id > 14990)",
          "SELECT id FROM postings WHERE id IN (SELECT max(id) FROM postings WHERE payee_id IN ({account}, {account}) GROUP BY payee_id)",
          "SELECT p.id FROM postings p JOIN (SELECT id FROM accounts WHERE customer_id = {customer} UNION SELECT {account}) a ON p.payee_id = a.id",
          "SELECT a.id, s.total FROM accounts a LEFT JOIN (SELECT payee_id, sum(score) total FROM postings GROUP BY payee_id) s ON s.payee_id = a.id WHERE a.id = {account}",
          "SELECT a.id, p.id FROM accounts a LEFT JOIN (SELECT id, payee_id, score + 1 next FROM postings) p ON p.payee_id = a.id WHERE a.customer_id = {customer}",
          "SELECT a.id, p.next FROM accounts a JOIN (SELECT id, payee_id, score + 1 next FROM postings) p ON p.payee_id = a.id WHERE a.customer_id = {customer}",
          "SELECT c.id, p.id FROM customers c LEFT JOIN (accounts a JOIN postings p ON p.payee_id = a.id) ON a.customer_id = c.id WHERE c.email = {email}",
          "SELECT a.id, p.id FROM postings p RIGHT JOIN accounts a ON p.payee_id = a.id WHERE a.iban = {iban}",
          "SELECT c.id, p.id FROM customers c JOIN (accounts a LEFT JOIN postings p ON p.payee_id = a.id) ON a.customer_id = c.id WHERE c.email = {email}",
          "SELECT p.id FROM accounts a LEFT JOIN postings p ON p.payee_id = a.id JOIN customers c ON c.id = a.customer_id WHERE c.email = {email}",
          "SELECT p.id FROM accounts a JOIN (SELECT id, payee_id FROM postings UNION ALL SELECT id, id FROM customers) p ON p.payee_id = a.id WHERE a.iban = {iban}",
          "SELECT a.id FROM accounts a JOIN customers c ON c.id = a.customer_id WHERE c.email = {email} AND EXISTS (SELECT FROM postings p WHERE p.payee_id = a.id)",
          "SELECT id FROM postings WHERE payee_id IN (SELECT id FROM accounts WHERE customer_id IN (SELECT id FROM customers WHERE email = {email}))",
          "SELECT a.id, l.id FROM accounts a, LATERAL (SELECT id FROM postings p WHERE p.account_id = a.id ORDER BY booked_at DESC, id LIMIT 2) l WHERE a.id IN (1, {account})",
          "WITH recent AS (SELECT * FROM postings) SELECT id FROM recent WHERE payee_id = {account}",
          "WITH RECURSIVE chain AS (SELECT id, referrer_id, 1 depth FROM customers WHERE id = {customer} UNION ALL SELECT c.id, c.referrer_id, depth + 1 FROM customers c JOIN chain ON c.id = chain.referrer_id WHERE depth < 4) TABLE chain",
          "WITH moved AS (UPDATE postings SET score = 2 WHERE id = (SELECT max(id) FROM postings WHERE id < {posting}) RETURNING id) TABLE moved",
          "SELECT DISTINCT ON (payee_id) payee_id, id FROM postings ORDER BY payee_id, id LIMIT 5",
          "SELECT t.id, p.id FROM accounts t JOIN postings p ON t.id IN (p.id, p.payee_id) WHERE <accounts>",
          "SELECT * FROM (SELECT id, rank() OVER (ORDER BY booked_at) position FROM postings) p WHERE position BETWEEN 2 AND 4 - 3 * {number}",
          "SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) position FROM postings) p WHERE position <= 10",
          "SELECT id FROM postings WHERE settled_at > {posting} ORDER BY settled_at DESC NULLS LAST LIMIT 5",
          "SELECT id FROM accounts WHERE id = {account} + 0.0",
          "SELECT count(*) FROM postings WHERE id IN (" + "{posting}, ".repeat(600) + "0)");

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
  private static final Pattern CONDITION = Pattern.compile("<([a-z]+)>");

  private final Random random;
  private Long previousValue;

  IndexedStatementGenerator(Random random) {
    this.random = random;
  }

  /** Returns each form once, and {@code count} statements on one table. */
  List<String> generateStatements(int count) {
    List<String> statements = new ArrayList<>(FORMS);
    for (int index = 0; index < count; index++) {
      String table = pickElement(List.copyOf(KEYS.keySet()));
      statements.add(
          pickElement(
                  List.of(
                      "SELECT * FROM %1$s t WHERE <%1$s>",
                      "SELECT * FROM %1$s t WHERE <%1$s> FOR UPDATE",
                      "SELECT count(*), sum(score) FROM %1$s t WHERE <%1$s>",
                      "SELECT * FROM %1$s t WHERE <%1$s> ORDER BY score, %2$s LIMIT 7",
                      "UPDATE %1$s t SET score = (score + 3) %% 10 WHERE <%1$s> RETURNING *",
                      List.of("notes", "lines").contains(table)
                          ? "DELETE FROM %1$s t WHERE <%1$s> RETURNING *"
                          : "SELECT %2$s FROM %1$s t WHERE <%1$s>"))
              .formatted(table, KEYS.get(table)));
    }
    statements.replaceAll(
        text -> CONDITION.matcher(text).replaceAll(match -> generateCondition(match.group(1), 2)));
    return statements;
  }

  /** Returns a value for each placeholder of {@code statement}. */
  List<Object> drawValues(String statement) {
    return PLACEHOLDER.matcher(statement).results().map(each -> drawValue(each.group(1))).toList();
  }

  /** Replaces each placeholder with what {@code formatter} returns for its index and SQL type. */
  static String fillPlaceholders(String statement, BiFunction<Integer, String, String> formatter) {
    AtomicInteger index = new AtomicInteger();
    return PLACEHOLDER
        .matcher(statement)
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    formatter.apply(
                        index.getAndIncrement(),
                        match.group(1).matches("email|iban|status") ? "text" : "bigint")));
  }

  private String generateCondition(String table, int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(5)) {
      case 0, 1 -> pickElement(CONDITIONS.get(table));
      case 2 -> "(" + generateCondition(table, depth - 1) + ") AND t.score <> {number}";
      default ->
          Stream.generate(() -> generateCondition(table, depth - 1))
              .limit(random.nextInt(2, 4))
              .collect(Collectors.joining(" OR ", "(", ")"));
    };
  }

  private Object drawValue(String kind) {
    return switch (kind) {
      case "email" -> "c" + random.nextInt(3100);
      case "iban" -> "XX" + random.nextInt(2, 4100);
      case "status" -> pickElement(List.of("failed", "booked", "absent"));
      case "near" -> previousValue + random.nextInt(6);
      case "same" -> previousValue;
      case "optionalAccount" ->
          previousValue = random.nextInt(3) == 0 ? null : random.nextLong(2, 4100);
      case "number" -> random.nextLong(3);
      case "anyAccount" -> random.nextBoolean() ? 1L : drawValue("account");
      case "account" -> previousValue = random.nextLong(2, 4100);
      case "customer" -> previousValue = random.nextLong(2, 3100);
      case "posting" -> previousValue = random.nextLong(15100);
      case "time" -> previousValue = random.nextLong(7600);
      case "lateTime" -> previousValue = random.nextLong(7480, 7510);
      default -> throw new IllegalArgumentException("unknown placeholder " + kind);
    };
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
