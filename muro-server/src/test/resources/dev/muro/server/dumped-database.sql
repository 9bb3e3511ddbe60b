ALTER SCHEMA public OWNER TO muro;
CREATE TYPE account_kind AS ENUM ('checking', 'savings', 'it''s');
CREATE SEQUENCE reference_numbers START 1000 INCREMENT 10 MAXVALUE 100000 CYCLE;
CREATE SEQUENCE unused_numbers AS integer;
CREATE TABLE customers (id serial PRIMARY KEY, name varchar(40) NOT NULL, "E-Mail" text UNIQUE, old int,
  born date CHECK (born > '1900-01-01'), tags text[] DEFAULT '{}', profile jsonb);
ALTER TABLE customers DROP COLUMN old;
CREATE TABLE accounts (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, customer_id int NOT NULL REFERENCES customers ON DELETE RESTRICT,
  kind account_kind NOT NULL DEFAULT 'checking', balance numeric(12,2) DEFAULT 0 NOT NULL, currency char(3) DEFAULT 'EUR',
  status varchar(10) DEFAULT 'open' CHECK (status IN ('open', 'closed')),
  opened_at timestamptz DEFAULT now(), CONSTRAINT covered CHECK (balance >= -100 OR kind = 'savings'), UNIQUE (customer_id, kind));
CREATE TABLE "Audit Log" (at timestamp(3), reference bigint DEFAULT nextval('reference_numbers'), body bytea, ratio float8, token uuid, took interval);
CREATE INDEX by_name ON customers (lower(name), born DESC) WHERE born IS NOT NULL;
CREATE UNIQUE INDEX by_reference ON "Audit Log" (reference);
CREATE FUNCTION get_balance(account_id bigint, fallback numeric DEFAULT 0) RETURNS numeric LANGUAGE sql STABLE STRICT
  AS 'SELECT coalesce(max(balance), fallback) FROM public.accounts WHERE id = account_id';
CREATE FUNCTION add_fee(amount numeric) RETURNS numeric IMMUTABLE RETURN amount + 1.5;
CREATE FUNCTION list_accounts() RETURNS SETOF accounts LANGUAGE sql AS 'SELECT * FROM public.accounts';
CREATE FUNCTION list_names(OUT id int, OUT name text) RETURNS SETOF record LANGUAGE sql AS 'SELECT 1, ''a''';
CREATE FUNCTION count_accounts(kinds account_kind[]) RETURNS TABLE (total bigint) LANGUAGE plpgsql SECURITY DEFINER SET search_path = public
  AS $$ BEGIN RETURN QUERY SELECT count(*) FROM accounts WHERE kind = ANY (kinds); END $$;
CREATE PROCEDURE deposit(account_id bigint, INOUT amount numeric) LANGUAGE plpgsql
  AS $$ BEGIN UPDATE accounts SET balance = balance + amount WHERE id = account_id RETURNING balance INTO amount; END $$;
CREATE VIEW totals AS SELECT c.name, sum(add_fee(a.balance)) AS total FROM customers c JOIN accounts a ON a.customer_id = c.id WHERE a.kind <> 'savings'::account_kind GROUP BY c.id, c.name;
CREATE VIEW rich_customers (customer) AS SELECT name FROM totals WHERE total > 100;
COMMENT ON TABLE accounts IS 'It''s money';
COMMENT ON COLUMN customers.born IS 'Birthday';
COMMENT ON CONSTRAINT covered ON accounts IS 'Overdraft';
COMMENT ON INDEX by_name IS 'Search';
COMMENT ON FUNCTION add_fee IS 'Fee';
COMMENT ON TYPE account_kind IS 'Kind';
GRANT SELECT, UPDATE (balance) ON accounts TO auditor;
GRANT USAGE ON SEQUENCE reference_numbers TO auditor WITH GRANT OPTION;
REVOKE EXECUTE ON FUNCTION get_balance FROM PUBLIC;
ALTER TABLE "Audit Log" OWNER TO auditor;
INSERT INTO customers (name, "E-Mail", born, tags, profile) VALUES ('Ann', 'a@example.org', '1980-02-03', '{a,"b c"}', '{"k": [1]}'), (E'B\tob', NULL, NULL, DEFAULT, NULL);
INSERT INTO accounts (customer_id, kind, balance, opened_at) VALUES (1, 'checking', 150.25, '2020-01-01'), (2, 'savings', -500, '2021-01-01 10:00+02');
INSERT INTO "Audit Log" VALUES ('2020-01-01 10:00:00.123', DEFAULT, '\x00ff', 0.1, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '1 day 02:00');
CREATE SCHEMA "Back Office" AUTHORIZATION auditor;
COMMENT ON SCHEMA "Back Office" IS 'Internal';
GRANT USAGE ON SCHEMA "Back Office" TO PUBLIC;
ALTER DEFAULT PRIVILEGES IN SCHEMA "Back Office" GRANT SELECT ON TABLES TO auditor;
SET search_path = "Back Office", public;
CREATE TYPE state AS ENUM ('new', 'done');
CREATE TABLE accounts (id serial PRIMARY KEY, account_id bigint REFERENCES public.accounts, state state DEFAULT 'new' CHECK (state <> 'done' OR id > 0),
  due date DEFAULT CURRENT_DATE + 1, expires timestamptz DEFAULT now() + interval '1 day', flags int[] DEFAULT ARRAY[1, -2],
  code text CHECK (code ~ '^[A-Z]+$' AND code LIKE 'A%' AND length(code) BETWEEN 1 AND 5), payload jsonb CHECK (payload ->> 'k' IS NOT NULL),
  CHECK (flags[1] > 0), CHECK (extract(year FROM due) > 2000), CHECK (id <> ALL (ARRAY[-1, -2])), CHECK (0 < ANY (flags)));
