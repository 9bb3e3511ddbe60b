SET client_min_messages = warning
CREATE DOMAIN amount AS numeric(8,2) DEFAULT 0 NOT NULL CHECK (VALUE >= 0); CREATE DOMAIN fee amount CONSTRAINT small CHECK (VALUE < 100) CHECK (VALUE <> 13);
  CREATE DOMAIN code AS varchar(3) CHECK (VALUE ~ '^[A-Z]+$'); CREATE DOMAIN count AS bigint; CREATE DOMAIN pair AS int[] CHECK (cardinality(VALUE) = 2);
  CREATE TYPE state AS ENUM ('new', 'done'); CREATE DOMAIN open_state AS state DEFAULT 'new' CHECK (VALUE <> 'done'); CREATE DOMAIN flag AS bool CHECK (VALUE IS NOT NULL);
  CREATE DOMAIN past AS timestamptz CHECK (VALUE <= now()); CREATE TYPE price AS (value amount, currency code)
CREATE DOMAIN amount AS int
CREATE TABLE amount (a int)
CREATE DOMAIN wrong AS int PRIMARY KEY
CREATE DOMAIN wrong AS int NULL NOT NULL
CREATE DOMAIN wrong AS int CHECK (other > 0)
CREATE DOMAIN wrong AS int CHECK (VALUE)
CREATE DOMAIN wrong AS int DEFAULT 'x'
CREATE DOMAIN wrong AS int CONSTRAINT a CHECK (true) CONSTRAINT a CHECK (true)
CREATE DOMAIN wrong AS missing
CREATE TABLE wrong (id count GENERATED ALWAYS AS IDENTITY)
SELECT 1.005::amount, 'ABCD'::code, NULL::code, '{1,2}'::pair, ('{1,2}'::pair)[2], 'new'::open_state::text, 5::fee + 1, CAST('2020-01-01' AS past), 7::count::text
SELECT NULL::amount
SELECT NULL::fee
SELECT (-1)::fee
SELECT 13::fee
SELECT 1e7::amount
SELECT 'a'::code
SELECT '{1}'::pair
SELECT 'done'::open_state
SELECT NULL::flag
SELECT (now() + interval '1 day')::past
SELECT ARRAY[1, -1]::amount[]
SELECT '{A,b}'::code[]
SELECT '(,EUR)'::price
SELECT ROW(1, 'x')::price
SELECT (ROW(1, 'EUR')::price).*, ('{A,B}'::code[])[2]::text, '{"(1,A)"}'::price[]::text
SELECT {{-1}}::amount
SELECT {{1.239}}::amount
SELECT CASE WHEN i > 0 THEN i::amount END FROM generate_series(-1, 1) i
SELECT (-1)::amount WHERE false
SELECT true::flag AND NOT false::flag WHERE true::flag LIMIT 1::count
CREATE TABLE currencies (code code PRIMARY KEY); INSERT INTO currencies VALUES ('EUR'), ('USD');
  CREATE TABLE books (id count PRIMARY KEY, balance amount, fee fee DEFAULT 5, currency code REFERENCES currencies ON UPDATE CASCADE, hits count, state open_state);
  CREATE INDEX ON books (currency, balance); CREATE TABLE quotes (id int PRIMARY KEY, price price, codes code[], bounds pair)
