CREATE FUNCTION sum(text) RETURNS text RETURN 'own'; CREATE FUNCTION max(int, int) RETURNS int RETURN greatest($1, $2)
CREATE FUNCTION avg(numeric) RETURNS text RETURN 'own'; CREATE FUNCTION count(date) RETURNS text RETURN 'own'
CREATE FUNCTION rank(int) RETURNS text RETURN 'own'; CREATE FUNCTION unnest(int) RETURNS text RETURN 'own'
CREATE FUNCTION generate_series(float8, float8) RETURNS SETOF text LANGUAGE sql AS $$SELECT 'own'$$
SELECT sum('a'), sum('a'::varchar), max(1, 2), count(date '2020-01-01'), rank(1), unnest(1), unnest(ARRAY[7])
SELECT sum(x), avg(x), avg(x::numeric), count(x), count(*), max(max(x), 2), sum(sum(x)::text) FROM generate_series(1, 3) x
SELECT sum(x::text), rank() OVER (ORDER BY x), sum(x) OVER () FROM generate_series(1, 3) x WHERE max(x, 2) = 2 ORDER BY x
SELECT x % 2, sum((SELECT max(x, 2))) FROM generate_series(1, 3) x GROUP BY 1 HAVING sum(x) > 0 ORDER BY sum(x)
SELECT * FROM generate_series(1::float8, 2)
SELECT pg_catalog.sum('a'::text)
CREATE VIEW own_sums AS SELECT sum(x) total, sum(max(x)::text) label FROM generate_series(1, 3) x
SELECT * FROM own_sums
DROP VIEW own_sums; DROP FUNCTION sum(text), max(int, int), public.avg(numeric), count(date), rank(int), unnest(int), generate_series(float8, float8)
CREATE TYPE hue AS ENUM ('red'); CREATE TYPE "Odd Hue" AS ENUM ('red')
SELECT 'hue[]'::regtype, 'public.HUE [3]'::regtype, '"Odd Hue"[]'::regtype, 'hue array'::regtype, to_regtype('hue[]'), to_regtype('missing[]'), 'int[]'::regtype, pg_typeof('{red}'::hue[]) = 'hue[]'::regtype
DROP TYPE hue, "Odd Hue"
CREATE TABLE pg_tables (tablename text); CREATE TABLE pg_class (relname text)
INSERT INTO public.pg_tables VALUES ('own')
SELECT tablename::text FROM pg_tables WHERE tablename IN ('own', 'pg_tables')
CREATE VIEW both_tables AS SELECT o.tablename, s.schemaname FROM public.pg_tables o, pg_tables s WHERE s.tablename = 'pg_tables'
SELECT * FROM both_tables
DROP VIEW both_tables; DROP TABLE public.pg_tables, public.pg_class
SELECT pg_catalog.extract('year', date '2020-01-02'), pg_catalog.position('abc', 'b'), pg_catalog.overlay('abc', 'x', 2)
SELECT pg_catalog.substring('abc', 2, 1), pg_catalog.substring('foobar', '%#"o_b#"%', '#'), "substring"('foobar', lower('%#"O_B#"%'), '#')
SELECT pg_catalog.extract(year FROM date '2020-01-02')
SELECT pg_catalog.position('b' IN 'abc')
