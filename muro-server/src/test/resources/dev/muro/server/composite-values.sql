# Literals read the session's settings.
CREATE TYPE booking AS (booked_at timestamptz, value_date date, note text)
CREATE TYPE batch AS (first booking, days date[])
SET TimeZone = 'Europe/Berlin'
CREATE TABLE postings (id int PRIMARY KEY, booking booking DEFAULT '(2027-01-02 10:00,01/02/2027,it''s)')
CREATE VIEW fixed_bookings AS SELECT '(2027-01-02 10:00,01/02/2027,it''s)'::booking
INSERT INTO postings VALUES (1, '(2027-01-02 10:00,01/02/2027,)'), (2, {{(2027-01-02 10:00,01/02/2027,)}})
SELECT ('(now,today,)'::booking).booked_at = now(), ('(now,today,)'::booking).value_date = current_date
SELECT '{"(2027-01-02 10:00,01/02/2027,)"}'::booking[], '("(2027-01-02 10:00,,)",{01/02/2027})'::batch
SELECT ROW(timestamptz '2027-01-02 10:00+00', 1)::text, ARRAY[ROW(timestamptz '2027-01-02 10:00+00')]::text
SELECT '(2027-01-02 10:00,01/02/2027,)'::text::booking, booking::text, concat(booking), to_json(booking) FROM postings
SET TimeZone = 'UTC'
INSERT INTO postings VALUES (3)
SELECT * FROM postings, fixed_bookings
CREATE INDEX ON postings ((booking::text))
DROP VIEW fixed_bookings; DROP TABLE postings; DROP TYPE batch; DROP TYPE booking
# Anonymous records keep the values of their fields.
CREATE TABLE rates (id int PRIMARY KEY, fee numeric(8, 2), rate numeric(8, 5), code varchar(2), day date, at timestamp)
INSERT INTO rates VALUES (1, 2.50, 0.03125, 'ab', '2027-01-02', '2027-01-02 10:30'), (2, 0.03, 0.03125, NULL, NULL, NULL)
SELECT to_json(ARRAY[ROW('fee', 0), ROW('interest', 12.75)]), ARRAY[ROW(12.75), ROW(1)], ARRAY[ROW(1), ROW(5000000000)]
SELECT ARRAY[ROW(fee, code, day), ROW(rate, 'long'::varchar(9), at)], ARRAY[ROW(ROW(fee)), ROW(ROW(rate))] FROM rates
SELECT ROW(id, fee, day) FROM rates UNION ALL SELECT ROW(rate, rate, at) FROM rates UNION ALL SELECT ROW(true, 'x'::text, 1.5::float8)
SELECT ROW(fee) FROM rates EXCEPT SELECT ROW(rate) FROM rates
SELECT lag(ROW(fee), 1, ROW(rate)) OVER (ORDER BY id), CASE id WHEN 1 THEN ROW(rate) ELSE ROW(fee) END FROM rates
SELECT ARRAY[ROW(id)] || ROW(rate), ARRAY[ROW(fee)] || ARRAY[ROW(rate)], ARRAY[ROW(day)] || ROW(at), greatest(ROW(fee), ROW(rate)) FROM rates
SELECT coalesce(r, ROW(0.125)) FROM (VALUES (ROW(1)), (NULL), (ROW(2))) v (r)
WITH RECURSIVE steps (n, path) AS (SELECT 1, ARRAY[ROW(0)] UNION ALL SELECT n + 1, path || ROW(n + 0.5) FROM steps WHERE n < 3) TABLE steps
WITH RECURSIVE steps (n, last) AS (SELECT 1, ROW(fee) FROM rates UNION ALL SELECT n + 1, ROW(0.125) FROM steps WHERE n < 2) TABLE steps
DROP TABLE rates
