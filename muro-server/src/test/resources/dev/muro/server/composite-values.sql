# Literals read the session's settings.
CREATE TYPE booking AS (booked_at timestamptz, value_date date, note text)
CREATE TYPE batch AS (first booking, days date[])
SET TimeZone = 'Europe/Berlin'
CREATE TABLE postings (id int PRIMARY KEY, booking booking DEFAULT '(2027-01-02 10:00,01/02/2027,it''s)')
CREATE VIEW fixed_bookings AS SELECT '(2027-01-02 10:00,01/02/2027,it''s)'::booking
INSERT INTO postings VALUES (1, '(2027-01-02 10:00,01/02/2027,)'), (2, {{(2027-01-02 10:00,01/02/2027,)}})
SELECT ('(now,today,)'::booking).booked_at = now(), ('(now,today,)'::booking).value_date = current_date
SELECT '{"(2027-01-02 10:00,01/02/2027,)"}'::booking[], '("(2027-01-02 10:00,,)",{01/02/2027})'::batch
SELECT ROW(timestamptz '2027-01-02 10:00+00', 1)::text, ARRAY[ROW(timestamptz '2027-01-02 10:00+00')]::text
SELECT '(2027-01-02 10:00,01/02/2027,)'::text::booking, booking::text, concat(booking), to_json(booking) FROM postings
SET TimeZone = 'UTC'
INSERT INTO postings VALUES (3)
SELECT * FROM postings, fixed_bookings
CREATE INDEX ON postings ((booking::text))
DROP VIEW fixed_bookings; DROP TABLE postings; DROP TYPE batch; DROP TYPE booking
# Anonymous records keep the values of their fields.
CREATE TABLE rates (id int PRIMARY KEY, fee numeric(8, 2), rate numeric(8, 5), code varchar(2), day date, at timestamp)
INSERT INTO rates VALUES (1, 2.50, 0.03125, 'ab', '2027-01-02', '2027-01-02 10:30'), (2, 0.03, 0.03125, NULL, NULL, NULL)
SELECT to_json(ARRAY[ROW('fee', 0), ROW('interest', 12.75)]), ARRAY[ROW(12.75), ROW(1)], ARRAY[ROW(1), ROW(5000000000)]
SELECT ARRAY[ROW(fee, code, day), ROW(rate, 'long'::varchar(9), at)], ARRAY[ROW(ROW(fee)), ROW(ROW(rate))] FROM rates
SELECT ROW(id, fee, day) FROM rates UNION ALL SELECT ROW(rate, rate, at) FROM rates UNION ALL SELECT ROW(true, 'x'::text, 1.5::float8)
SELECT ROW(fee) FROM rates EXCEPT SELECT ROW(rate) FROM rates
SELECT lag(ROW(fee), 1, ROW(rate)) OVER (ORDER BY id), CASE id WHEN 1 THEN ROW(rate) ELSE ROW(fee) END FROM rates
SELECT ARRAY[ROW(id)] || ROW(rate), ARRAY[ROW(fee)] || ARRAY[ROW(rate)], ARRAY[ROW(day)] || ROW(at), greatest(ROW(fee), ROW(rate)) FROM rates
SELECT coalesce(r, ROW(0.125)) FROM (VALUES (ROW(1)), (NULL), (ROW(2))) v (r)
WITH RECURSIVE steps (n, path) AS (SELECT 1, ARRAY[ROW(0)] UNION ALL SELECT n + 1, path || ROW(n + 0.5) FROM steps WHERE n < 3) TABLE steps
WITH RECURSIVE steps (n, last) AS (SELECT 1, ROW(fee) FROM rates UNION ALL SELECT n + 1, ROW(0.125) FROM steps WHERE n < 2) TABLE steps
DROP TABLE rates
# The alias of a scalar function is its value, and that of any other item a row.
CREATE FUNCTION list_ids() RETURNS TABLE (account_id int) LANGUAGE sql AS 'VALUES (7), (8)'
SELECT jsonb_agg(ids), string_agg(ids::text, ','), sum(ids + 1), json_agg(ids.*) FROM list_ids() ids
SELECT item, to_json(numbered) FROM unnest(ARRAY[7]) item (id), unnest(ARRAY[8]) WITH ORDINALITY numbered
SELECT item, other, item ->> 'a' FROM jsonb_array_elements('[{"a": 1}]') item (document), jsonb_array_elements('[2]') other
SELECT to_json(t), to_json(item) FROM (SELECT 1 AS value) t LEFT JOIN unnest(ARRAY[7]) item (id) ON false
DROP FUNCTION list_ids
# Results with one field, overloads, and comparisons of stars.
CREATE TABLE codes (code text PRIMARY KEY); INSERT INTO codes VALUES ('XA'); CREATE TYPE counter AS (value int); CREATE TYPE box2 AS (content counter)
CREATE FUNCTION list_codes() RETURNS SETOF codes LANGUAGE sql AS 'SELECT c FROM codes c'
CREATE FUNCTION create_counter() RETURNS counter RETURN ROW(0)::counter
CREATE FUNCTION wrap_field() RETURNS box2 LANGUAGE sql AS 'SELECT create_counter()'
CREATE FUNCTION wrap_whole() RETURNS box2 LANGUAGE sql AS 'SELECT ROW(create_counter())::box2'
SELECT code, to_json(c), create_counter(), wrap_field(), wrap_whole() FROM list_codes() c
SELECT to_json(c), (c).renamed, c.* IS NULL, c.*::text FROM codes c (renamed)
CREATE FUNCTION describe(codes) RETURNS text RETURN 'codes'; CREATE FUNCTION describe(counter) RETURNS text RETURN 'counter'
CREATE FUNCTION describe(numeric) RETURNS text RETURN 'one'; CREATE FUNCTION describe(VARIADIC numeric[]) RETURNS text RETURN 'many'
CREATE FUNCTION describe(text) RETURNS text RETURN 'text'
SELECT describe(c), describe(create_counter()), describe(10), describe(10.5), describe(1, 2), describe(VARIADIC ARRAY[1.5]), describe('x') FROM codes c
DROP FUNCTION list_codes, create_counter, wrap_field, wrap_whole, describe(codes), describe(counter), describe(numeric), describe(numeric[]), describe(text)
DROP TABLE codes; DROP TYPE box2; DROP TYPE counter
CREATE TABLE rates (id int, rate numeric); INSERT INTO rates VALUES (1, NULL), (2, 1.5)
SELECT a.id, b.id, ROW(a.*) = ROW(b.*), ROW(a.*) <> ROW(b.*), ROW(a.*) <= ROW((b).*), ROW(a.*) = (1, NULL), a = b FROM rates a, rates b
SELECT a.id, ROW(b.*) IS DISTINCT FROM ROW(NULL::int, NULL::numeric), ROW(a.*) IN (SELECT * FROM rates), ROW(a.*) IN ((1, 2), (2, 1.5))
  FROM rates a LEFT JOIN rates b ON false
