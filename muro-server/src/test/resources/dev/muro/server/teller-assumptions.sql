# No sequence changes on a branch that an assumed FOUND has chosen.
CREATE TABLE days (day int PRIMARY KEY, visit_count int); CREATE SEQUENCE receipt_numbers
CREATE FUNCTION take_number(today int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO days VALUES (today, 0) ON CONFLICT DO NOTHING;
  IF FOUND THEN PERFORM setval('receipt_numbers', 1, false); END IF; RETURN nextval('receipt_numbers'); END $$
SELECT take_number(6)
SELECT take_number(6)
SELECT take_number(6)
DO $$ BEGIN UPDATE days SET visit_count = 1 WHERE day = 0; IF FOUND THEN PERFORM nextval('receipt_numbers'); END IF; END $$
INSERT INTO days VALUES (6); SELECT setval('receipt_numbers', 50)
SELECT setval('receipt_numbers', nextval('receipt_numbers') + 10); UPDATE days SET visit_count = 1 WHERE day = 0
SELECT nextval('receipt_numbers')
# setval keeps a block that the node has reserved just after it.
DO $$ BEGIN FOR n IN 1..20 LOOP PERFORM nextval('receipt_numbers') FROM generate_series(1, 50);
  PERFORM setval('receipt_numbers', nextval('receipt_numbers')); END LOOP; END $$; SELECT nextval('receipt_numbers')
# An alteration that is rolled back makes no value repeat.
BEGIN; ALTER SEQUENCE receipt_numbers INCREMENT -1; SELECT nextval('receipt_numbers'); ROLLBACK
SELECT nextval('receipt_numbers')
BEGIN; ALTER SEQUENCE receipt_numbers INCREMENT 2; SELECT setval('receipt_numbers', 3); ROLLBACK
BEGIN; ALTER SEQUENCE receipt_numbers INCREMENT 3; SELECT nextval('receipt_numbers'); SAVEPOINT s;
  ALTER SEQUENCE receipt_numbers INCREMENT -3; SELECT nextval('receipt_numbers'); ROLLBACK TO s; SELECT nextval('receipt_numbers'); COMMIT
# Loops that only a deferred check can end.
SET statement_timeout = '30s'
DO $$ DECLARE n int := 0; BEGIN LOOP n := n + 1; INSERT INTO days VALUES (n) ON CONFLICT DO NOTHING; EXIT WHEN NOT FOUND; END LOOP; END $$
DO $$ DECLARE n int := -5; BEGIN LOOP n := n + 1; INSERT INTO days VALUES (n); END LOOP; EXCEPTION WHEN unique_violation THEN NULL; END $$
DO $$ BEGIN UPDATE days SET visit_count = 1 WHERE day = 99; WHILE FOUND LOOP END LOOP; END $$
INSERT INTO days VALUES (6); DO $$ BEGIN LOOP END LOOP; END $$
DO $$ BEGIN FOR n IN 100..3000 LOOP INSERT INTO days VALUES (n); END LOOP; END $$
RESET statement_timeout
SELECT count(*), min(day) FROM days
DROP TABLE days; DROP SEQUENCE receipt_numbers; DROP FUNCTION take_number
