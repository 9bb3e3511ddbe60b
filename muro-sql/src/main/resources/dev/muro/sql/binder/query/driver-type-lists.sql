-- The queries with which drivers list types while they connect. Their results can include enums. See TypeLookup.

-- postgres.js 3
SELECT b.oid, b.typarray FROM pg_catalog.pg_type a LEFT JOIN pg_catalog.pg_type b ON b.oid = a.typelem
WHERE a.typcategory = 'A' GROUP BY b.oid, b.typarray ORDER BY b.oid;

-- postgres.js 4
SELECT oid::int, typelem::int AS element, typdelim AS delimiter, typbasetype::int AS base, typtype AS kind
FROM pg_catalog.pg_type WHERE typtype = 'd' OR (typcategory = 'A' AND oid >= 16384);

-- Sequelize 6
WITH ranges AS (
  SELECT pg_range.rngtypid, pg_type.typname AS rngtypname, pg_type.typarray AS rngtyparray, pg_range.rngsubtype
  FROM pg_range LEFT JOIN pg_type ON pg_type.oid = pg_range.rngtypid)
SELECT pg_type.typname, pg_type.typtype, pg_type.oid, pg_type.typarray, ranges.rngtypname, ranges.rngtypid, ranges.rngtyparray
FROM pg_type LEFT JOIN ranges ON pg_type.oid = ranges.rngsubtype WHERE pg_type.typtype IN ('b', 'e');

-- R2DBC
SELECT oid, * FROM pg_catalog.pg_type WHERE typname IN ('hstore', 'geometry', 'vector');
