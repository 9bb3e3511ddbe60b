CREATE SCHEMA shop
CREATE TABLE shop.orders (id int PRIMARY KEY)
CREATE TABLE shop.lines (total numeric(8, 2) GENERATED ALWAYS AS (price * quantity) STORED NOT NULL CHECK (total < 1000), id int PRIMARY KEY, price numeric, quantity int DEFAULT 1, order_id int REFERENCES shop.orders ON UPDATE CASCADE, code text, code_key text GENERATED ALWAYS AS (lower(code) || order_id::text) STORED UNIQUE, note text)
CREATE INDEX ON shop.lines (total)
INSERT INTO shop.orders VALUES (1), (2)
INSERT INTO shop.lines (id, price, order_id, code) VALUES (1, 2.505, 1, 'A'), (2, 7, 2, NULL)
CREATE FUNCTION shop.double_price() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note = coalesce(NEW.total::text, 'unset'); NEW.total = 5; NEW.price = 2 * NEW.price; RETURN NEW; END$$
CREATE FUNCTION shop.log_total() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO shop.orders VALUES (NEW.total); RETURN NULL; END$$
# Probes
SELECT * FROM shop.lines ORDER BY id
SELECT attname, attgenerated, atthasdef FROM pg_attribute WHERE attrelid = 'shop.lines'::regclass AND attnum > 0 ORDER BY attnum
SELECT column_name, column_default, is_generated, generation_expression IS NULL FROM information_schema.columns WHERE table_name = 'lines' ORDER BY ordinal_position
INSERT INTO shop.lines VALUES (DEFAULT, 3, 4, 5) RETURNING *
INSERT INTO shop.lines VALUES (1, 3, 4, 5)
INSERT INTO shop.lines OVERRIDING SYSTEM VALUE VALUES (1, 3, 4, 5)
INSERT INTO shop.lines (id, price) SELECT n, n FROM generate_series(3, 300) n; SELECT sum(total) FROM shop.lines
INSERT INTO shop.lines (id) VALUES (3)
INSERT INTO shop.lines (id, price) VALUES (3, 1000)
INSERT INTO shop.lines (id, price, order_id, code) VALUES (3, 1, 1, 'a')
INSERT INTO shop.lines (id, price, order_id, code) VALUES (3, 9, 1, 'a') ON CONFLICT (code_key) DO UPDATE SET quantity = excluded.total RETURNING *
INSERT INTO shop.lines (id, price) VALUES (1, 9), (3, 9) ON CONFLICT (id) DO UPDATE SET price = excluded.price; SELECT * FROM shop.lines ORDER BY id
UPDATE shop.lines SET quantity = quantity + 2 WHERE id = 1; SELECT * FROM shop.lines WHERE total > 7.5
UPDATE shop.lines SET note = 'n' WHERE id = 1; UPDATE shop.lines SET total = DEFAULT RETURNING total + id > 0; SELECT * FROM shop.lines ORDER BY id
UPDATE shop.lines SET total = 1
UPDATE shop.lines SET quantity = 500 WHERE id = 2
UPDATE shop.orders SET id = id + 10; SELECT code_key FROM shop.lines ORDER BY id
MERGE INTO shop.lines l USING (VALUES (2), (3)) v(id) ON l.id = v.id WHEN MATCHED THEN UPDATE SET quantity = 3 WHEN NOT MATCHED THEN INSERT (id, price) VALUES (v.id, 6); SELECT * FROM shop.lines ORDER BY id
CREATE TRIGGER t BEFORE INSERT OR UPDATE ON shop.lines FOR EACH ROW EXECUTE FUNCTION shop.double_price(); UPDATE shop.lines SET code = 'B' WHERE id = 1; INSERT INTO shop.lines (id, price) VALUES (3, 4); SELECT * FROM shop.lines ORDER BY id
CREATE TRIGGER t AFTER UPDATE OF total ON shop.lines FOR EACH ROW EXECUTE FUNCTION shop.log_total(); UPDATE shop.lines SET quantity = 4 WHERE id = 2; UPDATE shop.lines SET note = ''; SELECT * FROM shop.orders ORDER BY 1
ALTER TABLE shop.lines ADD half int GENERATED ALWAYS AS (price / 2) STORED; UPDATE shop.lines SET price = 40 WHERE id = 1; SELECT id, half FROM shop.lines ORDER BY id
ALTER TABLE shop.lines ADD bad int GENERATED ALWAYS AS (total) STORED
ALTER TABLE shop.lines ADD bad float8 GENERATED ALWAYS AS (random()) STORED
ALTER TABLE shop.lines ADD bad int DEFAULT 1 GENERATED ALWAYS AS (id) STORED
ALTER TABLE shop.lines ADD bad int GENERATED ALWAYS AS (id / 0) STORED
ALTER TABLE shop.lines ADD bad int GENERATED ALWAYS AS (id) STORED REFERENCES shop.orders ON DELETE SET NULL
ALTER TABLE shop.lines ALTER total SET DEFAULT 1
ALTER TABLE shop.lines ALTER price TYPE float8
ALTER TABLE shop.lines ALTER note TYPE int USING 4; UPDATE shop.lines SET price = 1; SELECT * FROM shop.lines ORDER BY id
ALTER TABLE shop.lines RENAME price TO cost; ALTER TABLE shop.lines DROP note; UPDATE shop.lines SET cost = 3; SELECT * FROM shop.lines ORDER BY id
ALTER TABLE shop.lines DROP price
ALTER TABLE shop.lines DROP price CASCADE; INSERT INTO shop.lines (id) VALUES (3); SELECT * FROM shop.lines ORDER BY id
ALTER TABLE shop.lines DROP total; UPDATE shop.lines SET price = 5000; SELECT * FROM shop.lines ORDER BY id
CREATE TABLE shop.keyed (a int, b int GENERATED ALWAYS AS (a + 1) STORED PRIMARY KEY); INSERT INTO shop.keyed VALUES (1), (5); UPDATE shop.keyed SET a = a + 10; SELECT * FROM shop.keyed WHERE b = 12
CREATE TABLE shop.parts (a int, b int GENERATED ALWAYS AS (a) STORED) PARTITION BY RANGE (b)
COPY shop.lines (total) FROM STDIN
