# The privileges that statements need besides those on their tables.
CREATE ROLE clerk; CREATE ROLE team; CREATE SCHEMA internal; CREATE TYPE internal.level AS ENUM ('low'); CREATE SEQUENCE numbers; CREATE SEQUENCE hidden_numbers;
  CREATE FUNCTION internal.get_fee() RETURNS int LANGUAGE sql AS 'SELECT 5';
  CREATE FUNCTION take_number() RETURNS bigint SECURITY DEFINER LANGUAGE sql AS $$ SELECT nextval('hidden_numbers') $$;
  CREATE FUNCTION hidden_function() RETURNS int LANGUAGE sql AS 'SELECT 1'; REVOKE ALL ON FUNCTION hidden_function FROM PUBLIC;
  CREATE TABLE customers (id int PRIMARY KEY, tax_number text CONSTRAINT tax_key UNIQUE, fee int DEFAULT internal.get_fee(), level internal.level);
  CREATE TABLE internal.logins (email text CONSTRAINT one_email UNIQUE); CREATE TABLE rates (id int PRIMARY KEY); CREATE VIEW fees AS SELECT fee FROM customers;
  GRANT SELECT (id), INSERT, UPDATE (fee) ON customers TO clerk; GRANT SELECT ON rates, fees TO clerk; GRANT USAGE ON SEQUENCE numbers TO clerk
GRANT team TO clerk
REVOKE team FROM clerk
DO $$ DECLARE name text; BEGIN INSERT INTO internal.logins VALUES ('a'), ('a');
  EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; RAISE NOTICE '%', name; END $$
SET ROLE clerk
INSERT INTO customers (id, tax_number, level) VALUES (1, 'a', 'low')
INSERT INTO customers (id, tax_number) VALUES (2, 'a') ON CONFLICT ON CONSTRAINT tax_key DO UPDATE SET fee = 1
INSERT INTO customers (id, tax_number) VALUES (2, 'a') ON CONFLICT ON CONSTRAINT tax_key DO NOTHING
INSERT INTO customers (id) VALUES (1) ON CONFLICT ON CONSTRAINT customers_pkey DO UPDATE SET fee = DEFAULT
SELECT internal.get_fee()
SELECT 'low'::internal.level
SELECT NULL::internal.logins
SELECT nextval('numbers'), lastval()
SELECT take_number()
SELECT lastval()
# LOCK needs a privilege on the whole table, and so does a view's owner on the tables below it.
SELECT 1; LOCK customers IN ACCESS SHARE MODE
SELECT 1; LOCK customers IN ROW EXCLUSIVE MODE
SELECT 1; LOCK customers
SELECT 1; LOCK rates, fees IN ACCESS SHARE MODE
CREATE TEMP VIEW own_rates AS TABLE rates
SELECT 1; LOCK own_rates IN ACCESS SHARE MODE
SELECT 1; LOCK own_rates
RESET ROLE; GRANT DELETE ON rates TO clerk; SET ROLE clerk
SELECT 1; LOCK rates, own_rates
DROP VIEW own_rates
# The information schema shows what the role may use.
SELECT schema_name::text FROM information_schema.schemata WHERE schema_name IN ('public', 'internal')
SELECT table_name::text FROM information_schema.tables WHERE table_schema IN ('public', 'internal')
SELECT table_name::text, column_name::text FROM information_schema.columns WHERE table_schema IN ('public', 'internal')
SELECT table_name::text, view_definition::text FROM information_schema.views WHERE table_schema = 'public'
SELECT sequence_name::text FROM information_schema.sequences
SELECT routine_name::text, routine_definition::text FROM information_schema.routines WHERE routine_name IN ('get_fee', 'hidden_function')
SELECT constraint_name::text FROM information_schema.table_constraints WHERE table_schema IN ('public', 'internal') AND constraint_type <> 'CHECK'
SELECT constraint_name::text FROM information_schema.key_column_usage WHERE table_schema IN ('public', 'internal')
SELECT constraint_name::text FROM information_schema.constraint_column_usage
RESET ROLE; SET client_min_messages = warning; DROP TABLE customers, rates CASCADE; DROP SCHEMA internal CASCADE; DROP SEQUENCE numbers, hidden_numbers;
  DROP FUNCTION take_number, hidden_function; DROP ROLE clerk, team; RESET client_min_messages
