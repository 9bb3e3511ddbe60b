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
