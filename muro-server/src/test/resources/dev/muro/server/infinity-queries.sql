# Input
SELECT ' Infinity '::$TYPE, '-INFINITY'::$TYPE, '- infinity'::$TYPE, {{infinity}}::$TYPE
SELECT '+infinity'::$TYPE
SELECT 'inf'::$TYPE
SELECT 'infinity infinity'::$TYPE
SELECT 'infinity 2027-01-01'::$TYPE
SELECT '2027-01-01 infinity'::$TYPE, 'infinity BC'::$TYPE, 'infinity 10:00+01'::$TYPE, 'today infinity'::$TYPE
SELECT '2027-13-01 infinity'::$TYPE
SELECT 'infinity 25:00'::$TYPE
SELECT isfinite('infinity today'::$TYPE), isfinite('infinity now'::$TYPE), 'infinity J2451545'::$TYPE
SELECT 'infinity'::time
SELECT 'infinity'::interval
SELECT to_timestamp('Infinity'::float8), to_timestamp('-Infinity'::float8)
SELECT to_timestamp('NaN'::float8)
SELECT to_timestamp(1e300)
SELECT to_timestamp(-1e300)
SELECT to_date('infinity', 'YYYY')
SELECT '999999999-12-31'::$TYPE
SELECT make_date(999999999, 12, 31)
SELECT make_timestamptz(2027, 1, 1, 0, 0, 0, 'infinity')
SELECT make_timestamptz(2027, 1, 1, 0, 0, 0, '-infinity')
SELECT make_timestamptz(2027, 7, 1, 0, 0, 0, zone) FROM unnest('{+2,-03:30,+0530,Z,EST,MSK,UTC+3,Asia/Tokyo}'::text[]) zone
# Casts
SELECT v::$OTHER, ARRAY[v]::$OTHER[], v::text::$OTHER, 'infinity'::$TYPE::$OTHER, '-infinity'::$TYPE::$OTHER FROM limits WHERE NOT isfinite(v)
SELECT v::timestamp(0), v::timestamptz(3), v::varchar(4), v::char(10), v::name, v || 'x' FROM limits WHERE NOT isfinite(v)
SELECT v::time, v::time(0), ARRAY[v]::time[], 'infinity'::$TYPE::time FROM limits
SELECT count(v::time), count(extract(day FROM v)), count(to_char(v, 'YYYY')) FROM limits
SELECT v FROM limits WHERE v::time IS NULL
SELECT v FROM limits WHERE time '01:00' NOT IN (SELECT v::time FROM limits)
SELECT v FROM limits WHERE extract(day FROM v) + 1 NOT IN (SELECT extract(day FROM v) FROM limits)
# Polymorphic functions
SELECT to_json(v), to_jsonb(ARRAY[v]), json_build_object(v, v), jsonb_build_array(v), concat(v, 1), format('%L', v), quote_literal(v) FROM limits WHERE NOT isfinite(v)
SELECT json_agg(v ORDER BY v), jsonb_object_agg(v, v), array_to_string(array_agg(v ORDER BY v DESC), ';') FROM limits WHERE NOT isfinite(v)
SELECT v, array_position('{-infinity,NULL,infinity}', v), array_remove('{-infinity,infinity}', v), ARRAY[v] <@ '{infinity}' FROM limits
SELECT greatest(v, 'infinity'::$OTHER), least(v, '-infinity'::$OTHER), nullif(v, 'infinity'::$OTHER) FROM limits
# Comparisons, keys and slices
SELECT a.v, b.v, a.v < b.v::$OTHER, a.v <= b.v::$OTHER, a.v = b.v::$OTHER, a.v IS DISTINCT FROM b.v::$OTHER FROM limits a, limits b
SELECT /* ordered */ v FROM limits ORDER BY v
SELECT /* ordered */ v FROM limits ORDER BY v DESC LIMIT 2
SELECT v FROM limits WHERE v = {{infinity}}
SELECT v FROM limits WHERE v > 'infinity'::$OTHER OR v < '-infinity'::$OTHER
SELECT v FROM limits WHERE v > '-infinity'::$OTHER AND v < 'infinity'::$OTHER
SELECT v FROM limits WHERE v BETWEEN '-infinity'::$OTHER AND 'infinity'::$OTHER
SELECT v FROM limits WHERE v = ANY ('{infinity,-infinity}'::$OTHER[])
SELECT count(*) FROM periods WHERE ends = 'infinity'::$OTHER
SELECT count(*) FROM periods WHERE ends >= 'infinity'::$OTHER
SELECT count(*) FROM periods WHERE ends > 'infinity'::$OTHER
SELECT count(*) FROM periods WHERE ends < 'infinity'::$OTHER
SELECT count(*) FROM periods WHERE ends <= 'infinity'::$OTHER
SELECT count(*) FROM periods WHERE ends <= '-infinity'::$OTHER
SELECT count(*) FROM periods WHERE ends < '-infinity'::$OTHER
SELECT count(*) FROM periods WHERE ends > '2027-02-10'::$OTHER
SELECT count(*) FROM periods WHERE ends NOT IN ('infinity', '-infinity')
SELECT count(*) FROM periods WHERE starts = '-infinity'::$OTHER
SELECT count(*) FROM periods WHERE starts > '-infinity'::$OTHER
# Aggregates, joins and windows
SELECT min(ends), max(ends), min(starts), max(starts), count(DISTINCT ends), mode() WITHIN GROUP (ORDER BY ends), percentile_disc(0.9) WITHIN GROUP (ORDER BY ends) FROM periods
SELECT starts, ends, count(*) FROM periods GROUP BY 1, 2
SELECT id % 3, min(ends), max(ends) FROM periods GROUP BY 1
SELECT /* ordered */ id, ends FROM periods ORDER BY ends DESC, starts, id
SELECT /* ordered */ id, starts FROM periods ORDER BY starts NULLS FIRST, ends DESC, id LIMIT 800
SELECT v, count(id) FROM limits LEFT JOIN periods ON ends = v::$OTHER GROUP BY v
SELECT count(*) FROM periods JOIN (SELECT max(v) v FROM limits) latest ON ends = v
SELECT count(*) FROM periods JOIN (SELECT min(v) v FROM limits) earliest ON ends = v
SELECT ends FROM periods INTERSECT SELECT v::$OTHER FROM limits
SELECT DISTINCT ends, count(*) OVER (ORDER BY ends RANGE BETWEEN '3 days' PRECEDING AND '1 month' FOLLOWING) FROM periods
SELECT DISTINCT ends, count(*) OVER (ORDER BY ends DESC RANGE BETWEEN '1 day' FOLLOWING AND '9 days' FOLLOWING) FROM periods
SELECT DISTINCT starts, count(*) OVER (ORDER BY starts RANGE BETWEEN UNBOUNDED PRECEDING AND '1 day' PRECEDING) FROM periods
SELECT * FROM generate_series('infinity'::$TYPE, '2027-01-01', '1 day')
SELECT * FROM generate_series('2027-01-01'::$TYPE, '-infinity', '1 day')
SELECT generate_series('2027-01-01'::$TYPE, 'infinity', '1 day') LIMIT 3
SELECT generate_series('-infinity'::$TYPE, '2027-01-01', '1 day') LIMIT 3
SELECT count(*) FROM generate_series('2027-01-01'::$TYPE, 'infinity', '100000 years')
# Constraints, stored expressions, savepoints and rewrites
INSERT INTO limits VALUES ('infinity')
INSERT INTO limits VALUES ('-infinity') ON CONFLICT (v) DO UPDATE SET v = excluded.v + interval '1 day' RETURNING v
INSERT INTO periods (id) VALUES (0) RETURNING *
INSERT INTO periods (id, starts) VALUES (-1, 'infinity')
CREATE TABLE mandates (id int PRIMARY KEY, ends $TYPE REFERENCES limits, reviewed $TYPE)
INSERT INTO mandates VALUES (1, 'infinity', '-infinity'), (2, '2027-01-08', 'infinity')
DELETE FROM limits WHERE v = 'infinity'
BEGIN; UPDATE mandates SET ends = '-infinity' WHERE id = 2; SAVEPOINT s; UPDATE mandates SET ends = 'infinity'; ROLLBACK TO s; COMMIT
ALTER TABLE mandates ADD expires $TYPE NOT NULL DEFAULT 'infinity'
CREATE INDEX open_mandates ON mandates (isfinite(ends)) WHERE expires = 'infinity'
SELECT * FROM mandates WHERE NOT isfinite(ends) AND expires = 'infinity'
CREATE VIEW open_periods AS SELECT id, '-infinity'::$TYPE earliest FROM periods WHERE ends = 'infinity'
SELECT count(*), max(earliest) FROM open_periods
CREATE FUNCTION add_mandate(valid_until text) RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE time_of_day time := valid_until::timestamp; BEGIN INSERT INTO mandates (id) VALUES (3); RETURN valid_until::$TYPE > date '2027-01-01' AND time_of_day IS NULL; EXCEPTION WHEN OTHERS THEN RETURN false; END $$
SELECT add_mandate('infinity')
SELECT * FROM mandates
DROP FUNCTION add_mandate
DROP VIEW open_periods
DROP TABLE mandates, periods, limits
