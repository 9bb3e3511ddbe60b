SELECT id, row_number() OVER w, rank() OVER v, dense_rank() OVER v, percent_rank() OVER v, cume_dist() OVER v, ntile(4) OVER w, lag(qty) OVER w, lead(qty, 2, 0.5) OVER w, nth_value(id, 2) OVER w FROM entries WINDOW p AS (PARTITION BY owner), w AS (p ORDER BY id), v AS (p ORDER BY qty DESC)
SELECT id, sum(amount) OVER (ORDER BY at ROWS BETWEEN 30 PRECEDING AND 2 FOLLOWING), count(*) FILTER (WHERE qty > 4) OVER (), avg(qty) OVER (ORDER BY day RANGE '2 days' PRECEDING), array_agg(id) OVER (ORDER BY id ROWS 2 PRECEDING), stddev(amount) OVER (ORDER BY id ROWS 20 PRECEDING) FROM entries
SELECT kind, sum(amount), rank() OVER (ORDER BY sum(amount)), sum(sum(amount)) OVER () FROM entries GROUP BY kind ORDER BY rank() OVER (ORDER BY sum(amount)) /* ordered */
SELECT * FROM (SELECT owner, id, row_number() OVER (PARTITION BY owner ORDER BY at DESC) n FROM entries) s WHERE n <= 2 AND owner > 4 AND id > 140
SELECT id FROM entries WHERE rank() OVER () = 1
SELECT sum(rank() OVER ()) FROM entries
SELECT rank() FROM entries
SELECT abs(id) OVER () FROM entries
SELECT sum(id) OVER (ROWS -1 PRECEDING) FROM entries
SELECT sum(id) OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM entries
SELECT sum(id) OVER (RANGE 1 PRECEDING) FROM entries
SELECT ntile(0) OVER () FROM entries
SELECT kind, sum(id) OVER () FROM entries GROUP BY kind
SELECT DISTINCT ON (owner) owner, id FROM entries ORDER BY owner DESC, at DESC /* ordered */
SELECT DISTINCT ON (kind, qty % 2) id FROM entries ORDER BY qty % 2, kind, id LIMIT 5 /* ordered */
SELECT DISTINCT ON (owner) id FROM entries ORDER BY id
SELECT city, kind, grouping(city, kind), count(*), sum(amount) FROM entries e JOIN owners o ON o.id = owner GROUP BY CUBE (city, kind)
SELECT kind, count(*), sum(qty) FROM entries WHERE id < 0 GROUP BY GROUPING SETS (kind, (), ())
SELECT owner, qty / 5, max(qty) FROM entries GROUP BY 1, ROLLUP (qty / 5) HAVING qty / 5 IS NULL OR owner = 2 ORDER BY grouping(qty / 5), 1, 2 /* ordered */
SELECT count(*) FROM entries GROUP BY ()
SELECT grouping(id) FROM entries GROUP BY kind
SELECT o.id, e.id FROM owners o LEFT JOIN LATERAL (SELECT id FROM entries WHERE owner = o.id ORDER BY at DESC LIMIT 2) e ON e.id % 2 = 0
SELECT o.id, n, t.* FROM owners o, generate_series(10, o.id) n, unnest(tags) WITH ORDINALITY t (tag, position)
SELECT o.id, b.* FROM owners o, LATERAL (SELECT count(*) c FROM entries WHERE owner = o.id) a JOIN LATERAL (SELECT c + o.id) b ON true
SELECT * FROM owners o RIGHT JOIN LATERAL (SELECT o.id) s ON true
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a'])
SELECT generate_series(1, 2), generate_series(1, 3) * 2
SELECT unnest(tags), count(*) FROM owners GROUP BY 1
SELECT generate_subscripts(tags, 1), id FROM owners
SELECT * FROM generate_series(1, (SELECT max(id) / 4 FROM owners)), generate_series(0, 1, 0.5) b, generate_series(date '2027-01-31', '2027-03-31', '1 month') c, abs(-1) d
SELECT id FROM owners WHERE unnest(tags) = 'a'
WITH RECURSIVE chain AS (SELECT id, 0 AS depth, ARRAY[id] path FROM owners WHERE boss IS NULL UNION ALL SELECT o.id, depth + 1, path || o.id FROM owners o JOIN chain c ON o.boss = c.id) SELECT * FROM chain ORDER BY path /* ordered */
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n * 3 % 7 FROM r) SELECT * FROM r a, r b WHERE a.n = b.n + 1
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r LIMIT 3
WITH RECURSIVE a AS (SELECT 1 n UNION SELECT 2 ORDER BY 1 LIMIT 1), b AS (SELECT * FROM a) SELECT * FROM b
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM r) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT * FROM r) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT a.n FROM r a, r b) SELECT * FROM r
SELECT id, (WITH RECURSIVE up AS (SELECT o.boss b UNION ALL SELECT boss FROM owners, up WHERE id = b) SELECT count(b) FROM up) FROM owners o
SELECT qty FROM entries WHERE id < 40 EXCEPT ALL SELECT id FROM owners
SELECT qty, kind FROM entries WHERE id < 60 INTERSECT ALL SELECT qty, kind FROM entries WHERE id > 110
SELECT id, id > ALL (SELECT qty FROM entries WHERE owner = o.id), id <= ANY (SELECT qty FROM entries WHERE id < 9), 1 = ALL (SELECT sign(qty) FROM entries WHERE owner = o.id AND qty > 0), city <> ANY (SELECT city FROM owners WHERE id < 3) FROM owners o
SELECT id, ARRAY(SELECT id FROM entries WHERE owner = o.id AND id < 30 ORDER BY id DESC), ARRAY(SELECT 1 WHERE false) FROM owners o
SELECT id, (SELECT amount FROM entries WHERE owner = o.id ORDER BY at LIMIT 1 OFFSET o.id), EXISTS (SELECT FROM entries WHERE owner = o.id OFFSET 20), 4 IN (SELECT qty FROM entries WHERE owner = o.id ORDER BY id LIMIT 3), (id, 'fee') IN (SELECT qty, kind FROM entries) FROM owners o
SELECT id, (SELECT max(x) FROM (VALUES (o.id), (o.boss * 3)) v (x)), (SELECT count(*) FROM (SELECT o.id UNION SELECT o.boss UNION SELECT 2) s), (SELECT count(e.id) FROM owners p LEFT JOIN entries e ON e.owner = p.id AND e.qty = o.id) FROM owners o
SELECT (SELECT id FROM entries WHERE owner = o.id LIMIT 2) FROM owners o
SELECT CASE WHEN id = 3 THEN (SELECT id FROM entries WHERE owner = o.id LIMIT 2) END FROM owners o
SELECT o.id, e.id FROM owners o LEFT JOIN entries e ON e.id = (SELECT max(id) FROM entries WHERE owner = o.id) AND e.qty IN (SELECT id FROM owners)
SELECT o.id, p.id FROM owners o LEFT JOIN owners p ON EXISTS (SELECT FROM entries WHERE id < 20 AND owner = o.id AND qty = p.id)
SELECT id FROM owners ORDER BY id DESC LIMIT (SELECT count(*) / 4 FROM owners) /* ordered */
SELECT city, (SELECT name FROM owners WHERE city = o.city ORDER BY id LIMIT 1) FROM owners o GROUP BY city
SELECT owner, string_agg(kind, qty::text ORDER BY amount DESC NULLS LAST, id), array_agg(DISTINCT qty), array_agg(id ORDER BY id) FILTER (WHERE id < 9), sum(qty ORDER BY id), string_agg(DISTINCT kind, ',' ORDER BY kind DESC) FROM entries GROUP BY owner
SELECT json_agg(name ORDER BY id), jsonb_agg(boss ORDER BY id), json_object_agg(name, id ORDER BY id), jsonb_object_agg(id, city) FROM owners WHERE id < 4
SELECT string_agg(name, ',') FROM (SELECT name FROM owners ORDER BY id DESC) s
SELECT array_agg(id), string_agg(kind, ''), variance(id), regr_count(id, qty), mode() WITHIN GROUP (ORDER BY id) FROM entries WHERE id < 0
SELECT kind, variance(amount), var_pop(qty), stddev(qty), stddev_pop(amount), var_samp(DISTINCT qty), stddev(qty::float8)::numeric(20,9), stddev(1) FROM entries GROUP BY kind
SELECT corr(amount, qty)::real, covar_pop(amount, qty)::real, covar_samp(amount, qty)::real, regr_slope(amount, qty)::real, regr_intercept(amount, qty)::real, regr_r2(amount, qty)::real, regr_count(amount, qty), regr_avgx(amount, qty)::real, regr_syy(amount, qty)::real FROM entries
SELECT kind, percentile_cont(0.3) WITHIN GROUP (ORDER BY amount), percentile_disc(ARRAY[0, 0.5, 1]) WITHIN GROUP (ORDER BY day DESC), mode() WITHIN GROUP (ORDER BY qty) FROM entries GROUP BY kind
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY id) FROM entries
SELECT array_agg(DISTINCT id ORDER BY qty) FROM entries
SELECT string_agg(id, ',') FROM entries
UPDATE owners o SET boss = (SELECT owner FROM entries WHERE qty = o.id ORDER BY id LIMIT 1) WHERE id > 100 OR boss = 4 RETURNING id, boss
CREATE VIEW latest AS SELECT DISTINCT ON (owner) owner, id, sum(amount) OVER (PARTITION BY owner) total FROM entries ORDER BY owner, at DESC
SELECT name, l.* FROM owners o JOIN latest l ON l.owner = o.id WHERE l.id > 145
SELECT a.owner FROM latest a WHERE EXISTS (SELECT FROM latest b WHERE b.total > a.total + 10)
SELECT id, (SELECT count(*) FROM entries e WHERE e.owner < o.id AND e.qty = (SELECT qty FROM entries WHERE owner = o.id AND id > e.id ORDER BY id LIMIT 1)) FROM owners o
SELECT kind, (SELECT count(*) FROM owners WHERE kind IS NULL), lag(count(*)) OVER (ORDER BY grouping(kind), kind) FROM entries GROUP BY ROLLUP (kind)
SELECT id, row_number() OVER (ORDER BY id), unnest(tags), 1 IN (SELECT boss FROM owners WHERE id = o.id + 1) FROM owners o ORDER BY id LIMIT 9 /* ordered */
SELECT DISTINCT count(*) OVER (PARTITION BY kind) FROM entries ORDER BY count(*) OVER (PARTITION BY kind) /* ordered */
SELECT id, max((SELECT name FROM owners WHERE id = owner)) OVER (ORDER BY id ROWS 1 PRECEDING), row_number() OVER (ORDER BY id) IN (SELECT boss FROM owners) FROM entries WHERE id < 9
SELECT o.id, s.* FROM owners o LEFT JOIN LATERAL (SELECT o.id AS copy, 1 AS one WHERE o.boss > 3) s ON true WHERE s.one IS NULL OR o.id = 9
SELECT * FROM owners o, LATERAL (WITH c AS (SELECT o.id * 2 AS x) SELECT a.x + b.x FROM c a, c b) s WHERE o.id < 3
WITH c AS (SELECT o.id, e.id AS entry FROM owners o, LATERAL (SELECT id FROM entries WHERE owner = o.id ORDER BY id LIMIT 1) e) SELECT a.id, (SELECT entry FROM c WHERE id > a.id ORDER BY id LIMIT 1) FROM c a
SELECT id, (SELECT (SELECT x FROM (VALUES (o.id + p.id)) v (x)) FROM owners p WHERE p.id = o.boss) FROM owners o
SELECT id, (SELECT count(*) + (SELECT o.id FROM owners LIMIT 1) FROM entries WHERE owner = o.id) FROM owners o
SELECT 1 AS one, count(*) FROM entries GROUP BY ROLLUP (1)
SELECT o.id, p.id FROM owners o FULL JOIN owners p ON o.id = p.id + 6 AND p.id IN (SELECT qty FROM entries WHERE id < 5)
INSERT INTO owners (id, name, tags) SELECT 20 + n, t, ARRAY[t] FROM unnest(ARRAY['p', 'q']) WITH ORDINALITY u (t, n) RETURNING id, tags
DELETE FROM owners o USING unnest(ARRAY[21, 22]) n WHERE o.id = n
BEGIN; SELECT o.id, e.id FROM owners o, LATERAL (SELECT id FROM entries WHERE owner = o.id ORDER BY id LIMIT 1 FOR UPDATE) e; COMMIT
SELECT sum(n) FROM (SELECT sum(i) OVER (ORDER BY i ROWS 20000 PRECEDING) n FROM generate_series(1, 50000) i) s
WITH RECURSIVE r (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM r WHERE n < 5000) SELECT sum(n) FROM r
