CREATE TABLE audited (id int)
CREATE TABLE audit_rows (id int PRIMARY KEY, source text DEFAULT 'audited'::regclass::text, target oid CHECK (target <> 'audited'::regclass))
INSERT INTO audit_rows (id, target) VALUES (1, 1)
UPDATE audit_rows SET target = 2 WHERE id = 1
COPY audit_rows (id, target) FROM STDIN <<< 7<TAB>7<LF>
DO $$BEGIN INSERT INTO audit_rows (id, target) VALUES (2, 'audited'::regclass); RAISE 'accepted'; EXCEPTION WHEN check_violation THEN NULL; END$$
ALTER TABLE audit_rows ADD origin text DEFAULT 'public.audited'::regclass::text
ALTER TABLE audit_rows ADD CHECK (target <> 'audit_rows'::regclass)
ALTER TABLE audited RENAME TO "Archived"
CREATE TABLE audited (id int)
INSERT INTO audit_rows (id, target) VALUES (3, 'audited'::regclass)
DO $$BEGIN INSERT INTO audit_rows (id, target) VALUES (4, '"Archived"'::regclass); RAISE 'accepted'; EXCEPTION WHEN check_violation THEN NULL; END$$
DROP TABLE audited
DROP TABLE "Archived"
SET client_min_messages = warning
DROP TABLE "Archived" CASCADE
RESET client_min_messages
ALTER TABLE audit_rows RENAME TO audit_history
INSERT INTO audit_history (id, target) VALUES (5, 5)
DO $$BEGIN INSERT INTO audit_history (id, target) VALUES (6, 'audit_history'::regclass); RAISE 'accepted'; EXCEPTION WHEN check_violation THEN NULL; END$$
SELECT id, source, origin FROM audit_history ORDER BY id
DROP TABLE audit_history
