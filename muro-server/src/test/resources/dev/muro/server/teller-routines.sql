CREATE TABLE tariffs (id int PRIMARY KEY, fee numeric(6,2) NOT NULL)
CREATE TABLE purses (id int PRIMARY KEY, tariff int REFERENCES tariffs, funds numeric(10,2) NOT NULL CHECK (funds >= 0))
CREATE TABLE moves (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, request text UNIQUE, purse int NOT NULL REFERENCES purses, amount numeric(10,2))
INSERT INTO tariffs VALUES (1, 0.25)
INSERT INTO purses SELECT i, 1, 100 FROM generate_series(1, 5) i
CREATE FUNCTION transfer(p_request text, payer int, payee int, p_amount numeric DEFAULT 1) RETURNS numeric LANGUAGE plpgsql AS $$
  DECLARE v_fee tariffs.fee%TYPE; v_id bigint; v_funds numeric;
  BEGIN
    IF p_amount <= 0 THEN RAISE EXCEPTION 'amount % is not positive', p_amount USING ERRCODE = 'BK001', HINT = 'x';
    ELSIF payer = payee THEN RAISE check_violation; END IF;
    SELECT t.fee INTO STRICT v_fee FROM tariffs t WHERE t.id = 1;
    INSERT INTO moves (request, purse, amount) VALUES (p_request, payer, -p_amount) ON CONFLICT DO NOTHING RETURNING id INTO v_id;
    IF v_id IS NULL THEN RAISE NOTICE 'duplicate %', p_request; RETURN NULL; END IF;
    UPDATE purses SET funds = funds + p_amount WHERE id = payee;
    IF NOT FOUND THEN RAISE 'no purse %', payee; END IF;
    UPDATE purses SET funds = funds - p_amount - v_fee WHERE id = payer RETURNING funds INTO v_funds;
    RETURN v_funds;
  END $$
SELECT transfer('a', 1, 2, 10)
SELECT transfer('a', 1, 2, 10)
SELECT * FROM public.transfer({{b}}, {{1}}, {{2}}) AS result
SELECT public.transfer('c', payee => 3, payer := 2)
SELECT transfer('d', 1, 2, 0)
SELECT transfer('d', 1, 99, 1)
SELECT transfer('d', 1, 2, 1000)
SELECT transfer('d', 1)
CALL transfer('d', 1, 2)
SELECT id, funds, transfer('e' || id, id, id + 1, funds / 2) FROM purses WHERE id < 5 ORDER BY id LIMIT 3
SELECT * FROM purses
# A handler undoes the writes of its block, and keeps the variables.
CREATE PROCEDURE try_debit(p_id int, p_amount numeric, INOUT outcome text DEFAULT NULL) LANGUAGE plpgsql AS $$
  DECLARE v_name text; v_count int;
  BEGIN
    UPDATE purses SET funds = funds + 1 WHERE id = 5;
    BEGIN
      UPDATE purses SET funds = funds + 10 WHERE id = 5;
      DELETE FROM moves WHERE request = 'a';
      GET DIAGNOSTICS v_count = ROW_COUNT;
      UPDATE purses SET funds = funds - p_amount WHERE id = p_id;
      outcome := 'paid ' || v_count / p_id;
    EXCEPTION
      WHEN unique_violation OR SQLSTATE '23503' THEN RAISE;
      WHEN integrity_constraint_violation THEN GET STACKED DIAGNOSTICS v_name = CONSTRAINT_NAME; outcome := concat_ws(' ', SQLSTATE, v_name, v_count, SQLERRM);
      WHEN OTHERS THEN RAISE WARNING 'other'; RAISE;
    END;
  END $$
CALL try_debit(1, 5000)
CALL try_debit(0, 1)
CALL try_debit({{1}}, {{1}}, NULL)
SELECT try_debit(1, 1)
CREATE PROCEDURE credit(int, numeric) LANGUAGE sql AS 'UPDATE purses SET funds = funds + $2 WHERE id = $1; UPDATE purses SET funds = funds * 2 WHERE id = $1'
CALL credit(4, 0.5)
DO $$ DECLARE r record; BEGIN FOR r IN SELECT id, funds FROM purses ORDER BY id LOOP CONTINUE WHEN r.id = 2; CALL credit(r.id, r.funds); EXIT WHEN r.id = 3; END LOOP; END $$
DO $$ BEGIN FOR i IN 1..4 LOOP BEGIN INSERT INTO tariffs VALUES (10 + i, 0); INSERT INTO tariffs VALUES (i / 2, 1); EXCEPTION WHEN unique_violation THEN NULL; END; END LOOP; END $$
SELECT *, (SELECT array_agg(id ORDER BY id) FROM tariffs), (SELECT array_agg(request ORDER BY request) FROM moves) FROM purses
# Results.
CREATE FUNCTION get_funds(id int) RETURNS numeric STABLE STRICT LANGUAGE sql AS $$ SELECT funds FROM purses WHERE id = get_funds.id $$
CREATE FUNCTION list_rich(minimum numeric) RETURNS SETOF purses LANGUAGE sql AS $$ SELECT * FROM purses WHERE funds > minimum ORDER BY id $$
CREATE FUNCTION split(total int, OUT half int, OUT rest double precision) AS $$ BEGIN half = total / 2; rest := total - half; END; $$ LANGUAGE plpgsql IMMUTABLE
CREATE FUNCTION schedule(n int) RETURNS TABLE (k int, due numeric) LANGUAGE plpgsql AS $$ BEGIN
  FOR i IN REVERSE n..1 BY 2 LOOP k := i; due := i * 1.5; RETURN NEXT; END LOOP; RETURN QUERY SELECT id, fee::numeric FROM tariffs WHERE id = 1; END $$
