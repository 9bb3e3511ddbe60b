CREATE TYPE hue AS ENUM ('red'); CREATE SEQUENCE numbers; CREATE TABLE fees (id serial PRIMARY KEY, amount int DEFAULT nextval('numbers'), hue hue DEFAULT 'red'::hue CHECK (hue = 'red'::hue))
CREATE INDEX amounts ON fees (amount); CREATE FUNCTION twice(x int) RETURNS int RETURN 2 * x; CREATE PROCEDURE insert_zero_fee() LANGUAGE sql AS 'INSERT INTO fees (id, amount) VALUES (0, 0)'
CREATE VIEW doubled AS SELECT twice(amount), 'red'::hue::text, 'fees'::regclass::text AS relation, 'hue'::regtype::text AS type, pg_typeof(hue)::text FROM fees
CREATE FUNCTION count_fees() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM fees); END'
CREATE FUNCTION count_own() RETURNS bigint LANGUAGE plpgsql SET search_path = public AS 'DECLARE fee fees; h hue; a fees.amount%TYPE; BEGIN RETURN count_fees(); END'
CREATE FUNCTION count_current() RETURNS bigint LANGUAGE sql SET search_path FROM CURRENT AS 'SELECT count_fees()'
CREATE FUNCTION count_hidden() RETURNS bigint LANGUAGE plpgsql SET search_path = '' AS 'DECLARE fee public.fees%ROWTYPE; a public.fees.amount%TYPE;
  BEGIN RETURN public.count_fees(); EXCEPTION WHEN undefined_table THEN RETURN -1; END'
CREATE FUNCTION count_after_undo() RETURNS bigint LANGUAGE plpgsql SET search_path = public AS $$BEGIN PERFORM set_config('search_path', '', true); RETURN count_fees();
  EXCEPTION WHEN undefined_function THEN RETURN 100 + count_fees(); END$$
SELECT count_fees(), count_hidden(), count_after_undo(), count_fees()
SELECT amount FROM fees
SET search_path = ''
SELECT amount FROM fees
INSERT INTO public.fees DEFAULT VALUES RETURNING id, amount, hue::text, pg_typeof(hue)::text
SELECT * FROM public.doubled
SELECT public.count_own(), public.count_current(), public.count_hidden()
SELECT public.count_fees()
SELECT * FROM doubled
INSERT INTO fees VALUES (7)
UPDATE fees SET amount = 0
DELETE FROM fees
SELECT twice(1)
SELECT * FROM twice(1)
CALL insert_zero_fee()
CALL public.insert_zero_fee()
SELECT 'red'::hue
SELECT '{red}'::hue[]
SELECT 1::public.int4
SELECT 'red'::pg_catalog.hue
DO 'DECLARE h hue; BEGIN END'
DO 'DECLARE fee fees; BEGIN END'
SELECT nextval('numbers')
SELECT nextval('numbers'::regclass)
SELECT nextval('num' || 'bers')
SELECT setval('numbers', 9)
SELECT currval('numbers')
SELECT nextval('public.numbers'), nextval('"public".' || 'NUMBERS'), pg_get_serial_sequence('public.fees', 'id')
SELECT nextval(oid), nextval(oid::regclass), (public.hue 'red')::text FROM pg_class WHERE relname = 'numbers'
SELECT pg_get_serial_sequence('fees', 'id')
SELECT 'fees'::regclass
SELECT 'hue'::regtype
SELECT 'twice'::regproc
SELECT to_regclass('fees'), to_regtype('hue'), to_regclass('public.fees'), 'public.hue[]'::regtype, 'public.twice'::regproc, 'pg_class'::regclass, 'public'::regnamespace
SELECT format_type(atttypid, atttypmod), pg_table_is_visible(attrelid), pg_type_is_visible(atttypid), pg_function_is_visible('public.twice'::regproc)
  FROM pg_attribute WHERE attrelid = 'public.fees'::regclass AND attnum > 0 ORDER BY attnum
