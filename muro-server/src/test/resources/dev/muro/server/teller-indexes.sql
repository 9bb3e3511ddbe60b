CREATE TABLE people (id int PRIMARY KEY)
CREATE TABLE logins (id int PRIMARY KEY, person int NOT NULL REFERENCES people, email text, main boolean, tries int, closed date, doc jsonb)
INSERT INTO people VALUES (1), (2)
INSERT INTO logins SELECT i, 1 + i % 2, 'Mail' || i % 50, i < 3, i, CASE WHEN i > 50 THEN date '2027-01-01' END, jsonb_build_object('k', i % 7) FROM generate_series(1, 100) i
CREATE UNIQUE INDEX ON logins (lower(email)) WHERE closed IS NULL
CREATE UNIQUE INDEX one_main ON logins (person) WHERE main
CREATE INDEX ON logins (person, (doc ->> 'k') DESC, (tries % 10))
CREATE INDEX many_tries ON logins (id) WHERE tries > 95
CREATE INDEX ON logins ((random()))
CREATE INDEX ON logins (id) WHERE closed < now()
CREATE INDEX ON logins (id) WHERE tries
CREATE INDEX ON logins (lower(missing))
CREATE INDEX ON logins ((1 / (tries - 5)))
CREATE TABLE invalid (person int REFERENCES logins (person))
INSERT INTO logins VALUES (200, 1, 'MAIL7')
INSERT INTO logins VALUES (200, 1, 'x', true)
INSERT INTO logins VALUES (200, 1, 'MAIL7', false, 0, '2027-02-02'), (201, 1, NULL, NULL, 0, NULL), (202, 1, NULL, NULL, 0, NULL)
INSERT INTO logins VALUES (203, 1, 'MAIL7'), (204, 1, 'New'), (205, 1, 'NEW') ON CONFLICT DO NOTHING RETURNING id
INSERT INTO logins VALUES (203, 1, 'MAIL7') ON CONFLICT (lower(email)) DO NOTHING
INSERT INTO logins VALUES (203, 1, 'MAIL7') ON CONFLICT (lower(email)) WHERE closed IS NULL DO UPDATE SET tries = 99 RETURNING id
SELECT id FROM logins WHERE lower(email) = 'mail7'
SELECT id FROM logins WHERE lower(email) = {{mail7}} AND closed IS NULL
# The node now has a hint for a row that leaves the index.
UPDATE logins SET closed = '2027-03-03' WHERE id = 7
UPDATE logins SET closed = NULL WHERE id = 57
SELECT id FROM logins WHERE lower(email) = {{mail7}} AND closed IS NULL
UPDATE logins SET closed = NULL WHERE id = 200
UPDATE logins SET tries = tries + 90 WHERE id = 9
UPDATE logins SET tries = tries - 90 WHERE id = 98
UPDATE logins SET person = 1 WHERE id = 1
UPDATE logins SET person = 1 WHERE id = 99
DELETE FROM logins WHERE id IN (2, 100)
UPDATE logins SET main = true WHERE id = 4
SELECT id FROM logins WHERE tries > 95 ORDER BY id LIMIT 10 /* ordered */
SELECT p.id, l.id FROM people p JOIN logins l ON l.person = p.id AND l.main WHERE p.id IN (1, 2)
SELECT id FROM logins WHERE person = 1 AND doc ->> 'k' = '1' AND tries % 10 BETWEEN 2 AND 9
SELECT id FROM logins WHERE person = 2 AND doc ->> 'k' > '4' ORDER BY id DESC LIMIT 3
DROP INDEX logins_person_expr_expr1_idx
ALTER TABLE logins DROP COLUMN closed
DROP INDEX logins_lower_idx
DROP TABLE logins, people
ALTER TABLE IF EXISTS people DROP CONSTRAINT IF EXISTS people_parent
CREATE TABLE people (id int PRIMARY KEY, parent int)
ALTER TABLE IF EXISTS ONLY people ADD CONSTRAINT people_parent FOREIGN KEY (parent) REFERENCES people
INSERT INTO people VALUES (1, 2)
DROP TABLE people
# An expression cannot become json.
CREATE TABLE memos (body text); CREATE INDEX ON memos ((coalesce(body, body)))
ALTER TABLE memos ALTER body TYPE json USING body::json
ALTER TABLE memos ALTER body TYPE jsonb USING body::jsonb
DROP TABLE memos
# A definition keeps the syntax by which PostgreSQL matches the restored index.
CREATE TABLE flags (id int, active bool, a int, b bigint, t text, code varchar(4))
CREATE UNIQUE INDEX f1 ON flags (id) WHERE active IS TRUE; CREATE INDEX f2 ON flags (id DESC) WHERE active IS NOT TRUE AND (a > 1) IS FALSE
CREATE INDEX f3 ON flags ((active IS NOT FALSE), nullif(a, 0), nullif(t, '%s'), coalesce(active, false)) WHERE a IS DISTINCT FROM 1 AND t IS NOT DISTINCT FROM 'x'
CREATE INDEX f4 ON flags ((CASE a WHEN 1 THEN 'x' WHEN 2 THEN t END)) WHERE (a, b, t) >= (id, 2, 'c'); CREATE INDEX f5 ON flags (id) WHERE (code IS NULL) IS TRUE
INSERT INTO flags VALUES (1, true), (1, true) ON CONFLICT (id) WHERE active IS TRUE DO NOTHING
ALTER TABLE flags RENAME active TO is_open
ALTER TABLE flags ALTER code TYPE varchar(8)
SELECT regexp_replace(indexdef, '\s', '', 'g') FROM pg_indexes WHERE tablename = 'flags'
DROP TABLE flags
