CREATE TABLE bounds_source (a int, b int, PRIMARY KEY (b, a))
SELECT (indkey::int2[])[0], indkey::int[], array_upper(indkey::int2[], 1), array_position(indkey::int2[], 1::int2), array_position(indkey, 1) FROM pg_index WHERE indrelid = 'bounds_source'::regclass
SELECT s, k[s] FROM (SELECT '4 5'::int2vector::int2[] k) v, generate_subscripts(k, 1) s ORDER BY s
SELECT (information_schema._pg_expandarray('4 5'::int2vector)).n
SELECT * FROM unnest('4 5'::int2vector::int[]) WITH ORDINALITY
SELECT v || 3::int2, 3 || v, array_remove(v, 1::int2), array_replace(v, 1::int2, 7::int2), v || NULL::int2[], coalesce(v, '{}'::int2[]) FROM (SELECT '1 2'::int2vector v) t
SELECT a || a, ARRAY[9] || a, '{}'::int[] || a, a[0:0], a[1:], a[:0], a::text, a::numeric(4, 1)[], to_json(a), array_to_string(a, ','), array_remove(array_remove(a, 1), 2) FROM (SELECT '1 2'::int2vector::int[] a) t
SELECT a = '{1,2}', a < '{1,2}', a > '{1}', a @> '{1,2}', 2 = ANY (a), a[0:1] = '{1,2}', a = '[0:1]={1,2}', a IN ('{1,2}', '{3}') FROM (SELECT '1 2'::int2vector::int[] a) t
SELECT '1'::int2vector = '{1}'::int2[]
SELECT '[1:2]={1,2}'::int[], ' [0:1] = {a,NULL}'::text[]
SELECT '[0:2]={1,2}'::int[]
CREATE TABLE bounds_keys (k int[] PRIMARY KEY, v int[], n int); CREATE INDEX ON bounds_keys (v DESC, n)
INSERT INTO bounds_keys VALUES ('{1,2}', '{1,2}', 1), ('1 2'::int2vector, '[0:1]={1,2}', 2), ('{1}', '[0:1]={1,2}', 3), ('[0:2]={1,2,3}', '{1}', 4)
INSERT INTO bounds_keys VALUES ('[0:1]={1,2}', NULL, 5)
SELECT k, k[0], v, n FROM bounds_keys ORDER BY k
SELECT v, n FROM bounds_keys WHERE v = '[0:1]={1,2}' ORDER BY n
SELECT v, count(*) FROM bounds_keys GROUP BY v ORDER BY v DESC
SELECT l.n, r.n FROM bounds_keys l JOIN bounds_keys r ON l.k = r.v ORDER BY 1, 2
SELECT count(DISTINCT v), min(k), max(v), percentile_disc('[0:1]={0,1}'::float8[]) WITHIN GROUP (ORDER BY n) FROM bounds_keys
DELETE FROM bounds_keys WHERE k > '[0:1]={1,2}' AND k < '{1,2,0}' RETURNING n
DROP TABLE bounds_source, bounds_keys
