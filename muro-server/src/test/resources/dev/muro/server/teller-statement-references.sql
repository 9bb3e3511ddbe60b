# Foreign keys must hold only when the statement ends.
CREATE TABLE employees (id int PRIMARY KEY, manager_id int REFERENCES employees)
INSERT INTO employees VALUES (1, NULL)
INSERT INTO employees VALUES (2, NULL), (1, 2) ON CONFLICT (id) DO UPDATE SET manager_id = excluded.manager_id
INSERT INTO employees VALUES (3, NULL), (1, 4) ON CONFLICT (id) DO UPDATE SET manager_id = excluded.manager_id
WITH manager AS (INSERT INTO employees VALUES (5, 6)) INSERT INTO employees VALUES (6, 5)
WITH manager AS (DELETE FROM employees WHERE id = 5) DELETE FROM employees WHERE id = 6
WITH removed AS (DELETE FROM employees WHERE id = 2 RETURNING id) INSERT INTO employees SELECT id, 1 FROM removed
SELECT * FROM employees
CREATE TABLE regions (id int PRIMARY KEY)
CREATE TABLE customers (id int PRIMARY KEY, region_id int NOT NULL REFERENCES regions)
CREATE TABLE wallets (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, funds int)
CREATE TABLE entries (wallet_id int REFERENCES wallets, number int, PRIMARY KEY (wallet_id, number))
INSERT INTO regions VALUES (1), (2); INSERT INTO customers VALUES (1, 1), (2, 1); INSERT INTO wallets VALUES (1, 1, 5), (2, 2, 5); INSERT INTO entries VALUES (1, 1)
WITH removed AS (DELETE FROM customers RETURNING id) INSERT INTO customers SELECT id, 2 FROM removed WHERE id = 1
WITH removed AS (DELETE FROM customers RETURNING id), paid AS (UPDATE wallets SET funds = funds + 1)
  INSERT INTO customers SELECT id, 3 - id FROM removed
SELECT * FROM wallets WHERE customer_id = 1
SELECT * FROM entries WHERE wallet_id = 1
SELECT * FROM customers c JOIN wallets w ON w.customer_id = c.id LEFT JOIN entries e ON e.wallet_id = w.id
WITH renumbered AS (UPDATE customers SET id = 5 WHERE id = 1) UPDATE wallets SET customer_id = 5 WHERE customer_id = 1
WITH repointed AS (UPDATE entries SET wallet_id = 7) UPDATE wallets SET id = 7 WHERE id = 1
WITH closed AS (DELETE FROM wallets WHERE id = 2) UPDATE customers SET id = 6 WHERE id = 2
WITH renumbered AS (UPDATE customers SET id = 8 WHERE id = 5 RETURNING id) INSERT INTO customers SELECT 5, 1 FROM renumbered
WITH c AS (UPDATE customers SET id = 1 WHERE id = 5), w AS (UPDATE wallets SET id = 1, customer_id = 1) UPDATE entries SET wallet_id = 1
UPDATE customers SET id = 9 WHERE id = 1
SELECT * FROM wallets WHERE customer_id = 1; SELECT * FROM entries WHERE wallet_id = 1; SELECT * FROM customers, wallets, entries
DELETE FROM customers WHERE id = 1
INSERT INTO wallets VALUES (3, 9, 0)
# Under RESTRICT, no other row can take over a referenced key.
CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1), (2)
CREATE TABLE fees (rate_id int REFERENCES rates ON UPDATE RESTRICT ON DELETE RESTRICT); INSERT INTO fees VALUES (1)
WITH removed AS (DELETE FROM rates RETURNING id) INSERT INTO rates SELECT id FROM removed
UPDATE rates SET id = id - 1
UPDATE rates SET id = id * id
CREATE TABLE cards (id int PRIMARY KEY, customer_id int NOT NULL REFERENCES customers ON DELETE RESTRICT); INSERT INTO cards VALUES (1, 1)
WITH removed AS (DELETE FROM customers WHERE id = 1 RETURNING *) INSERT INTO customers SELECT id, 3 - region_id FROM removed
SELECT conname, confupdtype, confdeltype FROM pg_constraint WHERE conname IN ('cards_customer_id_fkey', 'fees_rate_id_fkey')
DROP TABLE cards, fees, rates, employees, entries, wallets, customers, regions
