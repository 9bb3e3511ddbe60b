CREATE TABLE branches (id int PRIMARY KEY)
CREATE TABLE wallets (id int PRIMARY KEY, branch int NOT NULL REFERENCES branches, funds numeric(8,2) NOT NULL CHECK (funds >= 0))
CREATE TABLE payments (id bigint PRIMARY KEY, payer int, payee int, amount numeric(8,2))
CREATE TABLE lines (wallet int NOT NULL REFERENCES wallets, payment bigint REFERENCES payments, amount numeric(8,2), PRIMARY KEY (wallet, payment))
# Foreign keys are checked against the whole statement.
WITH b AS (INSERT INTO branches VALUES (1), (2)) INSERT INTO wallets SELECT i, 1 + i % 2, 100 FROM generate_series(1, 200) i
SELECT * FROM wallets WHERE id IN (1, 2, 3, 4)
WITH p AS (INSERT INTO payments VALUES ({{1}}, {{1}}, {{2}}, {{30}}) ON CONFLICT DO NOTHING RETURNING *),
  d AS (UPDATE wallets w SET funds = funds - p.amount FROM p WHERE w.id = p.payer RETURNING w.id, p.id payment, -p.amount),
  c AS (UPDATE wallets w SET funds = funds + p.amount FROM p WHERE w.id = p.payee RETURNING w.id, p.id payment, p.amount)
  INSERT INTO lines SELECT * FROM d UNION ALL SELECT * FROM c RETURNING *
WITH p AS (INSERT INTO payments VALUES (1) ON CONFLICT DO NOTHING RETURNING 1) UPDATE wallets SET funds = funds - 1 WHERE id = 1 AND EXISTS (SELECT FROM p)
WITH p AS (INSERT INTO payments VALUES (2) ON CONFLICT DO NOTHING RETURNING 1) UPDATE wallets SET funds = funds - 1 WHERE id = 1 AND EXISTS (SELECT FROM p)
WITH p AS (INSERT INTO payments VALUES (3) ON CONFLICT DO NOTHING RETURNING 1) UPDATE wallets SET funds = funds - 500 WHERE id = 1 AND EXISTS (SELECT FROM p)
# A debit that finds no row stops the credit.
WITH d AS (UPDATE wallets SET funds = funds - 500 WHERE id = 1 AND funds >= 500 RETURNING id) UPDATE wallets SET funds = funds + 500 FROM d WHERE wallets.id = 2
WITH d AS (UPDATE wallets SET funds = funds - 5 WHERE id = 999 RETURNING id) UPDATE wallets SET funds = funds + 5 FROM d WHERE wallets.id = 2
WITH d AS (UPDATE wallets SET funds = funds - 5 WHERE id = 99999999999 RETURNING id) SELECT count(*) FROM d
WITH d AS (UPDATE wallets SET funds = funds - 5 WHERE id = (SELECT payer FROM payments WHERE id = 2) RETURNING id) SELECT count(*) FROM d
# No step sees the writes of another, and the first change of a row wins.
WITH d AS (UPDATE wallets SET funds = funds - 5 WHERE id = 3 RETURNING id) SELECT w.* FROM d JOIN wallets w USING (id)
WITH d AS (UPDATE wallets SET funds = funds - 5 WHERE id = 3 RETURNING *) SELECT d.funds, (SELECT sum(funds) FROM wallets) FROM d
WITH d AS (UPDATE wallets SET funds = funds - 1 WHERE id = 4) UPDATE wallets SET funds = funds + 2 WHERE id = 4
WITH d AS (UPDATE wallets SET funds = funds - 4 WHERE id = 4 RETURNING id) UPDATE wallets SET funds = funds + 8 WHERE id IN (SELECT id FROM d)
WITH a AS (UPDATE wallets SET funds = funds - 16 WHERE id = 4), b AS (UPDATE wallets SET funds = funds + 32 WHERE id BETWEEN 4 AND 5) SELECT 1
WITH n AS (INSERT INTO wallets VALUES (300, 1, 0) RETURNING id) UPDATE wallets w SET funds = funds + 1 FROM n WHERE w.id = n.id
WITH a AS (INSERT INTO payments VALUES (10) RETURNING id) INSERT INTO payments SELECT id FROM a ON CONFLICT DO NOTHING
WITH a AS (INSERT INTO payments VALUES (11) RETURNING id) INSERT INTO payments SELECT id FROM a
WITH a AS (DELETE FROM payments WHERE id = 10 RETURNING id) INSERT INTO payments SELECT id, 7 FROM a ON CONFLICT DO NOTHING RETURNING *
WITH a AS (UPDATE payments SET payer = 8 WHERE id = 10 RETURNING id) INSERT INTO payments SELECT id FROM a ON CONFLICT DO NOTHING
WITH u AS (UPDATE payments SET payee = 1 WHERE id = 12 RETURNING id) INSERT INTO payments SELECT 12 WHERE NOT EXISTS (SELECT FROM u)
WITH unread AS (UPDATE wallets SET funds = funds + 1 WHERE id > 100 RETURNING id) SELECT * FROM unread LIMIT 0
WITH l AS (DELETE FROM lines WHERE wallet = 2) DELETE FROM wallets WHERE id = 2
WITH RECURSIVE r (n) AS (SELECT 190 UNION ALL SELECT n + 1 FROM r WHERE n < 195), d (x) AS (DELETE FROM wallets USING r WHERE id = n RETURNING id) SELECT count(*), sum(a.x) FROM d a, d b
WITH d AS (DELETE FROM payments WHERE id = 12) SELECT * FROM d
SELECT * FROM (WITH d AS (DELETE FROM payments RETURNING id) SELECT * FROM d) s
# UPDATE FROM as updates by primary key.
UPDATE wallets w SET funds = funds + v.amount FROM (VALUES (1, 1.5), (3, 2), (999, 3), (NULL, 4)) v (id, amount) WHERE w.id = v.id RETURNING w.id, v.amount
UPDATE wallets w SET funds = funds + 1 FROM (VALUES (1), (1), (3)) v (id) WHERE w.id = v.id
UPDATE wallets w SET funds = funds - 80 FROM (VALUES (1), (3)) v (id) WHERE w.id = v.id AND funds >= 80 RETURNING w.id
UPDATE wallets SET funds = funds + i FROM generate_series(1, 150) i WHERE id = i
UPDATE wallets SET funds = funds + (SELECT amount FROM payments WHERE id = 1) WHERE id = 1 RETURNING id
UPDATE wallets w SET funds = 0 FROM LATERAL (SELECT w.id) v
SELECT * FROM wallets WHERE id < 7 OR id > 188
SELECT * FROM payments
SELECT count(*), sum(funds * id) FROM wallets
DROP TABLE lines, payments, wallets, branches