CREATE INDEX ON accounts ((payload ->> 'k'), (id::text));
INSERT INTO accounts (account_id, code, payload) VALUES (1, 'AB', '{"k": 1}');
CREATE VIEW open_items AS WITH accounts AS (TABLE accounts) SELECT id, nextval('unused_numbers'), 'new'::state FROM accounts WHERE false;
CREATE FUNCTION count_items() RETURNS bigint RETURN (SELECT count(*) + add_fee(1) FROM open_items);
CREATE EXTENSION "uuid-ossp" SCHEMA public;
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
CREATE TABLE notes (id uuid DEFAULT uuid_generate_v4(), item int REFERENCES accounts ON DELETE CASCADE);
CREATE TRIGGER keep BEFORE UPDATE OF item ON notes FOR EACH ROW WHEN (NEW.item > 0) EXECUTE FUNCTION keep_row();
RESET search_path;
CREATE TYPE side AS ENUM ('debit', 'credit');
CREATE DOMAIN sum_of_money AS numeric(12,2) DEFAULT 0 NOT NULL CHECK (VALUE >= 0);
CREATE DOMAIN fee AS sum_of_money CONSTRAINT small CHECK (VALUE < 100);
CREATE DOMAIN "Back Office".code AS varchar(3) DEFAULT 'EUR' CHECK (VALUE ~ '^[A-Z]+$');
CREATE DOMAIN debit AS side DEFAULT 'debit';
CREATE TYPE posting AS (side side, amount sum_of_money, currency "Back Office".code);
CREATE TYPE entry AS (label varchar(10), postings posting[]);
COMMENT ON DOMAIN fee IS 'Charge';
ALTER DOMAIN fee OWNER TO auditor;
ALTER TYPE entry OWNER TO auditor;
CREATE FUNCTION create_label(VARIADIC words text[]) RETURNS text LANGUAGE sql AS 'SELECT words[1]';
CREATE TABLE entries (id int PRIMARY KEY, body entry, main posting, fee fee DEFAULT 1, codes "Back Office".code[], side debit, label text DEFAULT create_label('a', 'b'),
  origin inet, expires date DEFAULT 'infinity', parent int REFERENCES entries ON UPDATE CASCADE ON DELETE SET NULL, details jsonb);
CREATE FUNCTION get_fee(e entries, p posting, minimum fee DEFAULT 2) RETURNS fee LANGUAGE sql AS 'SELECT greatest(e.fee, minimum)';
CREATE FUNCTION list_postings(e entry) RETURNS SETOF posting LANGUAGE sql AS 'SELECT * FROM unnest(e.postings)';
CREATE INDEX ON entries USING gin (details);
CREATE INDEX ON entries (label text_pattern_ops DESC NULLS LAST) INCLUDE (fee);
INSERT INTO entries (id, body, main, fee, codes, origin, parent) VALUES (1, ROW('a "b"', ARRAY[('debit', 1.5, NULL)::posting]), '(credit,2,USD)', 50, '{A,B}', '10.0.0.1/8', 2),
  (2, NULL, NULL, DEFAULT, NULL, NULL, NULL);
ALTER DOMAIN fee ADD CONSTRAINT tiny CHECK (VALUE < 5) NOT VALID;
ALTER TABLE entries ADD CONSTRAINT late CHECK (id > 1) NOT VALID;
CREATE FUNCTION reject_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'fired %', TG_NAME; END $$;
CREATE TRIGGER reject_insert BEFORE INSERT OR DELETE ON entries FOR EACH ROW EXECUTE FUNCTION reject_row('it''s', '2');
CREATE TRIGGER reject_change AFTER UPDATE OF fee, label ON entries FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION reject_row();
CREATE TRIGGER reject_truncate BEFORE TRUNCATE ON entries EXECUTE FUNCTION "Back Office".keep_row();
CREATE CONSTRAINT TRIGGER reject_late AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION reject_row();
ALTER TABLE entries DISABLE TRIGGER reject_change;
COMMENT ON TRIGGER reject_insert ON entries IS 'Closed';