DROP TABLE fees
DROP VIEW doubled
DROP INDEX amounts
DROP SEQUENCE numbers
DROP TYPE hue
DROP FUNCTION twice
DROP PROCEDURE insert_zero_fee()
DROP VIEW IF EXISTS doubled; DROP INDEX IF EXISTS amounts; DROP TABLE IF EXISTS fees CASCADE; DROP SEQUENCE IF EXISTS numbers CASCADE
DROP TYPE IF EXISTS hue; DROP FUNCTION IF EXISTS twice(int) CASCADE; DROP PROCEDURE IF EXISTS insert_zero_fee; ALTER TABLE IF EXISTS fees DROP hue
TRUNCATE fees
ANALYZE fees
ALTER TABLE fees DROP hue
ALTER TABLE fees RENAME TO charges
ALTER SEQUENCE numbers RESTART
ALTER SEQUENCE public.numbers OWNED BY fees.amount
ALTER TYPE hue ADD VALUE 'blue'
COMMENT ON TABLE fees IS 'a'
COMMENT ON COLUMN fees.id IS 'a'
COMMENT ON TYPE hue IS 'a'
COMMENT ON FUNCTION twice IS 'a'
COMMENT ON COLUMN public.fees.id IS 'a'; ALTER SEQUENCE public.numbers OWNED BY public.fees.amount
CREATE INDEX ON fees (hue)
CREATE TABLE notes (id int)
CREATE VIEW notes AS SELECT 1
CREATE SEQUENCE notes
CREATE TYPE notes AS ENUM ()
CREATE FUNCTION notes() RETURNS int RETURN 1
CREATE TABLE public.notes (id int REFERENCES fees)
CREATE TABLE public.notes (id hue)
CREATE TABLE public.notes (id int GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME public.note_ids) REFERENCES public.fees); CREATE INDEX note_index ON public.notes (id)
DROP TABLE IF EXISTS fees, public.notes
SELECT relname FROM pg_class WHERE relname IN ('fees', 'notes', 'doubled', 'amounts', 'numbers') ORDER BY 1
SELECT * FROM public.doubled
SET search_path = bank; SELECT current_schema, current_schemas(true), to_regclass('fees')
SET search_path = 'public, bank'; SELECT current_setting('search_path'), to_regclass('fees')
SELECT set_config('search_path', ' "a,b" , PUBLIC', false), to_regclass('fees')
SELECT set_config('search_path', 'public,', false)
SELECT set_config('search_path', 'a b', false)
SET search_path = information_schema; SELECT table_name::text FROM tables WHERE table_name = 'fees'
SET search_path = pg_catalog, public
CREATE TABLE notes (id int)
RESET search_path; SELECT count(*) FROM fees; SET LOCAL search_path = ''; SELECT count(*) FROM fees
RESET search_path
DROP VIEW doubled; DROP TABLE fees; DROP TYPE hue; DROP PROCEDURE insert_zero_fee; DROP FUNCTION twice, count_fees, count_own, count_current, count_hidden, count_after_undo
CREATE TABLE pg_tables (tablename text); CREATE TABLE pg_class (relname text); CREATE TABLE date (day int); CREATE TABLE calls (id int); INSERT INTO public.pg_tables VALUES ('own')
CREATE FUNCTION md5(text) RETURNS text RETURN 'own'; CREATE FUNCTION sum(int) RETURNS bigint RETURN -1; CREATE FUNCTION rank() RETURNS bigint RETURN -2
CREATE FUNCTION count() RETURNS bigint RETURN -3; CREATE FUNCTION "coalesce"(int, int) RETURNS int RETURN -4; CREATE FUNCTION pg_type_is_visible(oid) RETURNS bool RETURN false
CREATE FUNCTION generate_series(int, int) RETURNS SETOF int LANGUAGE sql AS 'SELECT 42'
CREATE FUNCTION abs(int) RETURNS int LANGUAGE sql AS 'INSERT INTO calls VALUES ($1) RETURNING id'
CREATE VIEW built_in_first AS SELECT md5('') AS digest, (SELECT sum(x) FROM generate_series(1, 2) x), tablename::text FROM pg_tables WHERE tablename IN ('own', 'calls')
SELECT md5(''), sum(1), coalesce(1, 2), "coalesce"(1, 2), generate_series(1, 2), rank() OVER (), pg_type_is_visible(23::oid), 'public.pg_class'::regclass, 'pg_class'::regclass::oid = 1259
SELECT rank()
DO $$DECLARE d date := '2027-01-01'; BEGIN END$$
DROP TABLE pg_tables
DROP TABLE pg_class
TRUNCATE pg_tables
DROP FUNCTION md5(text)
DROP FUNCTION sum
SELECT set_config('search_path', 'public, pg_catalog', true); SELECT abs(-2)
SELECT abs(-1); SET search_path = public, pg_catalog; SELECT abs(-1)
SELECT md5(''), "pg_catalog".md5(''), sum(1), coalesce(1, 2), generate_series(1, 2), rank(), count(), pg_type_is_visible(23::oid), 'pg_catalog.pg_class'::regclass, 'pg_class'::regclass::oid = 1259
SELECT * FROM generate_series(1, 2), pg_tables, calls
SELECT sum(x::int8) FROM pg_catalog.generate_series(1, 2) x
SELECT rank() OVER ()
SELECT sum(1) OVER ()
SELECT sum(DISTINCT 1)
SELECT count(*)
CREATE VIEW own_first AS SELECT md5('') AS digest, upper('a'), (SELECT sum(x) FROM generate_series(1, 2) x), tablename, viewname::text FROM pg_tables, pg_views WHERE viewname = 'own_first'
SELECT * FROM built_in_first, own_first
CREATE FUNCTION upper(text) RETURNS text RETURN 'own'; ALTER TABLE pg_tables RENAME TO pg_views
SELECT * FROM built_in_first, own_first
RESET search_path; SELECT * FROM built_in_first, own_first
DROP VIEW built_in_first, own_first; DROP TABLE public.pg_views, public.pg_class, date, calls
DROP FUNCTION public.md5, public.sum, public.rank, public.count, public."coalesce", public.pg_type_is_visible, public.generate_series, public.abs, public.upper
