# A volatile function sees the rows that its statement has written so far.
CREATE TABLE invoices (number int PRIMARY KEY, customer_id int)
CREATE FUNCTION get_next_number() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(number), 0) + 1 FROM invoices'
CREATE FUNCTION count_invoices() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM invoices'
INSERT INTO invoices VALUES (get_next_number(), 1), (get_next_number(), 2) RETURNING *, get_next_number(), count_invoices()
INSERT INTO invoices SELECT get_next_number(), n FROM generate_series(3, 5) n ON CONFLICT DO NOTHING RETURNING *
WITH first AS (INSERT INTO invoices VALUES (10, 0) RETURNING number) INSERT INTO invoices SELECT get_next_number(), number FROM first
UPDATE invoices SET number = get_next_number() RETURNING number
# The statement itself sees none of them, also beyond its first round of reads.
INSERT INTO invoices SELECT -n, 0 FROM generate_series(1, 1500) n
INSERT INTO invoices SELECT get_next_number(), 0 FROM invoices WHERE number % 100 = 0 OR number > 0
# A handler undoes no row of the calling statement, and catches none of its violations.
CREATE FUNCTION try_number(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
  PERFORM FROM invoices WHERE number = n; RAISE 'failure'; EXCEPTION WHEN OTHERS THEN RETURN n; END $$
INSERT INTO invoices SELECT try_number(n), 0 FROM generate_series(101, 103) n
INSERT INTO invoices SELECT try_number(n), 0 FROM generate_series(103, 105) n
SELECT number FROM invoices WHERE number > 100
# A statement and its stable functions see no write of its volatile functions.
CREATE TABLE wallets (id int PRIMARY KEY, balance int); INSERT INTO wallets VALUES (1, 100)
CREATE FUNCTION add_deposit() RETURNS int LANGUAGE sql AS 'UPDATE wallets SET balance = balance + 1 WHERE id = 1; SELECT 1'
CREATE FUNCTION get_funds() RETURNS int LANGUAGE sql STABLE AS 'SELECT balance FROM wallets'
CREATE FUNCTION deposit_twice() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM add_deposit(); RETURN add_deposit() * get_funds(); END $$
SELECT add_deposit(), get_funds()
UPDATE wallets SET balance = balance + 10 WHERE id = 1; SELECT deposit_twice(), get_funds()
SELECT (SELECT balance FROM wallets WHERE id = n LIMIT 1) FROM add_deposit() n
SELECT * FROM wallets
# A handler undoes the settings of its block.
SET app.tenant = 'own'
DO $$ BEGIN PERFORM set_config('app.tenant', 'other', false); RAISE 'failure'; EXCEPTION WHEN OTHERS THEN NULL; END $$
SHOW app.tenant
DROP TABLE invoices, wallets; DROP FUNCTION get_next_number, count_invoices, try_number, add_deposit, get_funds, deposit_twice