INSERT INTO books (id, currency, hits) VALUES (1, 'EUR', 0), (2, 'USD', 0) RETURNING id, balance, fee, currency, hits, state::text
INSERT INTO books (id, balance) VALUES (3, NULL)
INSERT INTO books (id, balance) VALUES ({{3}}, {{-1}})
INSERT INTO books (id, currency) VALUES (3, 'EURO')
INSERT INTO books (id, balance) SELECT 3, -1
INSERT INTO books (id, balance) SELECT 3, -1 WHERE false
INSERT INTO books (id, balance) VALUES (1, -1) ON CONFLICT DO NOTHING
INSERT INTO books (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = books.balance - 1
UPDATE books SET balance = balance + 10.005, hits = hits + 1 WHERE id = 1
UPDATE books SET hits = hits + {{1}} WHERE id = {{1}}
UPDATE books SET balance = balance - {{11}} WHERE id = {{1}}
UPDATE books SET balance = -1 WHERE id = 9
UPDATE books SET balance = -1 WHERE id = 1
UPDATE books SET balance = nullif(balance, 0)
UPDATE books SET fee = DEFAULT, balance = DEFAULT WHERE id = 2 RETURNING id, balance, fee, currency, hits, state::text
UPDATE currencies SET code = 'CHF' WHERE code = 'USD'; SELECT id, currency FROM books
COPY books (id, balance) FROM STDIN <<< 3<TAB>-1<LF>
COPY books (id, balance) FROM STDIN <<< 3<TAB>\N<LF>
COPY books (id, currency) FROM STDIN <<< 3<TAB>EUR<LF>
COPY quotes FROM STDIN <<< 1<TAB>(-1,EUR)<TAB>\N<TAB>\N<LF>
COPY quotes FROM STDIN <<< 1<TAB>\N<TAB>{a}<TAB>\N<LF>
COPY quotes FROM STDIN <<< 1<TAB>(1,EUR)<TAB>{A,NULL}<TAB>{1,2}<LF>
UPDATE quotes SET bounds = bounds || 3
UPDATE quotes SET codes = ARRAY['x']
SELECT price::text, codes::text, bounds, to_jsonb(q), unnest(bounds), 'A' = ANY (codes) FROM quotes q
SELECT id FROM books WHERE currency = 'x' OR balance = -1 OR currency IN ('y', 'EUR') OR balance BETWEEN -5 AND -4 OR id = ANY ('{7}')
SELECT coalesce(currency, 'x'), greatest(balance, -1), CASE id WHEN 1 THEN balance ELSE -1 END, -balance, currency || 'x', nullif(balance, 0), state::state::text FROM books
SELECT sum(balance), max(currency), avg(fee), array_agg(id ORDER BY id)::text, string_agg(currency, 'x' ORDER BY id), min(state::state)::text, sum(hits) FROM books
SELECT lag(fee) OVER (ORDER BY id) + 0, sum(balance) OVER (ORDER BY balance RANGE 200 PRECEDING), lead(fee, 1, 500) OVER (ORDER BY id) FROM books
SELECT balance FROM books UNION SELECT -1 UNION ALL SELECT NULL
SELECT id, b.balance FROM (VALUES (1), (9)) v (id) FULL JOIN books b USING (id)
SELECT currency, balance, count(*) FROM books GROUP BY ROLLUP (currency, balance)
SELECT (SELECT balance FROM books WHERE id = 9), balance IN (SELECT -1), ARRAY[balance, -1] FROM books
SELECT pg_typeof(balance), pg_typeof(balance + 1), pg_typeof(coalesce(fee, fee)), pg_typeof(coalesce(fee, 1)), pg_typeof(ARRAY[fee]), pg_typeof(nullif(fee, 1)) FROM books WHERE id = 1
SELECT pg_typeof(max(fee)), pg_typeof(sum(fee)), pg_typeof(array_agg(fee)), pg_typeof(min(currency)), pg_typeof(min(id)), 'fee'::regtype, 'fee[]'::regtype FROM books
CREATE FUNCTION halve(a amount) RETURNS fee LANGUAGE sql AS 'SELECT a / 2'; CREATE FUNCTION halve(a numeric) RETURNS text LANGUAGE sql AS $$ SELECT 'base' $$;
  CREATE FUNCTION charge(a amount, OUT rest amount) LANGUAGE plpgsql AS $$ DECLARE f fee := 1; c books.currency%TYPE; BEGIN f := a / 10; c := 'EUR'; rest := a - 20; END $$;
  CREATE FUNCTION negate(a numeric) RETURNS amount LANGUAGE plpgsql AS $$ BEGIN RETURN -a; END $$
SELECT halve(10::amount), halve(10.0), halve(1::fee), charge(25), negate(-1)
SELECT halve(26::amount)
SELECT charge(-1)
SELECT charge(NULL)
SELECT charge(1)
SELECT charge(130)
SELECT negate(1)
SELECT negate(NULL)
DO $$ DECLARE a amount; BEGIN END $$
DO $$ DECLARE a amount := 1; BEGIN SELECT 1 INTO a WHERE false; END $$
DO $$ DECLARE b books; BEGIN SELECT * INTO b FROM books WHERE id = 1; b.fee := 13; END $$
DO $$ DECLARE name text; BEGIN PERFORM 100::fee; EXCEPTION WHEN check_violation THEN GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME; RAISE WARNING '% %', name, SQLERRM; END $$
CREATE FUNCTION take_fee() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.balance := NEW.balance - NEW.fee; RETURN NEW; END $$;
  CREATE TRIGGER take_fee BEFORE UPDATE OF hits ON books FOR EACH ROW WHEN (NEW.balance >= 0::amount) EXECUTE FUNCTION take_fee()
UPDATE books SET hits = 9 WHERE id = 2
UPDATE books SET hits = 9 WHERE id = 1 RETURNING id, balance, fee, currency, hits, state::text
PREPARE echo (fee) AS SELECT $1 + 0; EXECUTE echo (1)
EXECUTE echo (13)
CREATE VIEW fees AS SELECT id, fee, 50::fee AS cap FROM books; CREATE TABLE copies AS SELECT id, fee FROM books
UPDATE copies SET fee = 13
DROP TABLE quotes; DROP TYPE price
DO $$ BEGIN ALTER DOMAIN amount ADD CONSTRAINT positive CHECK (VALUE > 0); EXCEPTION WHEN integrity_constraint_violation THEN RAISE WARNING '%', SQLSTATE; END $$
ALTER DOMAIN fee ADD CONSTRAINT tiny CHECK (VALUE < 5) NOT VALID; UPDATE books SET currency = 'EUR'; SELECT fee FROM books
DO $$ BEGIN PERFORM cap::text FROM fees; EXCEPTION WHEN check_violation THEN RAISE WARNING 'rejected'; END $$
EXECUTE echo (6)
INSERT INTO books (id) VALUES (4)
DO $$ BEGIN ALTER DOMAIN fee VALIDATE CONSTRAINT tiny; EXCEPTION WHEN integrity_constraint_violation THEN RAISE WARNING '%', SQLSTATE; END $$
UPDATE books SET fee = 4; UPDATE copies SET fee = 1; ALTER DOMAIN fee VALIDATE CONSTRAINT tiny; ALTER DOMAIN fee RENAME CONSTRAINT tiny TO least
SELECT conname, convalidated, contypid::regtype, conrelid, connamespace FROM pg_constraint WHERE contypid IN ('fee'::regtype, 'amount'::regtype)
ALTER DOMAIN fee DROP CONSTRAINT tiny
ALTER DOMAIN fee DROP CONSTRAINT IF EXISTS tiny; ALTER DOMAIN fee DROP CONSTRAINT least; TABLE fees; EXECUTE echo (6); DEALLOCATE echo
DO $$ BEGIN ALTER DOMAIN count SET NOT NULL; EXCEPTION WHEN integrity_constraint_violation THEN RAISE WARNING '%', SQLSTATE; END $$
ALTER DOMAIN count ADD CHECK (VALUE < 50); UPDATE books SET id = id + 49
ALTER DOMAIN state SET NOT NULL
ALTER DOMAIN amount SET DEFAULT 7; ALTER DOMAIN amount DROP NOT NULL; INSERT INTO books (id, fee) VALUES (4, NULL) RETURNING id, balance, fee, currency, hits, state::text
DO $$ BEGIN ALTER DOMAIN amount SET NOT NULL; EXCEPTION WHEN integrity_constraint_violation THEN RAISE WARNING '%', SQLSTATE; END $$
DELETE FROM books WHERE id = 4; ALTER DOMAIN amount DROP DEFAULT; INSERT INTO books (id) VALUES (4) RETURNING balance; DELETE FROM books WHERE id = 4
ALTER TYPE state ADD VALUE 'held'
UPDATE books SET state = 'held' WHERE id = 1 RETURNING state::text
ALTER TABLE copies ADD checked flag
ALTER TABLE copies ADD label code DEFAULT 'x'
ALTER TABLE copies ADD label code, ADD checked flag DEFAULT true, ADD due past DEFAULT '2020-01-01', ADD state open_state; SELECT id, label, checked, due, state::text FROM copies
ALTER TABLE copies ALTER checked DROP DEFAULT; INSERT INTO copies (id) VALUES (8)
ALTER TABLE copies DROP checked; INSERT INTO copies (id) VALUES (8)
CREATE TABLE marks (id int); ALTER TABLE marks ADD checked flag; INSERT INTO marks VALUES (1, false); TABLE marks
INSERT INTO marks VALUES (2)
ALTER TABLE copies ALTER id TYPE amount USING -id
ALTER TABLE copies ALTER id TYPE amount, ALTER fee TYPE numeric; UPDATE copies SET fee = -1 RETURNING id, fee
CREATE TABLE links (currency code DEFAULT 'EUR' REFERENCES currencies ON DELETE SET NULL); INSERT INTO links VALUES ('CHF');
  UPDATE copies SET label = 'A'; ALTER DOMAIN code SET NOT NULL
DELETE FROM currencies WHERE code = 'CHF'
COMMENT ON DOMAIN fee IS 'Charge'; ALTER DOMAIN fee OWNER TO muro; SELECT obj_description('fee'::regtype, 'pg_type')
SELECT typname, typtype, typcategory, format_type(typbasetype, typtypmod), typnotnull, typelem FROM pg_type WHERE typname IN ('amount', 'fee', 'pair', 'open_state', 'code')
SELECT attname, format_type(atttypid, atttypmod), atthasdef FROM pg_attribute WHERE attrelid = 'books'::regclass AND attnum > 0
SELECT column_name::text, data_type::text, domain_name::text, is_nullable::text, character_maximum_length::int, numeric_scale::int, udt_name::text
  FROM information_schema.columns WHERE table_name = 'books' AND column_name <> 'fee'
SELECT domain_name::text, data_type::text FROM information_schema.domains WHERE domain_schema = 'public' AND domain_name <> 'fee'
DROP DOMAIN flag
DROP DOMAIN state
DROP DOMAIN missing
DROP TABLE books, copies, marks, links, currencies CASCADE; DROP FUNCTION take_fee, halve(amount), halve(numeric), charge(amount)
DROP DOMAIN amount
DROP TYPE state
DROP DOMAIN IF EXISTS fee, missing, code, count, pair, flag, past; DROP TYPE open_state, state; DROP DOMAIN amount CASCADE
