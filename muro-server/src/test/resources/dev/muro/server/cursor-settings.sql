CREATE TABLE bookings (id int PRIMARY KEY, at timestamptz, note text)
INSERT INTO bookings SELECT g, timestamptz '2027-01-31 20:00+00' + g * interval '1 minute', 'n' || 9 - g FROM generate_series(1, 6) g
CREATE TABLE branches (id int PRIMARY KEY, name text)
INSERT INTO branches VALUES (1, 'a'), (2, 'b')
CREATE VIEW days AS SELECT id, at::date AS day, to_char(at, 'HH24') AS hour FROM bookings
CREATE FUNCTION format_day(t timestamptz) RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN t::date || ' ' || (SELECT count(*) FROM branches); END $$
CREATE SEQUENCE lines
CREATE ROLE clerk
BEGIN; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date, current_setting('app.branch'), extract(hour FROM '2027-01-31 01:00'::timestamptz) FROM bookings
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date, current_setting('app.branch'), extract(hour FROM '2027-01-31 01:00'::timestamptz) FROM bookings
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date, current_setting('app.branch'), extract(hour FROM '2027-01-31 01:00'::timestamptz) FROM bookings
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT day, hour FROM days WHERE id > 1 LIMIT 4
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT day, hour FROM days WHERE id > 1 LIMIT 4
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT id, at::date FROM bookings ORDER BY id
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT id, at::date FROM bookings ORDER BY id
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT id, at::date FROM bookings ORDER BY note
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT id, at::date FROM bookings ORDER BY note
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT id, at::date FROM bookings ORDER BY note
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date, count(*) FROM bookings GROUP BY at
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date, count(*) FROM bookings GROUP BY at
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT day FROM days JOIN branches ON name > ''
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT day FROM days JOIN branches ON name > ''
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT (SELECT b.at::date FROM bookings b WHERE b.id = a.id + 0) FROM bookings a
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT (SELECT b.at::date FROM bookings b WHERE b.id = a.id + 0) FROM bookings a
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT (SELECT b.at::date FROM bookings b WHERE b.id = a.id + 0) FROM bookings a
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date FROM bookings WHERE id < 3 UNION ALL SELECT day + 1 FROM days WHERE id < 4
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date FROM bookings WHERE id < 3 UNION ALL SELECT day + 1 FROM days WHERE id < 4
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT format_day(at) FROM bookings
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT format_day(at) FROM bookings
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT nextval('lines') || ' ' || at::date FROM bookings
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT nextval('lines') || ' ' || at::date FROM bookings
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date FROM bookings FOR UPDATE
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN; UPDATE branches SET name = name; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date, current_user::text FROM generate_series(timestamptz '2027-01-31 20:00+00', '2027-01-31 20:05+00', '1 minute') at
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; INSERT INTO branches VALUES (3, 'c'); FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; SET LOCAL app.branch = 'head'; DECLARE report CURSOR FOR SELECT at::date, current_user::text FROM generate_series(timestamptz '2027-01-31 20:00+00', '2027-01-31 20:05+00', '1 minute') at
FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.branch = 'tokyo'; FETCH 2 report; RESET TimeZone; SET LOCAL TimeZone = 'UTC'; FETCH ALL report; ROLLBACK
# Conditions and groups use the settings of the first fetch, and the rows of DECLARE.
BEGIN; DECLARE report CURSOR FOR SELECT count(*), max(current_user::text) FROM bookings WHERE at::date = '2027-02-01'
INSERT INTO bookings VALUES (7, '2027-02-01 10:00+00'); DELETE FROM bookings WHERE id = 1; DELETE FROM bookings WHERE id = 2
SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL ROLE clerk; FETCH ALL report; ROLLBACK
BEGIN; SET LOCAL app.first_id = 0; UPDATE bookings SET at = NULL WHERE id = 1; DECLARE report CURSOR FOR SELECT id FROM bookings WHERE id > current_setting('app.first_id')::int AND at IS NOT NULL
UPDATE bookings SET at = NULL WHERE id = 6; SET LOCAL app.first_id = 3; FETCH ALL report; ROLLBACK
BEGIN READ ONLY; DECLARE report CURSOR FOR SELECT at::date, count(*) FROM bookings GROUP BY 1
SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH ALL report; ROLLBACK
BEGIN; DECLARE report CURSOR WITH HOLD FOR SELECT at::date FROM bookings; FETCH 1 report; SET LOCAL TimeZone = 'Asia/Tokyo'; COMMIT
FETCH ALL report; CLOSE report
# The rows before a failing one can be fetched.
BEGIN; UPDATE branches SET name = name; DECLARE report CURSOR FOR SELECT 6 / (4 - id) FROM bookings
FETCH 3 report
FETCH 1 report
ROLLBACK
SELECT at::date, set_config('TimeZone', CASE id % 2 WHEN 0 THEN 'UTC' ELSE 'Asia/Tokyo' END, true), at::date FROM bookings
DROP VIEW days; DROP FUNCTION format_day; DROP TABLE bookings, branches; DROP SEQUENCE lines; DROP ROLE clerk
