# Functions run once per row that is needed, in the order of the rows.
CREATE TABLE jobs (id int PRIMARY KEY, run_count int)
INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0)
CREATE FUNCTION run_job(job_id int) RETURNS int LANGUAGE sql AS 'UPDATE jobs SET run_count = run_count + 1 WHERE id = job_id RETURNING id'
DO $$ DECLARE first_id int; BEGIN SELECT run_job(n) INTO first_id FROM generate_series(1, 3) n; END $$
CREATE FUNCTION run_first_job() RETURNS int LANGUAGE sql AS 'SELECT run_job(n) FROM generate_series(1, 3) n'
SELECT run_first_job()
SELECT * FROM jobs
SELECT (SELECT run_job(1)) FROM generate_series(1, 0)
SELECT CASE WHEN n > 5 THEN (SELECT run_job(2)) END FROM generate_series(1, 3) n
SELECT (SELECT run_job(3)) FROM generate_series(1, 3)
SELECT EXISTS (SELECT WHERE run_job(3) > 0) FROM generate_series(1, 3)
SELECT * FROM jobs
CREATE FUNCTION read_loop_state(OUT selected_count int, OUT loop_id int) LANGUAGE plpgsql AS $$ BEGIN
  SELECT id INTO loop_id FROM jobs ORDER BY id; GET DIAGNOSTICS selected_count = ROW_COUNT;
  FOR loop_id IN SELECT id FROM jobs WHERE id > 3 LOOP END LOOP; END $$
SELECT * FROM read_loop_state()
CREATE TABLE tickets (id serial PRIMARY KEY, seat int UNIQUE)
INSERT INTO tickets (seat) VALUES (1), (2), (3) RETURNING id, currval('tickets_id_seq')
INSERT INTO tickets (seat) SELECT generate_series(3, 5) ON CONFLICT DO NOTHING RETURNING id, lastval()
SELECT n, currval('tickets_id_seq') FROM (SELECT nextval('tickets_id_seq') n FROM generate_series(1, 9)) q LIMIT 2
SELECT n FROM generate_series(1, 9) n WHERE nextval('tickets_id_seq') > 0 LIMIT 2
SELECT nextval('tickets_id_seq')
SELECT set_config('app.tenant', n::text, true), current_setting('app.tenant') FROM generate_series(1, 2) n
# A stable function sees the state before its statement, and runs only for rows that match.
CREATE TABLE accounts (id int PRIMARY KEY, balance numeric NOT NULL)
INSERT INTO accounts VALUES (1, 100), (2, 200), (3, 300)
CREATE FUNCTION get_balance(account_id int) RETURNS numeric LANGUAGE plpgsql STABLE AS $$ BEGIN
  IF account_id = 2 THEN RAISE NOTICE 'called'; END IF; RETURN (SELECT balance FROM accounts WHERE id = account_id); END $$
UPDATE accounts SET balance = get_balance(pairs.other_id) FROM (VALUES (1, 2), (2, 1)) pairs (id, other_id) WHERE accounts.id = pairs.id
UPDATE accounts SET balance = balance + legs.sign * get_balance(3) FROM (VALUES (3, -1), (1, 1)) legs (id, sign) WHERE accounts.id = legs.id
UPDATE accounts SET balance = balance + get_balance(2) WHERE id = 2
UPDATE accounts SET balance = balance + get_balance(2) WHERE id = 9
SELECT * FROM accounts
# No part of a statement sees the key that another part assigns.
WITH renumbered AS (UPDATE accounts SET id = 4 WHERE id = 1 RETURNING id)
  UPDATE accounts SET balance = balance + 100 FROM renumbered WHERE accounts.id = renumbered.id
SELECT * FROM accounts
DROP TABLE jobs, tickets, accounts; DROP FUNCTION run_first_job, run_job, read_loop_state, get_balance
