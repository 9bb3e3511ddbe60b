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
DELETE FROM customers WHERE id = 1
INSERT INTO wallets VALUES (3, 9, 0)
DROP TABLE employees, entries, wallets, customers, regions
