\ir 0.3.0-flushed.sql
CREATE TABLE mandates (id serial PRIMARY KEY, account_id bigint REFERENCES accounts ON DELETE RESTRICT, terms jsonb);
CREATE TABLE events (message text);
CREATE FUNCTION get_balance(account bigint) RETURNS numeric STABLE LANGUAGE sql
  RETURN (SELECT balance FROM accounts WHERE id = account);
INSERT INTO mandates (account_id, terms) SELECT i, jsonb_build_object('limit', 10 * i) FROM generate_series(20, 24) i;
INSERT INTO events VALUES ('opened'), ('opened');
