CREATE TYPE card_state AS ENUM ('valid', 'closed');
CREATE SEQUENCE receipt_numbers START 100 INCREMENT 10;
CREATE TABLE cards (id bigserial PRIMARY KEY, serial_number int GENERATED ALWAYS AS IDENTITY UNIQUE,
  account_id bigint REFERENCES accounts, holder text, state card_state NOT NULL DEFAULT 'valid',
  receipt bigint UNIQUE DEFAULT nextval('receipt_numbers'), spent numeric(18,2) NOT NULL DEFAULT 0, obsolete text,
  issued_at timestamptz DEFAULT '2026-03-01 00:00+00' CHECK (issued_at > '2026-01-01 00:00+00'));
CREATE UNIQUE INDEX valid_cards ON cards (account_id) WHERE state = 'valid';
CREATE INDEX cards_by_holder ON cards (lower(holder) DESC);
CREATE FUNCTION count_cards(expected_state card_state) RETURNS bigint STABLE LANGUAGE sql
  AS 'SELECT count(*) FROM cards WHERE state = expected_state';
CREATE PROCEDURE charge_card(card_id bigint, amount numeric) LANGUAGE plpgsql
  AS 'BEGIN UPDATE cards SET spent = spent + amount WHERE id = card_id; END';
CREATE VIEW all_regions AS SELECT * FROM regions;
INSERT INTO cards (account_id, holder, obsolete) SELECT i, 'Holder ' || i, 'x' FROM generate_series(0, 19) i;
CREATE TABLE letters (id int PRIMARY KEY, sent date NOT NULL, body text);
INSERT INTO letters SELECT i, date '2026-01-01' + i, repeat('b', i) FROM generate_series(1, 60) i;
ALTER TABLE letters SET (column_groups = 'body');
ALTER TABLE letters SET (slice_column = sent, slice_bounds = '2026-02-01');
