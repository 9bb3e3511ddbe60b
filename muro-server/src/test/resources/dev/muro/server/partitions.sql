CREATE SCHEMA north
CREATE TABLE north.accounts (id int PRIMARY KEY)
INSERT INTO north.accounts VALUES (1), (2), (3)
CREATE TABLE north.postings (account int NOT NULL REFERENCES north.accounts, id int, day date, amount int DEFAULT 5 CHECK (amount > 0), PRIMARY KEY (account, id, day)) PARTITION BY RANGE (day)
INSERT INTO north.postings VALUES (1, 1, '2024-01-01')
CREATE TABLE north.january PARTITION OF north.postings FOR VALUES FROM ('2024-01-01') TO ('2024-02-01')
CREATE TABLE north.march PARTITION OF north.postings FOR VALUES FROM ('2024-03-01') TO ('2024-04-01')
INSERT INTO north.postings VALUES (1, 1, '2024-02-01')
CREATE INDEX by_amount ON north.postings (amount)
CREATE TABLE north.february (account int NOT NULL, id int NOT NULL, day date NOT NULL, amount int CONSTRAINT postings_amount_check CHECK (amount > 0))
INSERT INTO north.february VALUES (1, 100, '2024-02-10', 7), (2, 101, '2024-02-29', 8)
ALTER TABLE north.postings ATTACH PARTITION north.february FOR VALUES FROM ('2024-02-01') TO ('2024-02-20')
ALTER TABLE north.postings ATTACH PARTITION north.february FOR VALUES FROM ('2024-02-01') TO ('2024-03-01')
INSERT INTO north.postings SELECT n % 3 + 1, n, date '2024-01-01' + n * 3, n + 1 FROM generate_series(0, 29) n
CREATE TABLE north.spare PARTITION OF north.postings FOR VALUES FROM ('2024-04-01') TO ('2024-05-01')
INSERT INTO north.spare VALUES (1, 200, '2024-04-02')
ALTER TABLE north.postings DETACH PARTITION north.spare
CREATE TABLE north.scores (points int, name text, id serial, UNIQUE (name, points)) PARTITION BY RANGE (points)
CREATE TABLE north.other PARTITION OF north.scores DEFAULT
INSERT INTO north.scores (points, name) VALUES (NULL, 'a'), (0, 'b'), (15, 'c')
CREATE TABLE north.low PARTITION OF north.scores FOR VALUES FROM (MINVALUE) TO (1)
CREATE TABLE north.low PARTITION OF north.scores FOR VALUES FROM (MINVALUE) TO (-1)
CREATE TABLE north.middle PARTITION OF north.scores FOR VALUES FROM (1) TO (10)
CREATE TABLE north.high PARTITION OF north.scores FOR VALUES FROM (20) TO (MAXVALUE)
INSERT INTO north.scores (points, name) VALUES (-5, 'd'), (1, 'e'), (10, 'f'), (20, 'g'), (2147483647, 'h')
CREATE TABLE north.log (id serial, entry text); CREATE FUNCTION north.note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO north.log (entry) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, TG_RELID::regclass, OLD.day, NEW.day)); IF TG_WHEN = 'BEFORE' AND NEW.amount = 999 AND TG_OP = 'INSERT' THEN NEW.day := '2024-03-03'; END IF; IF TG_OP = 'DELETE' THEN RETURN CASE WHEN OLD.id <> 3 THEN OLD END; END IF; RETURN NEW; END $$
# Probes
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relnamespace = 'north'::regnamespace AND relkind IN ('r', 'p', 'v')
SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid WHERE relkind = 'r'
SELECT relid::text FROM pg_partition_ancestors('north.march')
SELECT account, id, day, amount FROM north.postings
SELECT account, id, day, amount FROM north.february
SELECT count(*), max(january.day) FROM north.january LEFT JOIN north.march m USING (account) WHERE m.amount = 25
SELECT a.id, s.id FROM north.accounts a LEFT JOIN north.march s ON s.account = a.id AND s.id = 1
SELECT id FROM north.march WHERE account = 1 ORDER BY day DESC LIMIT 2 FOR UPDATE
TABLE north.spare
TABLE north.other
TABLE north.low
TABLE north.high
INSERT INTO north.postings VALUES (1, 500, '2024-04-02')
INSERT INTO north.postings VALUES (1, 100, '2024-02-10')
INSERT INTO north.postings VALUES (4, 500, '2024-02-10')
INSERT INTO north.january VALUES (1, 500, '2024-02-10', 1)
INSERT INTO north.other VALUES (5, 'x')
INSERT INTO north.scores (points, name) VALUES (1, 'e')
INSERT INTO north.january VALUES (1, 0, '2024-01-01', 9) ON CONFLICT (account, id, day) DO UPDATE SET amount = january.amount + excluded.amount RETURNING amount
UPDATE north.postings SET day = day + 31 WHERE id < 3; SELECT id FROM north.february
UPDATE north.postings SET day = '2025-01-01' WHERE id = 3
UPDATE north.january SET day = '2024-02-01' WHERE id = 3
UPDATE north.january SET amount = amount + 1 WHERE account = 1; SELECT sum(amount) FROM north.postings
UPDATE north.march SET amount = amount + 1 WHERE account = 1 AND id = 0 AND day = '2024-01-01'
DELETE FROM north.january WHERE account = 2; SELECT count(*) FROM north.postings
DELETE FROM north.other; TABLE north.scores
DELETE FROM north.accounts WHERE id = 3
LOCK north.january
DELETE FROM ONLY north.january WHERE id < 3; SELECT id FROM ONLY north.january
TRUNCATE north.january; INSERT INTO north.postings VALUES (1, 0, '2024-01-01'); SELECT id FROM north.postings WHERE amount < 20
TRUNCATE north.postings; INSERT INTO north.postings VALUES (1, 0, '2024-01-01'); TABLE north.january
TRUNCATE north.other; TABLE north.scores
DROP TABLE north.february; SELECT id FROM north.postings WHERE amount < 20
DROP TABLE north.february; INSERT INTO north.postings VALUES (1, 500, '2024-02-10')
DROP TABLE north.middle; INSERT INTO north.scores VALUES (1, 'e', 0); TABLE north.other
DROP TABLE north.other, north.low; INSERT INTO north.scores VALUES (NULL, 'x')
DROP TABLE north.scores, north.low; SELECT to_regclass('north.high')::text
DROP VIEW north.january
CREATE OR REPLACE VIEW north.january AS SELECT 1 AS partition
ALTER TABLE north.postings DETACH PARTITION north.january; INSERT INTO north.january VALUES (1, 500, '2030-01-01'); SELECT id FROM north.january WHERE amount < 9
ALTER TABLE north.postings DETACH PARTITION north.january; INSERT INTO north.january VALUES (1, 0, '2024-01-01')
ALTER TABLE north.postings DETACH PARTITION north.january; SELECT count(*) FROM north.postings
ALTER TABLE north.scores DETACH PARTITION north.other; TABLE north.other
ALTER TABLE north.postings DETACH PARTITION north.low
ALTER TABLE north.postings ATTACH PARTITION north.spare FOR VALUES FROM ('2024-04-01') TO (MAXVALUE); SELECT max(id) FROM north.postings
ALTER TABLE north.postings ATTACH PARTITION north.accounts DEFAULT
CREATE TABLE north.overlap PARTITION OF north.postings FOR VALUES FROM ('2024-03-31') TO ('2024-05-01')
CREATE TABLE north.empty PARTITION OF north.postings FOR VALUES FROM ('2024-06-01') TO ('2024-06-01')
CREATE TABLE north.second PARTITION OF north.scores DEFAULT
CREATE TABLE north.child PARTITION OF north.accounts DEFAULT
CREATE TABLE north.march PARTITION OF north.postings DEFAULT
CREATE TABLE IF NOT EXISTS north.march PARTITION OF north.postings DEFAULT
CREATE TABLE north.keyed (id int PRIMARY KEY, day date) PARTITION BY RANGE (day)
CREATE UNIQUE INDEX ON north.postings (id)
ALTER TABLE north.scores DROP COLUMN points
ALTER TABLE north.postings ALTER COLUMN day TYPE timestamp
ALTER TABLE north.postings ADD COLUMN note text DEFAULT 'n'; SELECT id, note FROM north.march
ALTER TABLE north.postings RENAME TO entries; SELECT count(*) FROM north.march
DELETE FROM north.other; ALTER TABLE north.scores ADD PRIMARY KEY (points); INSERT INTO north.scores VALUES (3, 'x', 0); TABLE north.middle
DELETE FROM north.other; INSERT INTO north.scores VALUES (1, 'x'); ALTER TABLE north.scores ADD PRIMARY KEY (points)
CREATE ROLE visitor; GRANT USAGE, CREATE ON SCHEMA north TO visitor; SET ROLE visitor; TABLE north.march
CREATE ROLE visitor; GRANT USAGE, CREATE ON SCHEMA north TO visitor; SET ROLE visitor; TRUNCATE north.march
CREATE ROLE visitor; GRANT USAGE, CREATE ON SCHEMA north TO visitor; SET ROLE visitor; DROP TABLE north.march
CREATE ROLE visitor; GRANT USAGE, CREATE ON SCHEMA north TO visitor; SET ROLE visitor; CREATE TABLE north.rest PARTITION OF north.postings DEFAULT
CREATE ROLE visitor; GRANT USAGE, CREATE ON SCHEMA north TO visitor; SET ROLE visitor; ALTER TABLE north.postings DETACH PARTITION north.march
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON north.postings FOR EACH ROW EXECUTE FUNCTION north.note(); CREATE TRIGGER b AFTER INSERT OR UPDATE OF amount OR DELETE ON north.postings FOR EACH ROW EXECUTE FUNCTION north.note(); CREATE TRIGGER c AFTER UPDATE ON north.postings FOR EACH ROW EXECUTE FUNCTION north.note(); CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE ON north.postings FOR EACH STATEMENT EXECUTE FUNCTION north.note(); INSERT INTO north.postings VALUES (1, 300, '2024-01-05'), (1, 301, '2024-03-05'); INSERT INTO north.march VALUES (1, 302, '2024-03-06'); DELETE FROM north.march WHERE id = 302; UPDATE north.march SET amount = 2 WHERE id = 301; SELECT string_agg(entry, ', ' ORDER BY id) FROM north.log
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON north.postings FOR EACH ROW EXECUTE FUNCTION north.note(); CREATE TRIGGER b AFTER INSERT OR UPDATE OF amount OR DELETE ON north.postings FOR EACH ROW EXECUTE FUNCTION north.note(); CREATE TRIGGER c AFTER UPDATE ON north.postings FOR EACH ROW EXECUTE FUNCTION north.note(); CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE ON north.postings FOR EACH STATEMENT EXECUTE FUNCTION north.note(); UPDATE north.postings SET day = day + 1 WHERE id = 1; UPDATE north.postings SET day = '2024-03-09' WHERE id = 1; UPDATE north.postings SET day = '2024-03-09' WHERE id = 3; SELECT string_agg(entry, ', ' ORDER BY id) FROM north.log
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON north.postings FOR EACH ROW EXECUTE FUNCTION north.note(); CREATE TRIGGER b AFTER INSERT OR UPDATE OF amount OR DELETE ON north.postings FOR EACH ROW EXECUTE FUNCTION north.note(); CREATE TRIGGER c AFTER UPDATE ON north.postings FOR EACH ROW EXECUTE FUNCTION north.note(); CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE ON north.postings FOR EACH STATEMENT EXECUTE FUNCTION north.note(); INSERT INTO north.postings VALUES (1, 300, '2024-01-05', 999); SELECT string_agg(entry, ', ' ORDER BY id) FROM north.log
INSERT INTO north.march VALUES (1, 300, NULL)
INSERT INTO north.postings VALUES (1, 300, NULL)
UPDATE north.march SET day = NULL