CREATE FUNCTION load_purse(p int) RETURNS purses LANGUAGE plpgsql AS $$ DECLARE r purses%ROWTYPE; BEGIN SELECT * INTO r FROM purses WHERE id = p; r.funds := r.funds / 3; RETURN r; END $$
CREATE FUNCTION digits(n int) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN WHILE n > 0 LOOP RETURN NEXT n % 10; n := n / 10; END LOOP; END $$
CREATE FUNCTION twice(x int) RETURNS bigint RETURN x * 2
CREATE FUNCTION twice(x text) RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = public, pg_temp AS 'SELECT x || x'
CREATE FUNCTION ignore(text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.x', $1, true); ASSERT current_setting('app.x') = 'ok', 'bad'; END $$
SELECT get_funds(1), get_funds(99), get_funds(NULL), twice(2), twice('2'), ignore('ok')
SELECT ignore('no')
SELECT sum(get_funds(id)) = sum(funds) FROM purses WHERE id <> twice(1)
SELECT * FROM list_rich(120) WITH ORDINALITY
SELECT p.id, s.* FROM purses p, split(p.id) s
SELECT * FROM schedule(5)
SELECT * FROM load_purse(1) UNION ALL SELECT * FROM load_purse(99)
SELECT digits(472), (SELECT sum(d) FROM digits(99) d)
BEGIN READ ONLY; SELECT count(*) FROM list_rich(0); CALL credit(1, 1)
ROLLBACK
# Control flow and errors.
CREATE FUNCTION flow(mode int) RETURNS text LANGUAGE plpgsql AS $$ <<top>> DECLARE t text := ''; n numeric(4,1) NOT NULL DEFAULT 1.25; k CONSTANT int := 3; id int; r record; e int; BEGIN
  CASE mode WHEN 1, 2 THEN
    <<a>> FOR i IN 1..k LOOP FOREACH e IN ARRAY ARRAY[1, 2, 3] LOOP CONTINUE a WHEN e > i; EXIT a WHEN i = 3 AND mode = 2; t := t || i || e; END LOOP; END LOOP a;
    DECLARE t int := '5'; BEGIN top.t := top.t || t || n || FOUND; END;
  WHEN 3 THEN n := NULL; WHEN 4 THEN n := 1000; WHEN 5 THEN SELECT id INTO e FROM purses; WHEN 6 THEN SELECT 1; WHEN 7 THEN SELECT funds INTO STRICT n FROM purses;
  WHEN 8 THEN SELECT 1 INTO STRICT n WHERE false; WHEN 9 THEN t := r.x; WHEN 10 THEN EXIT top; WHEN 11 THEN RETURN flow(11); WHEN 12 THEN PERFORM missing FROM purses;
  WHEN 13 THEN FOR i IN 1..2 LOOP IF i = 1 THEN SELECT 7 x INTO r; ELSE SELECT 'y' y, 3 x INTO r; END IF; t := t || r.x + 1; END LOOP;
  WHEN 14 THEN t := CASE WHEN EXISTS (SELECT FROM tariffs) THEN count(*) END FROM purses; WHEN 15 THEN UPDATE purses SET funds = 0 RETURNING 1 INTO e;
  END CASE; RETURN t; END $$
SELECT flow(1), flow(2), flow(13), flow(14)
SELECT flow(3)
SELECT flow(4)
SELECT flow(5)
SELECT flow(6)
SELECT flow(7)
SELECT flow(8)
SELECT flow(9)
SELECT flow(10)
SELECT flow(11)
SELECT flow(12)
SELECT flow(15)
SELECT flow(16)
DO $$ BEGIN RAISE 'a % %', 1; END $$
DO $$ BEGIN x := 1; END $$
DO $$ BEGIN EXIT; END $$
DO $$ BEGIN IF true THEN NULL; END $$
DO $$ DECLARE k CONSTANT int := 1; BEGIN k := 2; END $$
DO $$ BEGIN RAISE SQLSTATE '40001'; END $$
DO $$ BEGIN RAISE DEBUG 'a'; RAISE LOG 'b'; RAISE INFO 'c'; RAISE NOTICE '100%% %', NULL; END $$
# Definitions.
CREATE FUNCTION twice(x int) RETURNS bigint RETURN 0
CREATE OR REPLACE FUNCTION twice(x int) RETURNS int RETURN 0
CREATE VIEW doubled AS SELECT twice(id) FROM purses
CREATE OR REPLACE FUNCTION twice(x int) RETURNS bigint RETURN x + x + 1
SELECT * FROM doubled
COMMENT ON FUNCTION twice(int) IS 'odd'
DROP FUNCTION twice
DROP FUNCTION twice(int)
DROP FUNCTION credit(int, numeric)
DROP FUNCTION missing()
DROP VIEW doubled
DROP FUNCTION IF EXISTS missing(), twice(int), twice(x text), transfer, get_funds, list_rich, split(int), schedule, load_purse, digits, ignore, flow
DROP PROCEDURE credit, try_debit
DROP TABLE moves, purses, tariffs
