CREATE TABLE tickets (id serial PRIMARY KEY, seat int UNIQUE, price int NOT NULL DEFAULT 1 CHECK (price > 0))
INSERT INTO tickets (seat) VALUES (1), (1), (2), (3)
SELECT lastval(), nextval('tickets_id_seq')
INSERT INTO tickets (seat, price) VALUES (1, 1), (2, 0), (1, NULL)
INSERT INTO tickets (seat) VALUES (1) RETURNING id
INSERT INTO tickets (seat, price) VALUES (2, 1), (1, 1), (3, NULL)
INSERT INTO tickets (seat, price) SELECT g, 6 / (3 - g) FROM generate_series(1, 4) g
INSERT INTO tickets SELECT -g, g + 1, 6 / (g - 3) FROM generate_series(1, 4) g
INSERT INTO tickets (seat) VALUES (2), (3) RETURNING id
UPDATE tickets SET price = 6 / (seat - 3)
SELECT seat FROM tickets WHERE 6 / (3 - seat) > 0 ORDER BY id LIMIT 2
SELECT EXISTS (SELECT FROM generate_series(1, 3) g WHERE 6 / (3 - g) > 0)
SELECT g FROM generate_series(1, 3) g WHERE 6 / (3 - g) > 0 LIMIT 3
SELECT g FROM generate_series(1, 99) g LIMIT nextval('tickets_id_seq') OFFSET nextval('tickets_id_seq')
DROP TABLE tickets
CREATE TABLE waiting_list (id int PRIMARY KEY, turn int UNIQUE, note text)
INSERT INTO waiting_list SELECT -g, g, repeat('x', 4000) FROM generate_series(1, 1500) g
UPDATE waiting_list SET turn = turn - 1
UPDATE waiting_list SET turn = turn % 1499
SELECT count(*), sum(id + turn) FROM waiting_list WHERE turn BETWEEN 0 AND 1499
DROP TABLE waiting_list
CREATE TABLE halls (id int PRIMARY KEY); INSERT INTO halls VALUES (1)
CREATE TABLE seats (hall int NOT NULL REFERENCES halls, seat int, UNIQUE (hall, seat))
INSERT INTO seats VALUES (1, NULL), (1, NULL), (NULL, 1)
INSERT INTO seats VALUES (2, 1), (1, 1), (1, 1)
INSERT INTO seats VALUES (2, 1), (2, 2), (1, 1)
DROP TABLE seats, halls
CREATE TABLE halls (id int PRIMARY KEY); INSERT INTO halls VALUES (1)
CREATE TABLE seats (id int PRIMARY KEY, hall int NOT NULL REFERENCES halls, spare int REFERENCES halls)
CREATE FUNCTION move_seats() RETURNS int LANGUAGE sql AS 'UPDATE seats SET id = -id, hall = 1, spare = nullif(spare, 2); SELECT 1'
INSERT INTO seats VALUES (1, 2, 3), (2, move_seats(), 1)
INSERT INTO seats VALUES (1, 2, 2), (2, move_seats(), 1)
DROP TABLE seats, halls; DROP FUNCTION move_seats
# A transaction's second update of a row checks its unchanged key.
CREATE TABLE keepers (id int PRIMARY KEY); CREATE TABLE strays (id int PRIMARY KEY, keeper int, amount int); INSERT INTO keepers VALUES (1); INSERT INTO strays VALUES (1, 7, 0), (2, 1, 0), (3, NULL, 0), (4, 8, 0)
ALTER TABLE strays ADD FOREIGN KEY (keeper) REFERENCES keepers NOT VALID
UPDATE strays SET amount = 1
DO 'BEGIN UPDATE strays SET amount = 1; UPDATE strays SET amount = 2; END'
UPDATE strays SET amount = amount + 1 WHERE id = 1; UPDATE strays SET amount = amount + 1 WHERE id = 1
UPDATE strays SET id = 11 WHERE id = 1; UPDATE strays SET amount = 0 WHERE id = 11
UPDATE strays SET amount = amount + 1 WHERE id = 1; UPDATE strays SET amount = 5 WHERE id = 4 AND amount < 0; UPDATE strays SET amount = 6 WHERE id = 4; UPDATE strays SET amount = 0 WHERE id = NULL
UPDATE strays SET amount = 7 WHERE id IN (2, 3); UPDATE strays SET amount = amount + 1 WHERE id = 2; UPDATE strays SET amount = amount + 1 WHERE id = 3
DO 'BEGIN BEGIN UPDATE strays SET amount = 3; PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END; UPDATE strays SET amount = amount + 4; END'
TABLE strays
DROP TABLE strays, keepers