DROP TABLE rates
# Whole rows in checks and triggers follow their table.
CREATE TABLE owners (id int PRIMARY KEY, fax text, code varchar(2), CHECK (owners IS NOT NULL), CHECK (owners::text NOT LIKE '%bad%'),
  CHECK (to_jsonb(owners) ->> 'label' IS DISTINCT FROM 'no')); INSERT INTO owners VALUES (1, 'f', 'a')
CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION USING ERRCODE = TG_ARGV[0]; END $$
ALTER TABLE owners ADD country text
INSERT INTO owners VALUES (2, 'f', 'a', NULL)
INSERT INTO owners VALUES (2, 'f', 'a', 'bad')
ALTER TABLE owners DROP fax; ALTER TABLE owners RENAME country TO label; UPDATE owners SET label = 'x'
ALTER TABLE owners ALTER code TYPE varchar(9)
INSERT INTO owners VALUES (2, 'a', 'no')
INSERT INTO owners VALUES (2, 'a bad', 'x')
INSERT INTO owners VALUES (2, 'long', 'x')
CREATE TABLE payments (id int, legacy int, amount int, fee int)
CREATE TRIGGER large AFTER INSERT ON payments FOR EACH ROW WHEN ((NEW).amount > 100) EXECUTE FUNCTION announce('22001')
CREATE TRIGGER whole AFTER INSERT ON payments FOR EACH ROW WHEN (NEW IS NOT NULL) EXECUTE FUNCTION announce('22002')
ALTER TABLE payments DROP amount
ALTER TABLE payments DROP legacy, ADD note text
INSERT INTO payments VALUES (1, 500, 5)
INSERT INTO payments VALUES (1, 5, 500)
INSERT INTO payments VALUES (1, 5, 500, 'x')
DO $$ DECLARE old payments; fee int; BEGIN SELECT * INTO old FROM payments; ALTER TABLE payments DROP id;
  EXECUTE 'SELECT ($1).fee' INTO fee USING old; INSERT INTO payments (fee) VALUES (fee); END $$; TABLE payments
