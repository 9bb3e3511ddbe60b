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
# Probes
INSERT INTO payments (id, cents) VALUES (2, 1000099)
INSERT INTO payments (id, cents) VALUES (2, 1) RETURNING *
INSERT INTO invoices DEFAULT VALUES; SELECT * FROM list_invoices()
INSERT INTO labels DEFAULT VALUES RETURNING *
TABLE swapped
TABLE type_names
SELECT * FROM plan_payments(1000)
SELECT attname, attisdropped FROM pg_attribute WHERE attrelid = 'payments'::regclass AND attnum > 0 AND NOT attisdropped
