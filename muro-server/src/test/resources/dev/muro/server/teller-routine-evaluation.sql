# A PL/pgSQL statement keeps the time literals of its first run in the session.
CREATE TABLE days (id int PRIMARY KEY, at timestamptz)
INSERT INTO days SELECT g, to_timestamp(g * 3600) FROM generate_series(-100, 99) g
CREATE FUNCTION read_literals(branch int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE declared timestamptz := '1970-01-01'; assigned timestamptz; n bigint; d date; BEGIN
  assigned := '1970-01-01';
  IF branch = 1 THEN RETURN extract(epoch FROM timestamptz '1970-01-01'); END IF;
  SELECT count(*) INTO n FROM days WHERE at < '1970-01-01';
  EXECUTE 'SELECT date ''01/02/2027''' INTO d;
  RETURN concat_ws(' ', extract(epoch FROM declared), extract(epoch FROM assigned), n, d, date '01/02/2027', extract(epoch FROM timestamptz '1970-01-01')); END $$
CREATE FUNCTION read_sql_literal() RETURNS numeric LANGUAGE sql AS $$ SELECT extract(epoch FROM timestamptz '1970-01-01') $$
SELECT read_literals(0), read_sql_literal()
SET TimeZone = 'Asia/Tokyo'; SET DateStyle = 'ISO, DMY'
SELECT read_literals(0), read_literals(1), read_sql_literal()
ALTER TABLE days ADD note text
SELECT read_literals(0)
SET TimeZone = 'America/Lima'
SELECT read_literals(0), read_literals(1)
DISCARD PLANS
SELECT read_literals(0), read_literals(1)
DO $$ BEGIN FOR i IN 1..2 LOOP RAISE NOTICE '%', 1 / (extract(epoch FROM timestamptz '1970-01-01') = 18000)::int; PERFORM set_config('TimeZone', 'UTC', false); END LOOP; END $$
DO $$ BEGIN FOR i IN 1..2 LOOP RAISE NOTICE '%', 1 / (extract(epoch FROM timestamptz '1970-01-01') = 18000)::int; PERFORM set_config('TimeZone', 'UTC', false); END LOOP; END $$
# A definition accepts the literals of its session's field order.
CREATE TABLE terms (due date DEFAULT '25/02/2027' CHECK (due >= '24/02/2027')); CREATE INDEX ON terms (due) WHERE due > '23/02/2027'
CREATE VIEW late_terms AS SELECT * FROM terms WHERE due > '24/02/2027'; CREATE FUNCTION get_cutoff() RETURNS date RETURN '26/02/2027'::date
CREATE TABLE wrong_terms (due date DEFAULT '02/25/2027')
SET TimeZone = 'UTC'; SET DateStyle = 'ISO, MDY'
CREATE TABLE wrong_terms (due date DEFAULT '25/02/2027')
INSERT INTO terms DEFAULT VALUES; SELECT due, get_cutoff() FROM late_terms
DROP VIEW late_terms; DROP TABLE terms; DROP FUNCTION get_cutoff
# A loop fetches 10 rows and then 50 at a time, or single rows outside a transaction block.
CREATE SEQUENCE numbers
CREATE FUNCTION run_loop(query text, exit_count int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0; BEGIN
  FOR r IN EXECUTE query LOOP n := n + 1; INSERT INTO days VALUES (1000 + n); EXIT WHEN n = exit_count; END LOOP;
  DELETE FROM days WHERE id > 1000; RETURN n; EXCEPTION WHEN division_by_zero THEN RETURN -n; END $$
SELECT run_loop('SELECT 1 / (' || f || ' - g) FROM generate_series(1, 100) g', e) FROM unnest('{10,11,60,61}'::int[]) f, unnest('{1,10,11,99}'::int[]) e
SELECT run_loop('SELECT 1 / (id - 50) FROM days', 3), run_loop('SELECT 1 / (id - 50) FROM days', 500), run_loop('SELECT generate_series(1, 2000000000)', 2)
SELECT run_loop('SELECT nextval(''numbers'') FROM days', 11), currval('numbers'), run_loop('SELECT nextval(''numbers'') FROM days', 500)
SELECT run_loop('UPDATE days SET note = ''x'' RETURNING id', 1), run_loop('SELECT id FROM days FOR UPDATE', 500)
DO $$ DECLARE r record; BEGIN FOR r IN SELECT nextval('numbers') FROM days LOOP EXIT; END LOOP; END $$
SELECT nextval('numbers')
DO $$ DECLARE r record; BEGIN FOR r IN SELECT 1 / (1000 - g) FROM generate_series(1, 1000) g LOOP EXIT; END LOOP; END $$
CREATE FUNCTION count_days() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM days); END $$
CREATE FUNCTION count_latest_days() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM days); END $$
CREATE FUNCTION list_counts(OUT stable_sum bigint, OUT latest_sum bigint, OUT hour_sum bigint) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  stable_sum := 0; latest_sum := 0; hour_sum := 0;
  FOR r IN SELECT id, count_days() n, extract(hour FROM at) h FROM days WHERE id < 0 LOOP
  INSERT INTO days VALUES (2000 + r.id); stable_sum := stable_sum + r.n; hour_sum := hour_sum + r.h; PERFORM set_config('TimeZone', 'Asia/Tokyo', true); END LOOP;
  FOR r IN SELECT id, count_latest_days() n FROM days WHERE id > 1000 LOOP
  BEGIN DELETE FROM days WHERE id = r.id; PERFORM 1 / (r.id % 2); EXCEPTION WHEN division_by_zero THEN NULL; END; latest_sum := latest_sum + r.n; END LOOP; END $$
