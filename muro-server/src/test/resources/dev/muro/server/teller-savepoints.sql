CREATE TABLE tills (id int PRIMARY KEY, cash int CHECK (cash >= 0), code text UNIQUE)
INSERT INTO tills VALUES (1, 10, 'a'), (2, 10, 'b')
SAVEPOINT outside
ROLLBACK TO outside
# A savepoint before the first statement, errors, and settings.
BEGIN
SAVEPOINT first
SET application_name = 'undone'
UPDATE tills SET cash = cash - 4 WHERE id = 1
INSERT INTO tills VALUES (3, 1, 'c'), (4, 1, 'a')
SELECT 1
RELEASE first
ROLLBACK TO missing
ROLLBACK WORK TO SAVEPOINT first
SELECT current_setting('application_name') = 'undone'
UPDATE tills SET cash = cash - 9 WHERE id = 1
INSERT INTO tills VALUES (3, 3, 'c')
COMMIT
SELECT * FROM tills
# Nesting, repeated names, and a delta from before the savepoint.
BEGIN
UPDATE tills SET cash = cash + 1 WHERE id = 2
SAVEPOINT s
UPDATE tills SET cash = cash + 10, code = 'x' WHERE id = 2
SAVEPOINT s
DELETE FROM tills
SAVEPOINT later
INSERT INTO tills VALUES (2, 0, 'b')
ROLLBACK TO s
SELECT * FROM tills
ROLLBACK TO later
ROLLBACK TO s
UPDATE tills SET cash = 77
RELEASE SAVEPOINT s
ROLLBACK TO s
SELECT * FROM tills WHERE code IN ('b', 'x')
COMMIT
# An undone delta is not committed, and a failed block commits nothing.
BEGIN; UPDATE tills SET cash = cash + 1 WHERE id = 1; SAVEPOINT s; UPDATE tills SET cash = cash + 100 WHERE id = 2
ROLLBACK TO s; COMMIT
BEGIN; UPDATE tills SET cash = 50; SAVEPOINT s; SELECT 1 / (cash - 50) FROM tills
COMMIT
SELECT * FROM tills
# Transactions that arrive whole.
BEGIN; INSERT INTO tills VALUES (5); SAVEPOINT s; UPDATE tills SET cash = cash + 1 WHERE id = 9; INSERT INTO tills VALUES (6); ROLLBACK TO s; COMMIT
BEGIN; INSERT INTO tills VALUES (7); SAVEPOINT s; INSERT INTO tills VALUES (1); COMMIT
ROLLBACK TO s
COMMIT
BEGIN; SAVEPOINT s; SELECT 1 / (id - 1) FROM tills WHERE id = 1; COMMIT
ROLLBACK TO s
INSERT INTO tills VALUES (8)
COMMIT
BEGIN; SAVEPOINT s; SELECT 1 / (id - 1) FROM tills WHERE id = 1; INSERT INTO tills VALUES (9); COMMIT
ROLLBACK TO s
UPDATE tills SET cash = 1 WHERE id = 99
COMMIT
# Schema changes.
BEGIN
CREATE TABLE kept (id serial)
INSERT INTO kept DEFAULT VALUES
SAVEPOINT s
TRUNCATE tills
CREATE TABLE undone (id int PRIMARY KEY)
INSERT INTO undone VALUES (1)
ALTER TABLE kept ADD COLUMN extra int DEFAULT 3
ROLLBACK TO s
CREATE TABLE undone (name text PRIMARY KEY)
COMMIT
SELECT *, (SELECT count(*) FROM undone) FROM tills, kept
DROP TABLE tills, kept, undone
