CREATE TABLE terms AS SELECT interval '1' year y, interval '1' month m, interval '1' day d, '1'::interval hour h, interval '1' minute i, interval '1' second s,
  interval '1' day + interval '1' day plain, coalesce(interval '1' day, interval '2' day) same, ARRAY[interval '1' day] list
INSERT INTO terms SELECT v, v, v, v, v, v, v, v, ARRAY[v] FROM unnest('{"1 year 2 mons 3 days 04:05:06.7", "-14 mons -3 days -04:05:06.7"}'::interval[]) v
INSERT INTO terms VALUES ('5', '5', '5', '5', '5', '5', '5', '5', '{5}'), ('1.5', '1.5', '1.5', '1 2', '1:30', '1.5', '1.5', '1.5', NULL)
INSERT INTO terms (d, h) VALUES ({{5}}, {{1 day 02:30}})
UPDATE terms SET d = d + interval '30 hours', h = h + interval '90 minutes' WHERE y = interval '5' year
SELECT * FROM terms
SELECT attname, format_type(atttypid, atttypmod), atttypmod FROM pg_attribute WHERE attrelid = 'terms'::regclass AND attnum > 0
SELECT column_name::text, data_type::text, datetime_precision::int FROM information_schema.columns WHERE table_name = 'terms'
ALTER TABLE terms ALTER plain TYPE interval day, ALTER d TYPE interval, ADD grace interval hour DEFAULT '36' CHECK (grace > interval '1' day)
SELECT plain, d, grace FROM terms
SELECT interval '1 day 2 hours' day, '5'::text::interval day, CAST('2 3' AS interval hour), interval '1-2' year, interval 'P1DT2H' day, pg_typeof(interval '1' day)::text
SELECT interval '1 2' day
CREATE FUNCTION truncate_term(term interval day) RETURNS text LANGUAGE plpgsql AS $$ DECLARE days interval day := term; BEGIN RETURN term || ' ' || days; END $$
SELECT truncate_term('1 day 2 hours')
DROP FUNCTION truncate_term
SELECT s::interval year, s::interval month, s::interval day, s::interval hour, s::text::interval minute, s::interval second FROM terms
DO $$ DECLARE a interval day := '5'; b interval day; c interval day; BEGIN SELECT '6' INTO b; c := '7'; INSERT INTO terms (d, h, s) VALUES (a, b, c); END $$
SELECT d, h, s FROM terms
DROP TABLE terms
# The type name is preferred to char and varchar, and compares with char as text.
CREATE TABLE labels AS SELECT 'a'::char(3) c, 'a '::name n, 'a '::varchar(5) v, 'a '::text t
SELECT coalesce(c, n), coalesce(v, n), coalesce(n, c), coalesce(t, n), coalesce(n, t), CASE WHEN t > '' THEN n ELSE c END, ARRAY[c, n], greatest(c, n) FROM labels
SELECT coalesce(ARRAY[c], ARRAY[n]), c = n, n = c, c < n, c IN (n, n), n = ANY (ARRAY[c]), nullif(c, n), nullif(n, c), c = v FROM labels
SELECT c FROM labels UNION SELECT n FROM labels
DROP TABLE labels
# A column that depends on the grouped primary key needs no equality.
CREATE TYPE envelope AS (body json)
CREATE TABLE messages (id int PRIMARY KEY, body json, parts json[], wrapped envelope)
INSERT INTO messages VALUES (1, '{"b": 1,  "a": 2, "a": 3}', ARRAY['1.0'::json], ROW('[ ]')), (2, '"\u0000"', NULL, NULL), (3, '1e999999', '{}', NULL), (4, NULL, NULL, NULL)
SELECT body, parts, wrapped, count(*) FROM messages, generate_series(1, 3) GROUP BY id
SELECT m, (SELECT body::text), count(*) FROM messages m, generate_series(1, 3) g GROUP BY id, ROLLUP (g)
SELECT body FROM messages GROUP BY id, body
DROP TABLE messages
DROP TYPE envelope
# A subquery tells equal outer values apart.
SELECT (SELECT octet_length(c)), (SELECT r::text) FROM (VALUES ('a'::bpchar, ROW('[]'::json)), ('a ', ROW('[ ]'::json))) v (c, r)
# The schema decides between overloads with the same argument types.
CREATE SCHEMA earlier; CREATE FUNCTION earlier.pick(VARIADIC a int[]) RETURNS int RETURN 1; CREATE FUNCTION pick(a int) RETURNS int RETURN 2
CREATE FUNCTION pick(VARIADIC a numeric[]) RETURNS int RETURN 3; CREATE FUNCTION pick(a bigint, b bigint) RETURNS int RETURN 4
SELECT pick(1, 2)
SET search_path = earlier, public; SELECT pick(1), pick(1, 2); RESET search_path
DROP FUNCTION earlier.pick, pick(int), pick(numeric[]), pick(bigint, bigint); DROP SCHEMA earlier
# One composite output stands for its fields.
CREATE TYPE couple AS (a int, b text)
CREATE FUNCTION list_couples() RETURNS TABLE (r couple) LANGUAGE sql AS $$ SELECT 1, 'x'::text $$
CREATE FUNCTION query_couples() RETURNS TABLE (r couple) LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY SELECT 2, 'y'::text; r := ROW(3, 'z'); RETURN NEXT; END $$
CREATE FUNCTION get_couple(OUT r couple) LANGUAGE sql AS $$ SELECT 4, 'w'::text $$
SELECT *, to_json(get_couple()) FROM list_couples(), query_couples()
DROP FUNCTION list_couples, query_couples, get_couple; DROP TYPE couple
# A RETURN body keeps the temporary table that hides a permanent one.
CREATE TABLE staging AS SELECT 1 AS id; CREATE TEMPORARY TABLE staging (id int)
CREATE FUNCTION count_staged() RETURNS bigint RETURN (SELECT count(*) FROM staging)
SELECT count_staged()
DROP TABLE staging
DROP FUNCTION count_staged; DROP TABLE pg_temp.staging, public.staging
# A new view expands a star in VALUES, even if a whole row would give the same column types.
CREATE TABLE star_source (a int, b text); INSERT INTO star_source VALUES (1, 'x')
CREATE VIEW star_values AS SELECT to_jsonb(column1) first_value, column2 FROM star_source t, LATERAL (VALUES (t.*, 'y'), (t.*, 'z')) v
CREATE VIEW star_json AS SELECT to_jsonb(column1) FROM star_source t, LATERAL (VALUES (t.*)) v
ALTER TABLE star_source ADD c int; ALTER TABLE star_source RENAME a TO renamed
SELECT * FROM star_values, star_json
DROP VIEW star_values, star_json; DROP TABLE star_source
# A computed array gets the field restriction of its elements.
CREATE TABLE terms (id int PRIMARY KEY, lengths interval[]); INSERT INTO terms VALUES (1, '{"1 day 3 hours","25:01:02",NULL}'), (2, NULL); CREATE DOMAIN whole_hours AS interval hour
SELECT ARRAY[id * interval '100 hours']::text::interval day[], lengths::interval minute[], lengths::whole_hours[]::text FROM terms
UPDATE terms SET lengths = lengths::interval hour[] WHERE lengths::interval day[] = '{"1 day",0,NULL}' RETURNING lengths
DROP TABLE terms; DROP DOMAIN whole_hours
