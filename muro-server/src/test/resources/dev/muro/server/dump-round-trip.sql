CREATE SCHEMA north; CREATE SCHEMA south; SET search_path = north, south
CREATE TYPE south.grade AS ENUM ('low', 'high')
CREATE TYPE booking AS (booked_at timestamptz, note text)
CREATE TABLE payments (id int PRIMARY KEY, fax text, cents bigint CHECK (payments.cents / 100::numeric <= 10000),
  rate numeric(6, 4) DEFAULT 2 / 100::numeric, booking booking DEFAULT '("2027-01-02 10:00",it''s)')
INSERT INTO payments (id, fax, cents) VALUES (1, 'x', 5)
ALTER TABLE payments DROP fax
# A function with an earlier name returns the rows of a table whose default calls another one.
CREATE FUNCTION next_number() RETURNS int LANGUAGE sql AS 'SELECT 7'
CREATE TABLE invoices (id int DEFAULT next_number())
CREATE FUNCTION list_invoices() RETURNS SETOF invoices LANGUAGE sql AS 'TABLE north.invoices'
CREATE FUNCTION describe(value numeric) RETURNS text RETURN 'numeric'
CREATE SEQUENCE south.numbers
CREATE TABLE labels (overload text DEFAULT describe(length('ab')), type_name text DEFAULT 'grade'::regtype::text,
  own_type text DEFAULT pg_typeof('low'::grade) = 'grade'::regtype, is_less bool DEFAULT (random() * 0, 1) <= (0, 1),
  number bigint DEFAULT nextval('south.num' || 'bers') * 0, has_relation bool DEFAULT ('south.num' || 'bers')::regclass IS NOT NULL)
CREATE FUNCTION describe(value int) RETURNS text RETURN 'integer'
CREATE UNIQUE INDEX ON payments (id) WHERE ROW(id, cents) <> ROW(1, 2::bigint)
CREATE VIEW swapped (id, rate, cents) AS SELECT id, cents, rate FROM payments
CREATE VIEW type_names AS SELECT 'grade'::regtype AS name, 'grade[]'::regtype AS array_name, 'next_number'::regproc AS routine
CREATE FUNCTION plan_payments(OUT month int, OUT amount numeric, principal numeric) RETURNS SETOF record
  LANGUAGE plpgsql AS 'BEGIN month := 1; amount := $3; RETURN NEXT; END'
# Whole rows have the present columns, and fields and stars those of the definition.
CREATE TABLE accounts (id int PRIMARY KEY, fax text, balance numeric, CHECK (accounts IS NOT NULL))
INSERT INTO accounts VALUES (1, 'f', 10)
CREATE FUNCTION list_accounts() RETURNS SETOF accounts LANGUAGE sql AS 'TABLE north.accounts'
CREATE FUNCTION get_balance(account accounts) RETURNS text RETURN account.balance || ' ' || (account).balance || ' ' || to_json($1)
CREATE FUNCTION count_accounts() RETURNS bigint RETURN (SELECT count(*) FROM (SELECT balance FROM accounts GROUP BY id) a)
CREATE VIEW documents AS SELECT to_json(a), get_balance(a), (a).balance, (SELECT to_json(f) FROM list_accounts() f) AS listed FROM accounts a
CREATE VIEW grouped AS SELECT a::text, count(*) FROM accounts a GROUP BY id
CREATE VIEW account_rows AS SELECT a AS account, NULL::accounts AS missing FROM accounts a
CREATE VIEW fields AS SELECT balance FROM (SELECT (account).balance FROM account_rows) s
ALTER TABLE accounts DROP fax
CREATE VIEW stars AS SELECT *, ROW(a.*)::text AS a, to_json(a), ROW((r.account).*)::text AS b FROM accounts a, account_rows r
CREATE VIEW field_stars AS SELECT (account).*, (SELECT json_agg(u) FROM unnest(ARRAY[account]) u WHERE balance > 0) FROM account_rows
ALTER TABLE accounts ADD is_frozen bool DEFAULT true; ALTER TABLE accounts RENAME balance TO booked
ALTER TABLE accounts DROP booked
# A view keeps its types.
CREATE TYPE south.rating AS ENUM ('low', 'high'); CREATE TYPE south.bounds AS (minimum int, maximum int); CREATE TABLE south.spans (a int, b int)
CREATE VIEW limits AS SELECT 'low'::rating < 'high'::rating AS is_ascending, ('(1,9)'::bounds).minimum, ('(1,2)'::spans).a
CREATE FUNCTION get_minimum() RETURNS int RETURN ('(1,9)'::bounds).minimum
CREATE TYPE rating AS ENUM ('high', 'low'); CREATE TYPE bounds AS (maximum int, minimum int); CREATE TABLE spans (b int, a int)
ALTER TABLE south.spans RENAME TO ranges
DROP TYPE south.rating
DROP TABLE ranges
CREATE TABLE cards (id int CHECK (north.cards.id > 0)); CREATE VIEW card_ids AS SELECT north.cards.id FROM cards; ALTER TABLE cards RENAME id TO number
SELECT north.c.number FROM cards c
SELECT missing.s.a FROM (SELECT 1 AS a) s
# These names have equal hashes.
CREATE DOMAIN code_an AS text; CREATE DOMAIN code_c0 AS int; CREATE TYPE pair_an AS (a code_c0); CREATE TYPE pair_c0 AS (b text, c code_an)
CREATE TABLE items_an (a code_an, b code_c0, c pair_an, d pair_c0[]); CREATE TABLE items_c0 (id int); INSERT INTO items_an VALUES ('x', 1, '(2)', '{"(y,z)"}')
# pg_dump restores a grant as its grantor.
CREATE ROLE manager; CREATE ROLE teller; GRANT USAGE ON SCHEMA north TO manager, teller; GRANT SELECT ON cards TO manager WITH GRANT OPTION
SET SESSION AUTHORIZATION manager; GRANT SELECT ON cards TO teller; RESET ALL; RESET ROLE; SELECT session_user, current_user
SET ROLE teller
SET SESSION AUTHORIZATION missing
SET SESSION AUTHORIZATION 'teller'; SELECT session_user, current_user, current_setting('is_superuser')
RESET SESSION AUTHORIZATION; SET search_path = north, south; SELECT session_user, current_user
# One composite output gives the function its fields, and a view's constructors get later columns.
CREATE FUNCTION get_bounds(OUT result south.bounds) LANGUAGE sql AS 'SELECT ROW(1, 9)::south.bounds'
CREATE TABLE fees (id int, note text); INSERT INTO fees VALUES (1, 'a')
CREATE FUNCTION list_fees() RETURNS TABLE (fee fees) LANGUAGE sql AS 'SELECT f FROM north.fees f'
CREATE FUNCTION format_fee(fee fees) RETURNS text LANGUAGE sql AS 'SELECT fee::text'
CREATE VIEW outputs AS SELECT *, to_json(f) FROM get_bounds(), list_fees() f
CREATE VIEW constructors AS SELECT ROW(1, 'a')::fees AS a, '(2,"b)")'::fees AS b, format_fee((3, 'c')) AS c, format_fee('(4,d)') AS d
ALTER TABLE fees ADD cents int
CREATE TABLE rates (legacy int, rate int, label text)
CREATE VIEW base_rates AS SELECT (ROW(1, next_number(), 'a')::rates).rate, '(1,2,"x y")'::rates AS literal, ARRAY[(1, 2, 'b')::rates] AS rates,
  '{"(1,2,c)",NULL}'::rates[] AS literals, ARRAY[(1, 2, 'd'), '(3,4,e)']::rates[] AS elements
