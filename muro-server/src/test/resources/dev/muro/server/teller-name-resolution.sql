CREATE FUNCTION lower(text) RETURNS text RETURN 'own'; CREATE FUNCTION length(varchar) RETURNS text RETURN 'own'
CREATE FUNCTION abs(text) RETURNS text RETURN 'own'; CREATE FUNCTION round(float8, int) RETURNS text RETURN 'own'
CREATE FUNCTION date_trunc(text, date) RETURNS text RETURN 'own'
SELECT lower('A'), public.lower('A'), length('ab'), length('ab'::varchar), pg_catalog.length('ab'::varchar), abs('-1'), abs(-1)
SELECT round(5, 2), round(5.123, 2), round(5.123, '2'), round(5::real, 2), date_trunc('month', date '2020-02-02'), date_trunc('month', timestamp '2020-02-02')
CREATE FUNCTION show_path() RETURNS text LANGUAGE sql STABLE AS $$ SELECT concat_ws(' ', current_setting('search_path'), current_schema, current_schemas(true), current_schemas(false)) $$
CREATE FUNCTION show_own_path() RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path TO 'pg_catalog', "Other", public AS 'SELECT show_path()'
CREATE FUNCTION show_empty_path() RETURNS text LANGUAGE plpgsql SECURITY INVOKER SET search_path = '' AS 'BEGIN RETURN public.show_path(); END'
SELECT show_own_path(), show_empty_path(), show_path()
SELECT proname, prosecdef FROM pg_proc WHERE proname LIKE 'show\_%path'
SET search_path = "$user", public, pg_catalog; SELECT show_path(), public.lower('A'), pg_catalog.lower('A'), upper('a')
SET search_path = ''; SELECT public.show_path()
RESET search_path; DROP FUNCTION show_path, show_own_path, show_empty_path, public.lower, public.length, public.abs, public.round, public.date_trunc
CREATE TABLE first_name (id int CONSTRAINT positive CHECK (id > 0)); CREATE TABLE saved (relation oid, check_oid oid)
INSERT INTO saved SELECT conrelid, oid FROM pg_constraint WHERE conname = 'positive'
ALTER TABLE first_name RENAME TO second_name
CREATE TABLE first_name (id int); INSERT INTO saved VALUES ('first_name'::regclass); ALTER TABLE second_name RENAME TO third_name
SELECT relation::regclass, conname FROM saved LEFT JOIN pg_constraint c ON c.oid = check_oid
DROP TABLE third_name
SELECT relname FROM saved JOIN pg_class c ON c.oid = relation
DROP TABLE first_name, saved
SET TimeZone = 'EST'; SELECT to_char(now(), 'TZ tz')
SET TimeZone = 'UTC+3'; SELECT to_char(now(), 'TZ')
SET TimeZone = '<abc>-3'; SELECT to_char(now(), 'TZ')
SET TimeZone = '+03:30'; SELECT to_char(now(), 'TZ')
SET TimeZone = 3.5; SELECT to_char(now(), 'TZ')
SET TimeZone = 0; SELECT to_char(now(), 'TZ')
SET TimeZone = 'Etc/UTC'; SELECT to_char(now(), 'TZ')
SET TimeZone = 'etc/gmt+3'; SELECT to_char(now(), 'TZ')
RESET TimeZone
CREATE FUNCTION timezone(text, date) RETURNS text RETURN 'own'; CREATE FUNCTION "substring"(varchar, int) RETURNS text RETURN 'own'
SELECT date '2027-01-15' AT TIME ZONE 'UTC', substring('ab'::varchar FROM 2), substring('ab'::varchar, 2)
CREATE FUNCTION change_path() RETURNS text LANGUAGE plpgsql SET search_path = '' AS $$ BEGIN PERFORM set_config('search_path', 'public', true); RETURN current_schema; END $$
SELECT change_path(), current_setting('search_path')
DROP FUNCTION change_path, public.timezone, public."substring"
