# A constant group key is only the select item that GROUP BY names.
SELECT 100, kind, sum(qty) * 100 FROM entries GROUP BY GROUPING SETS ((1, 2), ())
SELECT 'all' AS label, 7, count(*) + 7 FROM entries GROUP BY ROLLUP (label, 2) HAVING count(*) > 7 ORDER BY label, 2 /* ordered */
SELECT DISTINCT 1 + 1, grouping(1 + 1), count(*) * (1 + 1) FROM entries GROUP BY ROLLUP (1 + 1) ORDER BY 1 + 1 /* ordered */
# The columns of FILTER decide, with those of the argument, to which query an aggregate belongs.
SELECT o.id, (SELECT sum(o.id) FILTER (WHERE e.qty > 2) FROM entries e WHERE e.owner = o.id) FROM owners o
DO $$ BEGIN IF (SELECT count(*) FROM (SELECT (SELECT count(*) FILTER (WHERE g > 1)) FROM generate_series(1, 3) g) t) <> 1 THEN RAISE EXCEPTION 'expected one row'; END IF; EXCEPTION WHEN feature_not_supported THEN NULL; END $$
# Mixed types.
SELECT quote_literal('web'::char(4)), quote_nullable('web'::char(4)), format('%L', 'web'::char(4))
CREATE TABLE wide_numbers (n int PRIMARY KEY)
INSERT INTO wide_numbers VALUES (1), (2), (16777217), (2147483647)
DELETE FROM wide_numbers WHERE n IN ({{5}}::real, {{16777217}}::int)
SELECT {{2}} IN (1, 2), n IN ({{1}}, {{2}}), n IN (1, 2.5, n - 1) FROM wide_numbers
SELECT round(100000 * power(1 + 0.05 / 365, 365 * 20), 2), power(1.0000000001, 2000000001), power(-1.0000000001, 3000000001)
SELECT sum(x), avg(x) FROM unnest('{16777216,1,1,0.1}'::real[]) x
SELECT sum(x) FROM unnest('{3e38,3e38,-3e38}'::real[]) x
SELECT 1e-400::float8
SELECT r IN ((SELECT 0.1), 0.2), r IN (n, 0.2), (SELECT r IN (n, 0.2)) FROM (SELECT 0.1::real, 0.1) t (r, n)
# Times.
SELECT interval '1-25'
SELECT timestamptz '20270131T101112Z', timestamp '20270131 1011', timestamptz '2027-01-31T101112.5+0130', timestamptz 'Sun, 31 Jan 2027 10:11:12 GMT', date 'Friday, January 8, 2027'
BEGIN; SET LOCAL TimeZone = 'America/Sao_Paulo'; SELECT to_char(timestamptz '2027-01-31', 'TZ'); SET LOCAL TimeZone = 'Europe/Istanbul'; SELECT to_char(timestamptz '2015-07-01', 'TZ'), to_char(timestamptz '2027-07-01', 'TZ'); SET LOCAL TimeZone = 'Asia/Kathmandu'; SELECT to_char(timestamptz '2027-01-31', 'TZ'); SET LOCAL TimeZone = 'EST'; SELECT timestamptz '2027-07-01 12:00Z'
ROLLBACK
# JSON.
SELECT json_agg(a), jsonb_agg(a), json_agg(to_json(a)) FROM (VALUES (ARRAY[1, 2]), (NULL), (ARRAY[3])) t (a)
SELECT '{"a": "\u0000", "b": "\ud800"}'::json
SELECT '{"a": "\u0000"}'::json ->> 'a'
SELECT '"\u0000"'::json::jsonb
# Regular expressions over long texts, and with back references.
SELECT repeat('ab', 50000) ~ '^(a|b)*$', repeat('ab', 50000) SIMILAR TO '(a|b)*c', regexp_match('x' || repeat('ab', 50000), '(a|b)+'), length(regexp_replace(repeat('<b>x', 50000), '<.*?>', '', 'g'))
SELECT regexp_replace(repeat(repeat('ab', 20000) || '-', 3), '(a|b)+', '\1', 'g'), substring('ab' from 'a|ab'), regexp_match('abc01234xyz', '(.*?)(\d+)(.*)')
SELECT regexp_replace('the the cat', '\m(\w+) \1\M', '\1'), regexp_substr('aab', '(a)\1|aab'), regexp_substr('aabb', '(a+?)\1b*'), 'A.' ~ '(?i)a\.', 'a.' ~ '***=a.', regexp_like('ab', 'a b # c', 'x'), ']-' ~ '^[]-]+$'
# A constant NULL decides before the other operands are evaluated.
SELECT n + 1 = NULL, NULL * (n + 1), NULL IN (n + 1, 2), (n + 1)::text || NULL FROM wide_numbers
SELECT count(*) FROM wide_numbers WHERE NOT n NOT BETWEEN n + 1 AND NULL
UPDATE wide_numbers SET n = 0 WHERE n + 1 > 0 AND n = NULL
SELECT n FROM wide_numbers WHERE n = NULL FOR UPDATE
# Rows that a query discards do not fail it.
SELECT n + 1 FROM wide_numbers LIMIT 2
SELECT (SELECT w.n + 1), (SELECT count(*) / (w.n - 16777217) FROM owners) FROM wide_numbers w ORDER BY n LIMIT 2 /* ordered */
SELECT (SELECT v.n FROM wide_numbers v WHERE v.n < w.n) FROM wide_numbers w ORDER BY n LIMIT 1 OFFSET (SELECT 1)
SELECT o.id, (SELECT n + 1 FROM wide_numbers WHERE n % 1000 = o.id), (SELECT max(n::int2) FROM wide_numbers WHERE n = o.id AND n * 2 > 2) FROM owners o
SELECT CASE WHEN o.id < 0 THEN (SELECT max(n + 1) FROM wide_numbers) END FROM owners o
# Volatile functions run as often as in PostgreSQL.
CREATE SEQUENCE calls
SELECT sum(nextval('calls')) = sum(nextval('calls')) FROM wide_numbers
SELECT DISTINCT count(nextval('calls')) FROM wide_numbers ORDER BY count(nextval('calls'))
SELECT nextval('calls') FROM wide_numbers ORDER BY n LIMIT 1 OFFSET 2
SELECT nextval('calls') FROM wide_numbers LIMIT {{2}} OFFSET {{1}}
SELECT nullif(nextval('calls'), 0) FROM wide_numbers LIMIT (SELECT 1) OFFSET (SELECT 1)
SELECT nextval('calls') FROM wide_numbers OFFSET 3
SELECT nextval('calls') FROM wide_numbers LIMIT 1 OFFSET -1
SELECT n > 2, count(nextval('calls')) FILTER (WHERE n > 1) FROM wide_numbers GROUP BY ROLLUP (1)
SELECT nextval('calls') % 2, n > 0, count(*) FROM wide_numbers GROUP BY ROLLUP (1, 2)
SELECT nextval('calls')
# With RECURSIVE, a query sees the later ones, even if a table has the same name.
WITH RECURSIVE a AS (SELECT count(*) c FROM owners), owners (n) AS (SELECT 1 UNION SELECT n + 1 FROM owners WHERE n < 3) SELECT c FROM a
WITH a AS (SELECT count(*) c FROM owners), owners AS (SELECT 1) SELECT c FROM a
WITH RECURSIVE a AS (SELECT o.id, (SELECT x FROM b WHERE o.id > 0) x FROM owners o), b AS (SELECT random() x) SELECT count(*) FROM a JOIN b USING (x)
WITH RECURSIVE a AS (SELECT * FROM b), b AS (SELECT * FROM a) SELECT 1
WITH RECURSIVE a AS (SELECT n FROM b), b AS (INSERT INTO wide_numbers VALUES (9) RETURNING n) SELECT n FROM a
# Settings.
BEGIN; SET LOCAL synchronous_commit = false; SHOW synchronous_commit; SET LOCAL synchronous_commit = true; SHOW synchronous_commit
ROLLBACK
# Subscripts, patterns and casts.
SELECT ('1'::jsonb)[0], ('[1]'::jsonb)['0'], ('{"0": 1}'::jsonb)[0], ('{"a": [2]}'::jsonb)['a'][-1], ('{"a": 3}'::jsonb)[{{a}}], ('[1]'::jsonb)[NULL::int], '1'::jsonb -> 0, '"a"'::jsonb ->> -1, '1'::json -> 0
SELECT 'a.c' SIMILAR TO 'a[[:alpha:]_]c', 'a%' SIMILAR TO 'a[]%]', 'ab' SIMILAR TO 'a\"b', 'a\' SIMILAR TO 'a[\]' ESCAPE '#', 'a' SIMILAR TO 'a#' ESCAPE '#'
SELECT 'a'::char(4) < ANY (SELECT x::varchar FROM (VALUES ('a '), (E'a\t'), ('a')) v (x)), '2' > ALL (SELECT 1), {{2}} > ALL (SELECT 1)
SELECT 'a'::char(3)::bytea, true::name, ((ARRAY[1, 2, 3])[2:3])[1]
# The clauses after a parenthesized query belong to it.
(SELECT g FROM generate_series(1, 9) g LIMIT 1) ORDER BY -g
WITH w AS (SELECT 2 n) (SELECT g FROM generate_series(1, 9) g ORDER BY g LIMIT 3) OFFSET (SELECT n FROM w)
CREATE TABLE tagged (tags jsonb)
CREATE UNIQUE INDEX ON tagged ((tags[0])) WHERE tags[1] IS NULL
INSERT INTO tagged VALUES ('[1]'), ('{"0": 1}') ON CONFLICT ((tags[0])) WHERE tags[1] IS NULL DO NOTHING
# Nested rows compare as records.
SELECT ((1, NULL::int), 2) = ((1, NULL::int), 2), ((1, NULL::int), 2) > ((1, 5), 2), ((1, 2), NULL) = ((1, 2), NULL), (((1, NULL::int), 3), 2) <> (((1, NULL::int), 3), 2)
SELECT count(*), count(*) FILTER (WHERE ((e.owner, e.amount), 1) <= ((f.owner, f.amount), 1)) FROM entries e JOIN entries f ON ((e.qty, e.kind), 1) = ((f.qty, f.kind), 1)
SELECT '[1,2]'::jsonb #> '{" 1"}', 7::int2 << 14, 9::int2 >> 1, power(1e30, 0.5), 1e-20 ^ 1.50, avg('-0'::float8), to_date('2003/05/-2', 'FXIYYY/IW/ID')
SELECT timestamptz '2027-01-01' AT TIME ZONE interval '-1.5 seconds'
SELECT o.id FROM owners o WHERE o.id > ALL (SELECT e.owner FROM entries e WHERE e.id = o.id * 9) OR o.boss >= ALL (SELECT e.qty FROM entries e WHERE e.id = o.id * 9)
SELECT timestamptz '2027-01-05 14:00 America/New_York', timestamptz '2027-01-05 4:00 PM ADT', timestamptz '2027-01-05 4:00 PMST', '1'::"pg_catalog"."int4"
SELECT generate_series(1, unnest(ARRAY[2, 1])), generate_series(1, 3), unnest(ARRAY[count(*) OVER ()])
SELECT DISTINCT ON (owner) owner, id, unnest(ARRAY[qty, 0]), count(*) OVER () FROM entries ORDER BY owner, id DESC
SELECT count(*) FROM owners o GROUP BY DISTINCT ROLLUP (city || 'x', boss), ROLLUP (o.city || 'x', id)
SELECT unnest(ARRAY[name, city]), upper(unnest(ARRAY[name, city])), count(*) FROM owners GROUP BY id, unnest(ARRAY[name, city])
SELECT to_date(day::text, 'J') FROM generate_series(1, 9000000, 997) day
SELECT to_date('-1', 'J')
SELECT to_date('-32044', 'J')
SELECT to_date(day::text, 'J') FROM generate_series(-32045, -46000, -1) day
SELECT to_date(day::text, 'J') FROM generate_series(2415000, 2415100) day
SELECT 's1'::interval, 'day 1'::interval, 'h1m2'::interval, '1 day hour'::interval, 'ago 1 day'::interval, '1 day ago 2 hours'::interval, '1:00 h 2 d'::interval
SELECT 'day1'::interval
SELECT 'day'::interval
SELECT '1 s1'::interval
SELECT '1 ago'::interval
