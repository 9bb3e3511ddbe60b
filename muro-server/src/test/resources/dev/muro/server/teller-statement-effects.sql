CREATE SEQUENCE marks
CREATE TABLE marked (id int PRIMARY KEY, mark bigint CHECK (mark < 90), serial_number serial)
CREATE TABLE keyless (mark int UNIQUE)
CREATE FUNCTION report(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'row %', n; RETURN n; END $$
CREATE FUNCTION report_guarded(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'row %', n; RETURN setval('marks', n); EXCEPTION WHEN OTHERS THEN RAISE NOTICE 'caught'; RETURN -1; END $$
CREATE FUNCTION insert_keyless(n int) RETURNS int LANGUAGE sql AS 'INSERT INTO keyless VALUES (report_guarded(n)) RETURNING mark'
INSERT INTO marked SELECT 1, setval('marks', g) FROM generate_series(1, 3) g
SELECT currval('marks'), currval('marked_serial_number_seq')
INSERT INTO marked SELECT g % 3, report(g) FROM generate_series(1, 9) g
INSERT INTO marked SELECT g % 3, report_guarded(g) FROM generate_series(1, 9) g
INSERT INTO marked VALUES (1, report(1)), (NULL, report(2)), (3, report(3))
INSERT INTO marked SELECT g, report_guarded(g) FROM generate_series(88, 95) g ON CONFLICT DO NOTHING
INSERT INTO marked SELECT g % 3, insert_keyless(g) FROM generate_series(1, 9) g
SELECT currval('marks'), currval('marked_serial_number_seq')
INSERT INTO keyless SELECT report_guarded(g) FROM generate_series(5, 7) g
INSERT INTO keyless SELECT report_guarded(g) FROM generate_series(3, 9) g
WITH added AS (INSERT INTO keyless SELECT report(g) FROM generate_series(3, 9) g RETURNING mark) SELECT count(*) FROM added
INSERT INTO marked SELECT g, report_guarded(g), 0 FROM generate_series(1, 4) g RETURNING id, mark
UPDATE marked SET mark = report_guarded(95)
UPDATE marked SET mark = mark + report_guarded(5)
INSERT INTO marked SELECT g, report_guarded(g), 0 FROM generate_series(3, 6) g ON CONFLICT (id) DO UPDATE SET id = -marked.id
WITH removed AS (DELETE FROM marked RETURNING id) INSERT INTO marked SELECT id, report_guarded(7), 0 FROM removed
SELECT id, mark FROM marked ORDER BY id
DO $$ BEGIN INSERT INTO keyless SELECT report_guarded(g) FROM generate_series(3, 9) g; EXCEPTION WHEN unique_violation THEN RAISE NOTICE 'duplicate'; END $$
INSERT INTO keyless SELECT CASE WHEN g = 30000 THEN setval('marks', 77) ELSE 100 + g % 29000 END FROM generate_series(1, 30000) g
SELECT currval('marks')
INSERT INTO keyless SELECT CASE WHEN g % 25000 = 0 THEN setval('marks', g) ELSE g END FROM generate_series(100, 30000) g
SELECT count(*), sum(mark), currval('marks') FROM keyless
CREATE FUNCTION share_mark() RETURNS int LANGUAGE sql AS 'SELECT id FROM marked WHERE id = 1 FOR SHARE'
BEGIN READ ONLY; SELECT share_mark()
ROLLBACK
BEGIN; SELECT share_mark(); SET TRANSACTION READ ONLY; SELECT share_mark()
ROLLBACK
BEGIN READ ONLY; SELECT insert_keyless(1) FROM marked WHERE id = 99 FOR SHARE
ROLLBACK
BEGIN; SELECT share_mark(); SET TRANSACTION READ ONLY; SELECT insert_keyless(1) FROM marked WHERE id = 99 FOR UPDATE
ROLLBACK
BEGIN READ ONLY; DO $$ BEGIN PERFORM FROM marked FOR KEY SHARE; END $$
ROLLBACK
DROP TABLE marked, keyless; DROP SEQUENCE marks; DROP FUNCTION report, report_guarded, insert_keyless, share_mark
CREATE TABLE vaults (id int PRIMARY KEY, code int UNIQUE)
CREATE TABLE boxes (id int PRIMARY KEY, vault int NOT NULL REFERENCES vaults ON DELETE RESTRICT ON UPDATE RESTRICT, code int REFERENCES vaults (code) ON UPDATE RESTRICT)
INSERT INTO vaults VALUES (1, 1), (2, 2), (3, 3); INSERT INTO boxes VALUES (1, 3, NULL)
WITH d AS (DELETE FROM vaults WHERE id = 1 RETURNING id), i AS (INSERT INTO vaults SELECT id, 1 FROM d RETURNING id) INSERT INTO boxes SELECT 2, id FROM i
WITH d AS (DELETE FROM vaults WHERE id = 1 RETURNING id), i AS (INSERT INTO vaults SELECT id, 1 FROM d RETURNING id) UPDATE boxes SET vault = i.id FROM i
WITH u AS (UPDATE vaults SET id = 9 WHERE id = 2 RETURNING id), i AS (INSERT INTO vaults SELECT 2, 7 FROM u RETURNING id) INSERT INTO boxes SELECT 3, id FROM i
WITH u AS (UPDATE vaults SET code = 9 WHERE id = 2 RETURNING id), i AS (INSERT INTO vaults SELECT 5, 2 FROM u RETURNING id) INSERT INTO boxes SELECT 4, id, 2 FROM i
WITH d AS (DELETE FROM vaults WHERE id = 1 RETURNING id), i AS (INSERT INTO vaults SELECT id, 1 FROM d RETURNING id) INSERT INTO boxes SELECT 5, 3, 1 FROM i
WITH u AS (UPDATE vaults SET id = id, code = 8 WHERE id = 3 RETURNING id) INSERT INTO boxes SELECT 6, id, 8 FROM u
SELECT * FROM boxes ORDER BY id
CREATE FUNCTION count_boxes() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM boxes; RAISE NOTICE 'counted'; RETURN 3; END $$
INSERT INTO boxes VALUES (1, 77), (8, count_boxes())
INSERT INTO vaults VALUES (20, 8), (NULL, 21) ON CONFLICT (id) DO NOTHING
DROP TABLE boxes, vaults; DROP FUNCTION count_boxes