SELECT * FROM list_counts()
DO $$ DECLARE r record; BEGIN FOR r IN SELECT format('ALTER TABLE %s DROP %I', attrelid::regclass, attname) command FROM pg_attribute WHERE attrelid = 'days'::regclass AND attnum > 1 LOOP EXECUTE r.command; END LOOP; END $$
SELECT * FROM days WHERE id = 1
# A locking loop omits the rows that its body has replaced before their fetch.
CREATE FUNCTION count_locked(is_dynamic bool) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0; BEGIN
  IF is_dynamic THEN FOR r IN EXECUTE 'SELECT id FROM days ORDER BY id FOR UPDATE' LOOP n := n + 1; UPDATE days SET id = id WHERE id = r.id + 100; END LOOP;
  ELSE FOR r IN SELECT id FROM days ORDER BY id FOR UPDATE LOOP n := n + 1; DELETE FROM days WHERE id = r.id + 100; END LOOP; END IF;
  RAISE '%', n; EXCEPTION WHEN raise_exception THEN RETURN SQLERRM; END $$
SELECT count_locked(true), count_locked(false)
SELECT run_loop('SELECT 1; SELECT 2', 5)
DROP FUNCTION count_locked
# A subquery does not fail for an outer row that nobody needs.
SELECT x FROM generate_series(1, 3) x WHERE (SELECT sum(6 / (3 - y)) FROM generate_series(1, 3) y WHERE y = x) > 0 LIMIT 1
SELECT x FROM generate_series(1, 3) x WHERE (SELECT sum(6 / (3 - y)) FROM generate_series(1, 3) y WHERE y = x) > 0 LIMIT 3
SELECT id FROM days a WHERE (SELECT sum(6 / (b.id + 95)) FROM days b WHERE b.id = a.id) < 0 ORDER BY id LIMIT 2
SELECT id FROM days a WHERE (SELECT 6 / (b.id + 95) FROM days b WHERE b.id + 0 = a.id) < 0 LIMIT 2
SELECT EXISTS (SELECT FROM days a WHERE (SELECT max(6 / (b.id + 95)) FROM days b WHERE b.id = a.id) < 0)
SELECT count(*) FROM (SELECT FROM days a WHERE (SELECT max(6 / (b.id + 95)) FROM days b WHERE b.id = a.id) < 0 LIMIT 3) s
SELECT count(*) FROM days a WHERE (SELECT max(6 / (b.id + 95)) FROM days b WHERE b.id = a.id) < 0
SELECT run_loop('SELECT (SELECT max(6 / (b.id - 50)) FROM days b WHERE b.id = a.id) FROM days a', 3)
DO $$ DECLARE n int; BEGIN SELECT id INTO n FROM days a WHERE (SELECT max(6 / (b.id + 95)) FROM days b WHERE b.id = a.id) < 0; END $$
INSERT INTO days SELECT id + 5000 FROM days a WHERE (SELECT max(6 / (b.id + 95)) FROM days b WHERE b.id = a.id) < 0 LIMIT 2 RETURNING id
DELETE FROM days WHERE id IN (SELECT id FROM days a WHERE (SELECT max(6 / (b.id + 95)) FROM days b WHERE b.id = a.id) < 0 LIMIT 2) RETURNING id
UPDATE days SET id = id - 500 WHERE id = (SELECT id FROM days a WHERE (SELECT max(6 / (b.id + 95)) FROM days b WHERE b.id = a.id) < 0 ORDER BY id LIMIT 1) RETURNING id
DROP FUNCTION read_literals, read_sql_literal, run_loop, list_counts, count_days, count_latest_days
DROP TABLE days
DROP SEQUENCE numbers
DISCARD PLANS
# FOUND and ROW_COUNT cover all queries of RETURN QUERY EXECUTE.
CREATE FUNCTION list_counted_rows() RETURNS SETOF int LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN RETURN QUERY EXECUTE 'SELECT 7; SELECT 8; SELECT 9 WHERE false'; GET DIAGNOSTICS n = ROW_COUNT; RETURN NEXT n * 10 + FOUND::int; END $$
SELECT list_counted_rows()
DROP FUNCTION list_counted_rows
# A non-volatile function may call a writing one, and does not see its rows.
CREATE TABLE logged (n int); CREATE TABLE sources (id int PRIMARY KEY, v bigint); INSERT INTO sources VALUES (1, 1), (2, 2), (3, 3)
CREATE FUNCTION log_number(k int) RETURNS int LANGUAGE sql AS 'INSERT INTO logged VALUES (k) RETURNING n'
CREATE FUNCTION count_logged(k int) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN IF k > 0 THEN PERFORM log_number(k); END IF; RETURN (SELECT count(*) FROM logged); END'
CREATE FUNCTION wrap_count(k int) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count_logged(k)'
CREATE FUNCTION compare_counts() RETURNS bigint LANGUAGE plpgsql AS 'DECLARE n bigint := wrap_count(5); BEGIN RETURN n * 100 + (SELECT count(*) FROM logged); END'
CREATE FUNCTION write_directly() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN INSERT INTO logged VALUES (0); RETURN log_number(1); END'
SELECT count_logged(1)
SELECT id, wrap_count(id), count_logged(1) FROM sources
SELECT compare_counts()
SELECT write_directly()
UPDATE sources SET v = wrap_count(0) RETURNING v
SELECT id FROM sources WHERE count_logged(-id) > 0 ORDER BY id LIMIT 2
SELECT count(*), sum(n) FROM logged
DROP FUNCTION write_directly, compare_counts, wrap_count, count_logged, log_number; DROP TABLE logged, sources
# The value of RETURN is converted outside its block, and that of RETURN NEXT inside.
CREATE FUNCTION return_text() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 'x'::text; EXCEPTION WHEN OTHERS THEN RETURN -1; END $$
CREATE FUNCTION return_next_text() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT 'x'::text; EXCEPTION WHEN OTHERS THEN RETURN NEXT -1; END $$
SELECT return_text()
SELECT return_next_text()
CREATE TYPE twins AS (a int, b int); CREATE FUNCTION return_twins(kind int) RETURNS twins LANGUAGE plpgsql AS $$ BEGIN IF kind = 0 THEN RETURN 5; END IF; RETURN ROW(5); EXCEPTION WHEN OTHERS THEN RETURN ROW(1, 2); END $$
SELECT return_twins(0)
SELECT return_twins(1)
DROP FUNCTION return_twins; DROP TYPE twins
DROP FUNCTION return_text; DROP FUNCTION return_next_text
