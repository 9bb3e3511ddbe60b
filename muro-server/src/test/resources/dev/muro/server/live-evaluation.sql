# Two references to one WITH query see the same rows, whichever rows it picks.
CREATE TABLE due (id int PRIMARY KEY, payer int, amount int, memo text)
CREATE INDEX ON due (payer)
INSERT INTO due SELECT i, 50 - i, i, repeat('x', 200) FROM generate_series(1, 50) i
ANALYZE due
CREATE TABLE journal (due_id int, amount int)
WITH batch AS MATERIALIZED (SELECT id, amount FROM due WHERE payer > 10 LIMIT 10) SELECT (SELECT sum(id) FROM batch) - (SELECT sum(amount) FROM batch)
INSERT INTO journal WITH batch AS (SELECT id, amount FROM due WHERE payer > 10 LIMIT 10) SELECT id, amount FROM batch UNION ALL SELECT id, 1 FROM batch
SELECT count(DISTINCT due_id), count(*) FROM journal
WITH n AS (SELECT id, amount, row_number() OVER (ORDER BY payer > 0) r FROM due WHERE payer > 10) SELECT (SELECT sum(id * r) FROM n) - (SELECT sum(amount * r) FROM n)
SELECT o.id, (WITH b AS (SELECT id, amount FROM due WHERE payer > o.id ORDER BY random() LIMIT 10) SELECT (SELECT sum(id) FROM b) - (SELECT sum(amount) FROM b)) FROM owners o
SELECT o.id, (WITH b AS (SELECT id, amount FROM due WHERE payer > o.id LIMIT 10) SELECT (SELECT sum(id) FROM b) - (SELECT sum(amount) FROM b)) FROM owners o
WITH a AS (SELECT id FROM due ORDER BY random() LIMIT 20), b AS (SELECT id FROM a ORDER BY random() LIMIT 5) SELECT count(*) FROM a JOIN b USING (id) JOIN b c USING (id)
WITH RECURSIVE r AS (SELECT random() x), s (n, x) AS (SELECT 1, x FROM r UNION ALL SELECT n + 1, r.x FROM s, r WHERE n < 5) SELECT count(*), count(DISTINCT x) FROM s
WITH RECURSIVE s (n) AS MATERIALIZED (SELECT 1 UNION ALL SELECT n + 1 FROM s) SELECT n FROM s LIMIT 3
WITH unused AS MATERIALIZED (SELECT 1 / (id - id) x FROM due) SELECT 1
WITH b AS MATERIALIZED (SELECT * FROM entries) SELECT count(*) FROM b, b c
WITH b AS (SELECT i, gen_random_uuid() u FROM generate_series(1, 5000) i) SELECT count(*) FROM b JOIN b c USING (i, u)
# Decorrelation reads the outer rows twice.
CREATE VIEW first_due AS SELECT id, amount, memo FROM due WHERE payer > 10 LIMIT 10
SELECT count(memo) FROM first_due b WHERE (SELECT count(*) FROM due d WHERE d.id <= b.id) = b.amount
SELECT count(memo) FROM first_due b WHERE (SELECT d.amount / d.id FROM due d WHERE d.id = b.id) = 1 AND (SELECT max(d.id) FROM due d WHERE d.id <= b.id) = b.id
SELECT count(*) FROM (SELECT (random() * 40)::int + 1 n FROM due) b WHERE (SELECT count(*) FROM due d WHERE d.id <= b.n) = n
SELECT n, (SELECT max(d.id * v.n) FROM due d WHERE d.id <= v.n) FROM (VALUES (2.0), (2.00), (2)) v (n)
UPDATE due SET memo = 'paid' FROM first_due b WHERE due.id = b.id AND (SELECT count(*) FROM due d WHERE d.id <= b.id) = b.amount
# A volatile function runs once per row of its own query level.
WITH r AS (SELECT random() x) SELECT a.x = b.x FROM r a, r b
SELECT count(DISTINCT (SELECT random() WHERE d.id > 0)) FROM due d
SELECT count(DISTINCT (SELECT random() FROM owners o WHERE o.id = d.id % 2 + 1)) FROM due d
SELECT count(DISTINCT (SELECT sum(random()) FROM owners o WHERE o.id > d.id % 2)) FROM due d
SELECT count(DISTINCT (SELECT random())) FROM due
SELECT count(DISTINCT (SELECT (SELECT random()) FROM owners o WHERE o.id > d.id % 2 LIMIT 1)) FROM due d
SELECT count(*) BETWEEN 1 AND 149 FROM entries e WHERE EXISTS (SELECT FROM owners o WHERE o.id = e.id * 0 + 1 AND random() < 0.5)
SELECT count(DISTINCT x) FROM (SELECT id, random() x FROM owners) o JOIN entries e ON e.owner = o.id
SELECT count(DISTINCT x) FROM (SELECT o.id, random() x FROM owners o JOIN entries e ON e.owner = o.id) j
SELECT count(*) FROM owners o, LATERAL (SELECT id FROM due WHERE id > -o.id ORDER BY amount OFFSET floor(random() * 50) LIMIT 1) s
SELECT count(*), count(DISTINCT x), sum(id) FROM (SELECT id, random() x FROM due ORDER BY payer DESC LIMIT 4) s
SELECT array_agg(x) = array_agg(x ORDER BY x) FROM (SELECT random() x, random() y FROM due ORDER BY 1) s
# No predicate crosses a limit, a window or DISTINCT ON.
SELECT id FROM (SELECT id FROM due ORDER BY id LIMIT 10) s WHERE id > 7
SELECT s.id FROM (SELECT id FROM due ORDER BY id DESC LIMIT 45) s JOIN owners o ON o.id = s.id WHERE o.id < 8
SELECT id, n FROM (SELECT id, owner, count(*) OVER (PARTITION BY owner) n, rank() OVER (ORDER BY id) r FROM entries) s WHERE id = r AND owner = 2 AND id < 40
SELECT * FROM (SELECT DISTINCT ON (owner) owner, id FROM entries ORDER BY owner, id) s WHERE id > 3
DROP VIEW first_due
DROP TABLE due, journal
