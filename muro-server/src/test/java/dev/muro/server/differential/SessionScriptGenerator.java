package dev.muro.server.differential;

import java.util.ArrayList;
import java.util.List;

/**
 * Generates sessions whose results depend on when a value or a name is resolved: cursors and
 * routines beside changing settings, altered sequences, views beside new overloads and columns, and
 * constraints of one name in two schemas.
 */
public final class SessionScriptGenerator {
  private static final String SETUP =
      """
      SET client_min_messages = warning; CREATE SCHEMA east; CREATE SCHEMA west; SET search_path = east, west; SET app.branch = 'head'
      CREATE TABLE west.bookings (id int PRIMARY KEY, at timestamptz, amount numeric(8, 2), note text)
      INSERT INTO bookings SELECT g, timestamptz '2027-01-31 12:00+00' + g * interval '10 minutes', g / 4.0, 'n' FROM generate_series(1, 70) g
      ALTER TABLE bookings ADD CONSTRAINT bound CHECK (id % 7 <> 3 OR note = 'x') NOT VALID
      CREATE SEQUENCE west.numbers; CREATE TYPE west.pair AS (x int, y numeric(6, 1)); CREATE DOMAIN west.cents AS int
      CREATE FUNCTION west.pick(VARIADIC a numeric[]) RETURNS text RETURN 'variadic'
      CREATE FUNCTION west.read_literal(n int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE t timestamptz; BEGIN \
      IF n = 0 THEN RETURN extract(epoch FROM timestamptz '2027-01-01'); ELSIF n = 1 THEN RETURN date '01/02/2027'; END IF; \
      t := '2027-01-01'; RETURN extract(epoch FROM t); END $$
      CREATE FUNCTION west.run_loop(query text, exit_count int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0; BEGIN \
      FOR r IN EXECUTE query LOOP n := n + 1; PERFORM set_config('app.branch', n::text, true); EXIT WHEN n = exit_count; END LOOP; \
      RETURN r; EXCEPTION WHEN division_by_zero THEN RETURN -n; END $$
      CREATE FUNCTION west.run_queries(text) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE $1; END $$
      CREATE FUNCTION west.audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE WARNING '% %', TG_TABLE_SCHEMA, pg_trigger_depth(); RETURN NULL; END $$
      CREATE TABLE east.ledger (id int); CREATE TABLE west.ledger (id int)
      CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON east.ledger INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit()
      CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON west.ledger DEFERRABLE FOR EACH ROW EXECUTE FUNCTION audit()
      CREATE VIEW west.picked AS SELECT pick(1) a, pick(1, 2.5) b, 5::cents / 2 c, to_jsonb(t) d FROM west.ledger t""";

  private static final String STATEMENTS =
      """
      SET LOCAL TimeZone = '#z'
      SET TimeZone = '#z'
      SET LOCAL DateStyle = 'ISO, #o'; SET LOCAL app.branch = '#n'
      FETCH #n report
      FETCH #n report
      MOVE #n report
      SELECT read_literal(#n % 3)
      SELECT run_loop('SELECT 100 / (id - #f), current_setting(''app.branch''), #v FROM bookings ORDER BY id', #f)
      SELECT run_loop('SELECT nextval(''numbers'') FROM bookings', #f)
      SELECT run_queries('SELECT #n; SELECT #f')
      SELECT id FROM bookings a WHERE (SELECT max(100 / (b.id - 9)) FROM bookings b WHERE b.id = a.id) < 0 ORDER BY id LIMIT #n
      UPDATE bookings SET amount = amount + #n WHERE id = #n
      UPDATE bookings SET at = at + interval '1' day, note = 'x' WHERE id = #f
      ALTER SEQUENCE numbers #a
      SELECT nextval('numbers')
      SELECT setval('numbers', #f)
      INSERT INTO #s.ledger (id) VALUES (#n)
      SET CONSTRAINTS #s.audit #m
      SET CONSTRAINTS audit #m
      SELECT pick(#n), pick(#n, 1), * FROM picked
      SELECT #r UNION ALL SELECT #r
      SELECT ARRAY[#r, #r]::text, coalesce(NULL, #r) IS NULL""";

  /** A transaction with an open cursor or pending triggers cannot run all of these. */
  private static final String CHANGES =
      """
      CREATE OR REPLACE FUNCTION #s.pick(a #t) RETURNS text RETURN '#s'
      CREATE OR REPLACE FUNCTION #s.pick(a #t, b #t) RETURNS text RETURN '#s pair'
      CREATE OR REPLACE FUNCTION east.pick(VARIADIC a #t[]) RETURNS text RETURN 'east variadic'
      CREATE DOMAIN east.cents AS numeric
      ALTER TABLE west.ledger ADD c#n #t
      DISCARD PLANS""";

  private final Choices choices;

  public SessionScriptGenerator(long seed) {
    choices = new Choices(seed);
  }

  /** Returns requests that leave the session and the database as they were. */
  public List<String> generateScript() {
    List<String> script = new ArrayList<>(SETUP.lines().toList());
    for (int transaction = 0; transaction < 8; transaction++) {
      script.add(generateLine(CHANGES));
      script.add(
          fillTemplate(
              "BEGIN; DECLARE report CURSOR FOR SELECT id, #v, #v FROM bookings WHERE id > #n ORDER BY id"));
      for (int step = 0; step < 3; step++) {
        script.add("SAVEPOINT step");
        for (int count = 0; count < 4; count++) {
          script.add(generateLine(STATEMENTS));
        }
        script.add(choices.pickText("RELEASE step", "RELEASE step", "ROLLBACK TO step"));
      }
      script.add(choices.pickText("COMMIT", "ROLLBACK"));
      script.add("SELECT nextval('numbers')");
    }
    script.add("DROP SCHEMA east, west CASCADE; RESET ALL; SET TimeZone = 'UTC'; DISCARD PLANS");
    return script;
  }

  private String generateLine(String templates) {
    return fillTemplate(choices.pickOne(templates.lines().toList()));
  }

  private String fillTemplate(String template) {
    int index = template.indexOf('#');
    return index < 0
        ? template
        : template.substring(0, index)
            + generateValue(template.charAt(index + 1))
            + fillTemplate(template.substring(index + 2));
  }

  private String generateValue(char category) {
    return switch (category) {
      case 'n' -> Integer.toString(1 + choices.nextInt(12));
      case 'f' -> choices.pickText("1", "10", "11", "60", "61", "99");
      case 'z' -> choices.pickText("UTC", "Asia/Tokyo", "America/Lima");
      case 'o' -> choices.pickText("DMY", "MDY");
      case 's' -> choices.pickText("east", "west");
      case 'm' -> choices.pickText("DEFERRED", "IMMEDIATE");
      case 't' -> choices.pickText("int", "bigint", "numeric", "float8");
      case 'a' -> choices.pickText("INCREMENT 1", "INCREMENT 5", "START 3", "CYCLE", "RESTART 40");
      case 'v' ->
          choices.pickText(
              "at", "at::date", "at::text", "extract(hour FROM at)", "to_json(at)", "amount");
      default ->
          choices.pickText(
              "ROW(1, 2.25)::pair",
              "'(2,)'::pair",
              "NULL::pair",
              "ROW(NULL, NULL)::pair",
              "(SELECT ROW(id, amount)::pair FROM bookings WHERE id = 5)");
    };
  }
}
