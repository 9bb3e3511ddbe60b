CREATE TABLE owners (id int PRIMARY KEY, name text NOT NULL, city text, boss int, tags text[], doc jsonb, opens time, rate real)
CREATE TABLE entries (id bigint PRIMARY KEY, owner int NOT NULL REFERENCES owners, kind text, amount numeric(10,2), qty int, day date, at timestamptz)
CREATE INDEX ON entries (owner, at)
CREATE INDEX ON owners (tags)
CREATE INDEX ON owners (doc)
INSERT INTO owners SELECT i, 'n' || i, (ARRAY['Bern', 'Oslo', 'Rome'])[i % 4], nullif(i / 2, 0), CASE WHEN i % 5 > 0 THEN (ARRAY['a', 'b c', NULL, 'd'])[i % 3:i % 5] END, jsonb_build_object('n', i % 4, 'list', ARRAY[i, i % 2], 's', 'v' || i % 3), time '08:00' + i * interval '25 min', i / 4.0 FROM generate_series(1, 12) i
INSERT INTO entries SELECT i, 1 + i * i % 11, (ARRAY['fee', 'pay', 'tax'])[i % 4], CASE WHEN i % 9 > 0 THEN (i * 37 % 101 - 30) / 4.0 END, nullif(i * 7 % 10, 3), date '2026-12-20' + i * 5 % 23, timestamptz '2026-12-30 10:00+00' + i * interval '97 min' FROM generate_series(1, 150) i