DROP TABLE owners, payments; DROP FUNCTION announce
# Drivers find the fields of a type through its relation.
CREATE TYPE amount AS (cents bigint); CREATE TABLE fees (id int, fax text, fee amount); ALTER TABLE fees DROP fax; CREATE VIEW fee_ids AS SELECT id FROM fees
SELECT typname, typtype, format_type(typarray, NULL), attname, format_type(atttypid, NULL) FROM pg_type t JOIN pg_class c ON reltype = t.oid AND typrelid = c.oid
  JOIN pg_attribute ON attrelid = c.oid WHERE typname IN ('amount', 'fees', 'fee_ids') AND attnum > 0 AND NOT attisdropped
DROP VIEW fee_ids; DROP TABLE fees; DROP TYPE amount
# Where the checks of domains run.
CREATE DOMAIN total AS numeric NOT NULL; CREATE DOMAIN code AS varchar(3); CREATE DOMAIN quantity AS int
CREATE TABLE stock (id int PRIMARY KEY, n int, total total, q quantity); INSERT INTO stock VALUES (1, -1, 0, -1), (2, -2, 0, -2); CREATE TABLE shelf (n int); INSERT INTO shelf VALUES (-1), (-2)
DO $$ DECLARE t total := 0; BEGIN SELECT total INTO t FROM stock WHERE false; END $$
DO $$ DECLARE t total := 0; BEGIN FOR t IN SELECT total FROM stock WHERE false LOOP END LOOP; END $$
DO $$ DECLARE r record; n int := 1; BEGIN SELECT * INTO r FROM stock WHERE false; SELECT id INTO n FROM stock WHERE false; ASSERT r.total IS NULL AND n IS NULL; END $$
SELECT {{ABCDEF}}::code
SELECT {{ABC}}::code, 'ABCDEF'::code
SELECT '{ABCDEF}'::code[]::text
PREPARE to_code AS SELECT $1::code
EXECUTE to_code ('ABCDEF')
DEALLOCATE to_code; CREATE INDEX ON shelf ((n::quantity)); CREATE INDEX ON shelf (n) WHERE n::quantity > -9
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END $$
CREATE TRIGGER keep_row BEFORE UPDATE OR DELETE ON stock FOR EACH ROW EXECUTE FUNCTION keep_row(); ALTER DOMAIN quantity ADD CHECK (VALUE > 0) NOT VALID
UPDATE stock SET n = 0; DELETE FROM stock WHERE id = 1; DELETE FROM shelf WHERE n = -1; UPDATE shelf SET n = 2
UPDATE stock SET q = -3
INSERT INTO shelf VALUES (-1)
DROP TABLE stock, shelf; DROP FUNCTION keep_row; DROP DOMAIN total, code, quantity
CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE TYPE item AS (count positive); CREATE TABLE orders (line item, lines item[])
INSERT INTO orders (line) VALUES ({{(-1)}})
INSERT INTO orders (lines) SELECT ARRAY[{{(0)}}::item]
INSERT INTO orders (line) VALUES ({{(1)}})
DROP TABLE orders; DROP TYPE item; DROP DOMAIN positive
# Records keep the names of their fields.
SELECT to_json(r) FROM (SELECT s FROM (SELECT 1 a) s UNION ALL SELECT s FROM (SELECT 2.5 b) s) q (r)
SELECT to_json(ARRAY[s, t]), to_json(CASE WHEN a > 1 THEN s ELSE t END) FROM (SELECT 1 a) s, (SELECT 'x'::text b) t
# Fields of other rows than OLD and NEW, stars in VALUES, and missing fields.
CREATE TABLE payments (id int, legacy int, amount int, fee int); INSERT INTO payments VALUES (1, 0, 5, 5)
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
CREATE TRIGGER large BEFORE UPDATE ON payments FOR EACH ROW WHEN ((coalesce(NEW, OLD)).amount > 100 OR NEW = ROW(1, 0, 7, 7)::payments) EXECUTE FUNCTION skip_row()
ALTER TABLE payments DROP legacy
ALTER TABLE payments DROP amount
UPDATE payments SET amount = 500; UPDATE payments SET fee = 500; UPDATE payments SET amount = 7, fee = 7
SELECT v.* FROM payments p, LATERAL (VALUES (p.*), (2, 2, 2), ((p).*)) v
CREATE DOMAIN required AS int NOT NULL; CREATE TYPE entry AS (code text, amount required); CREATE DOMAIN price AS numeric(6, 2)
DO $$ DECLARE e entry := ('a', 1); BEGIN SELECT 'x' INTO e; END $$
PREPARE rounded AS SELECT $1::price, $1 + 0; EXECUTE rounded (1.239); DEALLOCATE rounded
DROP TABLE payments; DROP FUNCTION skip_row; DROP TYPE entry; DROP DOMAIN required, price
