SET TimeZone = 'America/New_York'
CREATE TABLE limits (v $TYPE PRIMARY KEY)
COPY limits FROM STDIN <<< infinity<LF>-infinity<LF>2027-01-08<LF>4713-01-01 BC<LF>294246-12-30<LF>
CREATE TABLE periods (id int PRIMARY KEY, starts $TYPE DEFAULT '-infinity' CHECK (starts < 'infinity'), ends $TYPE NOT NULL DEFAULT 'infinity')
INSERT INTO periods SELECT i, CASE i % 4 WHEN 0 THEN '-infinity' WHEN 1 THEN NULL ELSE date '2027-01-01' + i % 9 END, CASE i % 3 WHEN 0 THEN 'infinity' WHEN 1 THEN '-infinity' ELSE date '2027-01-01' + i % 50 END FROM generate_series(1, 3000) i
CREATE INDEX periods_starts ON periods (starts DESC)
