CREATE TABLE тттттттттттттттттттттттттттттттттттттттт (кккккккккккккккккккккккккккккккккккккккк serial PRIMARY KEY, "€€€€€€€€€€€€€€€€€€€€€€" int CONSTRAINT cccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccccc CHECK (true))
INSERT INTO ттттттттттттттттттттттттттттттт DEFAULT VALUES RETURNING ккккккккккккккккккккккккккккккккк, *
CREATE TABLE twins (ккккккккккккккккккккккккккккккккккккккккa int, ккккккккккккккккккккккккккккккккккккккккb int)
CREATE SEQUENCE пппппппппппппппппппппппппппппппппппппппп
SELECT nextval('пппппппппппппппппппппппппппппппппппппппп'), nextval(repeat('п', 35)), 'тттттттттттттттттттттттттттттттттттттттт'::regclass, pg_get_serial_sequence('тттттттттттттттттттттттттттттттттттттттт', 'ккккккккккккккккккккккккккккккк')
SELECT count(*) FROM pg_class WHERE relname = 'тттттттттттттттттттттттттттттттттттттттт' OR relname IN ('пппппппппппппппппппппппппппппппппппппппп', 'none')
CREATE VIEW long_view AS SELECT кккккккккккккккккккккккккккккккккккккккк FROM тттттттттттттттттттттттттттттттттттттттт
SELECT * FROM long_view
SET client_min_messages = warning
CREATE FUNCTION фффффффффффффффффффффффффффффффффффффффф(аааааааааааааааааааааааааааааааааааааааа int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ааааааааааааааааааааааааааааааааааа + (SELECT кккккккккккккккккккккккккккккккккккккккк FROM тттттттттттттттттттттттттттттттттттттттт); END'
SELECT ффффффффффффффффффффффффффффффф(1)
DROP FUNCTION фффффффффффффффффффффффффффффффффффффффф; DROP VIEW long_view; DROP TABLE тттттттттттттттттттттттттттттттттттттттт; DROP SEQUENCE пппппппппппппппппппппппппппппппппппппппп
RESET client_min_messages
