SET client_min_messages = warning
# A view keeps the functions that it was created with.
CREATE TABLE fees (id int PRIMARY KEY, note text, amount int)
INSERT INTO fees VALUES (1, 'a', 7)
CREATE FUNCTION halve(numeric) RETURNS numeric LANGUAGE sql AS 'SELECT round($1 / 2, 1)'
CREATE VIEW half_fees AS SELECT halve(amount), round(amount, 1) FROM fees
CREATE FUNCTION halve(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / 2'
CREATE FUNCTION round(int, int) RETURNS int LANGUAGE sql AS 'SELECT 0'
TABLE half_fees
DROP FUNCTION halve(int), public.round(int, int)
# It keeps its tables and columns too, whatever their names become.
ALTER TABLE fees DROP amount, ADD amount int
CREATE TABLE rates (id int PRIMARY KEY, rate int)
INSERT INTO rates VALUES (1, 3)
CREATE VIEW by_position AS SELECT c FROM fees f (a, b, c)
CREATE VIEW joined AS SELECT fees.amount, rate FROM fees NATURAL JOIN rates
CREATE VIEW correlated AS SELECT (SELECT amount FROM rates) FROM fees
CREATE VIEW all_rates AS TABLE rates
CREATE VIEW nested AS TABLE joined
ALTER TABLE fees DROP note
ALTER TABLE rates ADD amount int DEFAULT 9
ALTER TABLE fees RENAME amount TO rate
ALTER TABLE fees RENAME TO charges
ALTER TABLE rates RENAME TO fees; CREATE VIEW rates AS SELECT 0
SELECT * FROM half_fees, by_position, joined, correlated, all_rates, nested
ALTER TABLE fees DROP rate
ALTER TABLE fees DROP amount
DROP TABLE charges
ALTER TABLE fees DROP rate CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'public' AND viewname NOT LIKE 'v%'
# A function that returns a table's rows follows that table, and a view of it does not.
CREATE TABLE transfers (memo text, payer int, payee int)
INSERT INTO transfers VALUES ('rent', 1, 2)
CREATE FUNCTION list_transfers() RETURNS SETOF transfers LANGUAGE sql AS 'SELECT * FROM transfers'
CREATE VIEW payers AS SELECT payer, ordinality FROM list_transfers() WITH ORDINALITY
ALTER TABLE transfers RENAME payer TO originator
ALTER TABLE transfers RENAME payee TO payer
SELECT payer FROM list_transfers()
ALTER TABLE transfers ADD amount int DEFAULT 5, DROP memo
SELECT * FROM list_transfers()
TABLE payers
DROP VIEW payers
DROP TABLE transfers
DROP TABLE transfers CASCADE
SELECT * FROM list_transfers()
# A type is not dropped under the text of a view.
CREATE TYPE size AS ENUM ('small', 'large')
CREATE VIEW is_ordered AS SELECT 'small'::size < 'large' AS result
DROP TYPE size
# The definitions of these views stay valid.
CREATE TABLE "Loans" (id int PRIMARY KEY, note text, balance int)
INSERT INTO "Loans" VALUES (1, 'a', 100)
CREATE FUNCTION list_loans(int) RETURNS SETOF "Loans" LANGUAGE sql AS 'SELECT * FROM "Loans" LIMIT $1'
CREATE VIEW loans AS TABLE "Loans"
CREATE VIEW loan_pairs AS SELECT x.* FROM"Loans"l, LATERAL list_loans((SELECT l.id * min(id) FROM public."Loans")) WITH ORDINALITY AS x (a)
ALTER TABLE "Loans" RENAME balance TO booked
ALTER TABLE "Loans" ADD balance int DEFAULT 0, DROP note
SELECT * FROM loans, loan_pairs