ALTER TABLE rates DROP legacy, ADD note int
CREATE FUNCTION get_fee(VARIADIC numeric[]) RETURNS text RETURN 'variadic'; CREATE VIEW quoted AS SELECT get_fee(1.5) AS a, get_fee(1, 2) AS b
CREATE FUNCTION get_quote() RETURNS text RETURN get_fee(1.5)
CREATE FUNCTION get_fee(numeric) RETURNS text RETURN 'single'
# Defaults, and the checks of other tables, follow a row type.
CREATE TABLE tariffs (legacy int, id int, label text)
CREATE TABLE quotes (id int CHECK (id <> (ROW(0, 7, 'a')::tariffs).id), tariff text DEFAULT to_json(ROW(0, 1, 'a')::tariffs), literal text DEFAULT to_json('(0,2,b)'::tariffs))
CREATE FUNCTION format_tariff(tariff text = to_json(ROW(0, 3, 'c')::tariffs)) RETURNS text RETURN tariff
ALTER TABLE tariffs DROP legacy, ADD note text; ALTER TABLE tariffs RENAME label TO title; ALTER TABLE tariffs RENAME TO z_tariffs
DROP TABLE z_tariffs
CREATE TABLE north.index_pairs (a int, b int); CREATE TABLE north.index_links (x int, y int)
CREATE UNIQUE INDEX ON north.index_links ((ROW(x, y)::north.index_pairs))
ALTER TABLE north.index_pairs RENAME TO index_couples
ALTER TABLE north.index_couples ADD c text
# Probes
INSERT INTO north.index_links VALUES (1, 2), (1, 2)
INSERT INTO quotes VALUES (1) RETURNING *, format_tariff()
INSERT INTO quotes VALUES (7)
SELECT *, get_quote() FROM base_rates, quoted
SELECT * FROM outputs, constructors, list_fees() WITH ORDINALITY
SELECT relacl::text FROM pg_class WHERE relname = 'cards'
SELECT *, pg_typeof(b) = 'code_c0'::regtype, pg_typeof(a) = 'code_c0'::regtype FROM items_an
TABLE card_ids
SELECT *, count_accounts() FROM documents
SELECT * FROM grouped, account_rows, fields
SELECT * FROM stars, field_stars
ALTER TABLE accounts ADD note text; INSERT INTO accounts VALUES (2, 1, true)
ALTER TABLE accounts ADD note text; SELECT * FROM documents, stars, field_stars
SELECT *, get_minimum() FROM limits
INSERT INTO payments (id, cents) VALUES (2, 1000099)
INSERT INTO payments (id, cents) VALUES (2, 1) RETURNING *
INSERT INTO invoices DEFAULT VALUES; SELECT * FROM list_invoices()
INSERT INTO labels DEFAULT VALUES RETURNING *
TABLE swapped
TABLE type_names
SELECT * FROM plan_payments(1000)
SELECT attname, attisdropped FROM pg_attribute WHERE attrelid = 'payments'::regclass AND attnum > 0 AND NOT attisdropped
