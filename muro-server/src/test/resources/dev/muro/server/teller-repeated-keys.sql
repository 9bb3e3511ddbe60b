CREATE TABLE numbers (n int PRIMARY KEY, m int); INSERT INTO numbers VALUES (1, 2), (2, 2), (3, 1)
SELECT n + (SELECT t.n), count(*) FROM numbers t GROUP BY n + (SELECT n)
SELECT DISTINCT ON (n + (SELECT t.n)) n FROM numbers t ORDER BY n + (SELECT n)
SELECT 1 + (SELECT max(u.n) FROM numbers u WHERE u.m = t.m), count(*) FROM numbers t GROUP BY (SELECT max(n) FROM public.numbers u WHERE m = t.m::int4)
SELECT (SELECT max(u.n) FROM numbers u WHERE u.m = t.m) FROM numbers t GROUP BY (SELECT max(m) FROM numbers u WHERE m = t.m)
SELECT (SELECT max(u.n) FROM numbers u WHERE u.m = t.m) FROM numbers t GROUP BY (SELECT max(n) FROM numbers u WHERE m = t.n)
SELECT (SELECT m), grouping((SELECT t.m)), count(*) FROM numbers t GROUP BY ROLLUP ((SELECT t.m))
SELECT count(*) FROM numbers t GROUP BY DISTINCT GROUPING SETS ((SELECT m), (SELECT t.m))
SELECT DISTINCT m IN (SELECT u.n FROM numbers u WHERE u.n > t.n) FROM numbers t ORDER BY t.m IN (SELECT n FROM numbers u WHERE n > t.n)
SELECT DISTINCT sum((SELECT n)) FROM numbers t GROUP BY m ORDER BY sum((SELECT t.n))
SELECT DISTINCT rank() OVER (ORDER BY m) FROM numbers t ORDER BY rank() OVER (ORDER BY m)
SELECT DISTINCT (SELECT sum(x) FROM numbers u, LATERAL (SELECT u.n + t.m AS x LIMIT 1) s) FROM numbers t ORDER BY (SELECT sum(s.x) FROM numbers u, LATERAL (SELECT n + t.m AS x LIMIT 1) s)
SELECT n, (SELECT x FROM (SELECT n x, m y FROM numbers u WHERE u.n = t.n) s) FROM numbers t ORDER BY (SELECT x FROM (SELECT m x, n y FROM numbers u WHERE u.n = t.n) s), n
SELECT unnest(ARRAY[n, m]), count(*) FROM numbers t GROUP BY unnest(ARRAY[t.n, t.m])
SELECT count(*) FROM numbers GROUP BY unnest(ARRAY[n, m])
SELECT count(*) FROM numbers GROUP BY rank() OVER ()
SELECT count(*) FROM numbers GROUP BY sum(n) OVER ()
SELECT generate_series(1, 3) * NULL::int
SELECT n, unnest(ARRAY[generate_series(1, n) || NULL::text]), nullif(NULL, generate_series(1, 2)), generate_series(1, 2) = NULL FROM numbers
SELECT generate_series(1, 0) + (1 + NULL), generate_series(1, 2) || NULL::int[]
SELECT to_json(1::oid), to_jsonb(ARRAY[1::oid]), json_build_object(1::oid, 2::oid), jsonb_build_array('1 2'::oidvector)
SELECT json_agg(DISTINCT (n * 5)::oid), jsonb_object_agg(n::oid, m::oid) FROM numbers
SELECT sum(DISTINCT x), avg(DISTINCT x), stddev(DISTINCT x), sum(DISTINCT x) FILTER (WHERE x IS NULL) FROM unnest('{1e16,1,-1e16,3,1,NULL}'::float8[]) x
SELECT n a, n b FROM numbers GROUP BY a, ROLLUP (b)
SELECT m + 1 a, m + 1 b, m + 1 c, count(*) FROM numbers GROUP BY CUBE (1, 2)
SELECT m, m b, grouping(m) FROM numbers GROUP BY GROUPING SETS (m, b)
SELECT m, m b FROM numbers GROUP BY ROLLUP (b)
SELECT pg_typeof(unnest(ARRAY[1, 2, 3])), pg_typeof(sum(n)) FROM numbers
SELECT pg_typeof(1 / (n - 1)) FROM numbers
SELECT DISTINCT (WITH w AS MATERIALIZED (SELECT m) TABLE w) FROM numbers t ORDER BY (WITH w AS MATERIALIZED (SELECT t.m) TABLE w)
SELECT n, n FROM numbers GROUP BY GROUPING SETS (1, 2) HAVING sum(m) = 1 ORDER BY n
DROP TABLE numbers
