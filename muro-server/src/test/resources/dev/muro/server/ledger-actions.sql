CREATE TABLE banks (id int PRIMARY KEY, code text UNIQUE);
  CREATE TABLE holders (id int PRIMARY KEY, bank int NOT NULL REFERENCES banks ON DELETE CASCADE ON UPDATE CASCADE, UNIQUE (bank, id));
  CREATE TABLE books (id int PRIMARY KEY, holder int2 NOT NULL REFERENCES holders ON UPDATE CASCADE ON DELETE CASCADE CHECK (holder <> 13));
  CREATE TABLE lines (book int REFERENCES books ON DELETE CASCADE ON UPDATE CASCADE, n int, PRIMARY KEY (book, n));
  CREATE TABLE notes (id int, code varchar(3) DEFAULT 'c' REFERENCES banks (code) ON DELETE SET DEFAULT ON UPDATE CASCADE,
  bank int, holder int, FOREIGN KEY (bank, holder) REFERENCES holders (bank, id) ON DELETE SET NULL (holder) ON UPDATE SET NULL)
SELECT conname, confupdtype, confdeltype, confdelsetcols, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'f'
INSERT INTO banks VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT INTO holders SELECT i, i % 3 + 1 FROM generate_series(1, 6) i;
  INSERT INTO books SELECT i, i % 6 + 1 FROM generate_series(1, 12) i; INSERT INTO lines SELECT i % 12 + 1, i FROM generate_series(1, 24) i;
  INSERT INTO notes VALUES (1, 'a', 1, 3), (2, 'b', 2, 1), (3, 'b', 2, 4), (4, NULL, NULL, 1)
UPDATE banks SET code = code || 'x' WHERE id < 3
UPDATE banks SET code = 'long' WHERE id = 1
UPDATE holders SET id = 13 WHERE id = 1
UPDATE holders SET id = 40000 WHERE id = 1
UPDATE holders SET id = 11 WHERE id = 1
UPDATE books SET id = id + 100
TABLE notes
DELETE FROM banks WHERE id = 1 RETURNING *
DELETE FROM banks WHERE id = 3
UPDATE banks SET id = id + 10
TABLE notes
SELECT b.id, h.id, k.id, n FROM banks b FULL JOIN holders h ON h.bank = b.id FULL JOIN books k ON k.holder = h.id FULL JOIN lines ON book = k.id
INSERT INTO books VALUES (101, 2) ON CONFLICT (id) DO UPDATE SET id = 500
WITH removed AS (DELETE FROM holders WHERE id = 5 RETURNING *) INSERT INTO holders SELECT * FROM removed
TABLE lines
DROP TABLE banks, holders, books, lines, notes
# A table that references itself.
CREATE TABLE tree (id int PRIMARY KEY, parent int REFERENCES tree ON DELETE CASCADE ON UPDATE CASCADE, owner int NOT NULL DEFAULT 1 REFERENCES tree ON DELETE SET NULL ON UPDATE CASCADE)
INSERT INTO tree SELECT i, nullif(i - 1, 0) FROM generate_series(1, 150) i
UPDATE tree SET id = id + 1000
UPDATE tree SET owner = 1100 WHERE id = 1002
DELETE FROM tree WHERE id = 1004
UPDATE tree SET owner = 1001
DELETE FROM tree WHERE id = 1004
TABLE tree
CREATE TABLE bad (a int REFERENCES tree ON DELETE SET NULL (b), b int)
CREATE TABLE bad (a int REFERENCES tree ON UPDATE SET NULL (a))
CREATE TABLE bad (a int REFERENCES tree ON DELETE CASCADE ON DELETE CASCADE)
DROP TABLE tree
