CREATE TYPE account_status AS ENUM ('open', 'frozen', 'closed');
CREATE TABLE customers (id bigserial PRIMARY KEY, email text NOT NULL, "Name" varchar(40) DEFAULT 'unknown', profile jsonb, tags text[]);
CREATE UNIQUE INDEX ON customers (lower(email));
CREATE TABLE accounts (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  customer_id bigint NOT NULL REFERENCES customers,
  iban char(5) UNIQUE,
  status account_status NOT NULL DEFAULT 'open',
  balance numeric(18,2) NOT NULL,
  cards int DEFAULT 1 CHECK (cards >= 0),
  is_main boolean DEFAULT false,
  opened_at timestamptz(3) DEFAULT now());
CREATE UNIQUE INDEX one_main ON accounts (customer_id) WHERE is_main;
CREATE TABLE postings (number int, account_id bigint REFERENCES accounts, day date, term interval, PRIMARY KEY (number, account_id));
CREATE INDEX ON postings (account_id, day DESC);
CREATE TABLE notes (body text);
CREATE SEQUENCE batch_numbers START 5;
CREATE VIEW balances AS SELECT id, balance FROM accounts WHERE status <> 'closed';
CREATE FUNCTION deposit(account bigint, amount numeric, times int DEFAULT 1) RETURNS numeric LANGUAGE sql
  AS 'UPDATE public.accounts SET balance = balance + amount * times WHERE id = account RETURNING balance';
CREATE PROCEDURE close_day(day date, INOUT total int) LANGUAGE plpgsql AS 'BEGIN total := 0; END';
COMMENT ON TABLE accounts IS 'Current accounts';
COMMENT ON COLUMN accounts.iban IS 'it''s short';
INSERT INTO customers (email, profile, tags) VALUES ('A@b', '{"k": "a,\"b\""}', '{x,"y z"}'), (E'tab\there\nand \\', NULL, NULL), ('', '1', '{}');
INSERT INTO accounts (customer_id, iban, balance, opened_at) VALUES (1, 'DE1', 10, '2027-01-01 10:00+00'), (2, NULL, 0, NULL);
INSERT INTO postings VALUES (1, 1, '2027-01-02', '3 days');
INSERT INTO notes VALUES ('\.'), (NULL);
