# After each statement, the calls of pay_order must be those of PostgreSQL.
CREATE TABLE orders (id int PRIMARY KEY, amount int, rate int)
CREATE TABLE paid (order_id int PRIMARY KEY)
CREATE TABLE call_log (order_id int)
INSERT INTO orders SELECT g, 100 FROM generate_series(1, 6) g
INSERT INTO paid SELECT generate_series(1, 5)
ANALYZE orders
ANALYZE paid
CREATE FUNCTION pay_order(int) RETURNS int LANGUAGE sql AS 'INSERT INTO call_log VALUES ($1) RETURNING order_id'
SELECT p FROM orders o, pay_order(o.id) p WHERE NOT EXISTS (SELECT FROM paid WHERE order_id = o.id)
DELETE FROM call_log RETURNING *
SELECT p FROM orders o CROSS JOIN LATERAL pay_order(o.id) p WHERE o.id IN (SELECT order_id + 5 FROM paid) AND p > 0
DELETE FROM call_log RETURNING *
SELECT p FROM orders o LEFT JOIN pay_order(o.id) p ON true, (SELECT 1) x WHERE o.id > (SELECT max(order_id) FROM paid)
DELETE FROM call_log RETURNING *
SELECT id FROM orders o WHERE o.id > (SELECT max(order_id) FROM paid) AND pay_order(o.id) > 0
DELETE FROM call_log RETURNING *
SELECT * FROM pay_order(1) WHERE NOT EXISTS (SELECT order_id FROM paid WHERE order_id = 1)
DELETE FROM call_log RETURNING *
SELECT * FROM pay_order(1) WHERE EXISTS (SELECT order_id FROM paid WHERE order_id = 1) LIMIT 1
DELETE FROM call_log RETURNING *
SELECT * FROM pay_order(1) WHERE {{1}} = 2
DELETE FROM call_log RETURNING *
SELECT o.id, (SELECT p FROM pay_order(o.id) p WHERE o.id > 4) FROM orders o
DELETE FROM call_log RETURNING *
SELECT coalesce((SELECT order_id FROM paid WHERE order_id = 1), (SELECT pay_order(1)))
DELETE FROM call_log RETURNING *
SELECT coalesce(pay_order(1), (SELECT pay_order(2))), pay_order(3) > 0 OR (SELECT pay_order(4)) > 0
DELETE FROM call_log RETURNING *
SELECT CASE WHEN EXISTS (SELECT order_id FROM paid WHERE order_id = 1) THEN 0 ELSE (SELECT * FROM pay_order(1)) END
DELETE FROM call_log RETURNING *
SELECT CASE WHEN amount < 50 THEN (SELECT pay_order(6)) END, CASE WHEN amount < 50 THEN id IN (SELECT pay_order(5)) END FROM orders
DELETE FROM call_log RETURNING *
SELECT CASE WHEN id > 2 THEN (SELECT pay_order(6)) END, id IN (SELECT pay_order(5)), EXISTS (SELECT FROM pay_order(4)) FROM orders
DELETE FROM call_log RETURNING *
SELECT (SELECT pay_order(99)) FROM orders WHERE id = 99
DELETE FROM call_log RETURNING *
SELECT id FROM orders WHERE id = (SELECT pay_order(2)) LIMIT 1
DELETE FROM call_log RETURNING *
WITH p AS (SELECT pay_order(99)) SELECT * FROM p WHERE EXISTS (SELECT FROM orders WHERE id = 99)
DELETE FROM call_log RETURNING *
SELECT DISTINCT ON (id % 3) pay_order(id) FROM orders ORDER BY id % 3, id DESC
DELETE FROM call_log RETURNING *
SELECT DISTINCT ON (id % 3) pay_order(id) > 0 FROM orders
DELETE FROM call_log RETURNING *
SELECT (pay_order(1), 1) > (0, 0)
DELETE FROM call_log RETURNING *
# A subquery of an update by key runs only if the stored row reaches it.
UPDATE orders SET rate = coalesce(rate, (SELECT order_id FROM paid WHERE order_id = 1)) WHERE id = 1
UPDATE orders SET amount = amount - CASE WHEN amount < 500 THEN (SELECT order_id FROM paid WHERE order_id = 1) ELSE 0 END WHERE id = 2
UPDATE orders SET amount = amount - 200 WHERE id = 3 AND (amount >= 200 OR (SELECT order_id FROM paid WHERE order_id = 1) > 0)
UPDATE orders SET rate = (SELECT order_id FROM paid) WHERE id = 4 AND amount < 0
TABLE orders
# Volatile calls in group keys and row comparisons.
CREATE FUNCTION echo(x int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN x; END'
SELECT echo(id) + 1, amount FROM orders GROUP BY GROUPING SETS ((echo(id)), (echo(orders.id), amount))
UPDATE orders SET amount = amount RETURNING id, (echo(id), rate) < (2, 2), (echo(amount), id) >= (100, 4)
SELECT (echo(id), id) <= (2, 2) FROM orders GROUP BY (echo(id), id) <= (2, 2)
SELECT id FROM orders WHERE ((id, amount), 1) = ((1, 100), 1)
# A routine guards a later subquery, and writing calls work with OFFSET and below subqueries.
SELECT id FROM orders WHERE echo(id) = 2 AND (SELECT order_id FROM paid WHERE order_id < id) > 0
SELECT id FROM orders WHERE echo(id) <> 1 AND 10 / (id - 1) IN (SELECT order_id FROM paid)
SELECT pay_order(id) FROM orders ORDER BY id LIMIT 1 OFFSET 1
SELECT pay_order(id) FROM orders LIMIT -1 OFFSET 2
SELECT pay_order(id) FROM orders ORDER BY id LIMIT 0 OFFSET 2
WITH s AS (SELECT pay_order(id) x FROM orders) SELECT sum((SELECT id + 0 FROM orders WHERE id = s.x)) FROM s
DELETE FROM call_log RETURNING *
