SELECT * FROM owners
SELECT ARRAY[1, 2.5], ARRAY['a', NULL, 'NULL', '', 'x"y'], '{ 1 , 2 }'::int[], ARRAY[]::date[], '{abc}'::varchar(2)[], ARRAY[true], '{1.234}'::numeric(4,1)[]
SELECT '{1,'::int[]
SELECT '{a}'::int[]
SELECT ARRAY[]
SELECT tags[1], tags[2:], tags[:1], tags[9], cardinality(tags), array_length(tags, 1), array_upper(tags, 1), array_lower(tags, 2), array_ndims(tags) FROM owners
SELECT tags || 'z'::text, 'y'::text || tags, tags || '{q}', array_position(tags, NULL), array_remove(tags, 'a'), array_replace(tags, NULL, 'n'), array_to_string(tags, '-', '*') FROM owners
SELECT id, tags @> '{a}', tags <@ '{a,d}', tags && '{d}', 'a' = ANY (tags), 'a' <> ALL (tags), 'c' < ANY (tags), name LIKE ANY ('{n1%,_3}'), name NOT LIKE ALL ('{n1%,NULL}') FROM owners
SELECT id FROM owners ORDER BY tags DESC, id /* ordered */
SELECT id FROM owners WHERE tags = '{a}' OR tags > '{b}'
SELECT id FROM owners WHERE doc = '{"s": "v1", "n": 1.0, "list": [1, 1]}'
SELECT id FROM entries WHERE id = ANY ({{{3,1,3,NULL,999} }}) ORDER BY id /* ordered */
SELECT id FROM entries WHERE owner = ANY ({{{2,5} }}) AND at < '2027-01-01+00' ORDER BY at /* ordered */
SELECT id FROM entries WHERE id = ANY ({{{} }})
SELECT o.id, e.id FROM owners o JOIN entries e ON e.id = ANY (ARRAY[o.id] || o.boss)
UPDATE entries SET qty = qty + 1 WHERE id = ANY ({{{4,5,4} }})
SELECT 1 = ANY (1)
SELECT NULL::int = ANY ('{}'), 1 = ANY (NULL::int[]), 1.5 > ALL (ARRAY[1, 0]), string_to_array('a,,b', ',', ''), string_to_array('ab', NULL), string_to_array('', ',')
SELECT 1.1::real, 1e7::real, 0.1::real + 0.2::real, 0.1::real + 1, 0.1::real::numeric, 0.1::real = 0.1, 2.5::real::int, -1::float(10), abs(-1::real), 1::real / 3
SELECT 1e39::real
SELECT sum(rate), avg(rate), max(rate), min(opens), max(tags) FROM owners
SELECT time '10:11:12.55'::time(1), time '1:02 pm', time '23:00' + interval '2 h', time '10:00' - time '11:30', date '2027-01-02' + time '03:04', timestamp '2027-01-02 03:04'::time, extract(minute from time '1:02'), extract(epoch from time '1:02')
SELECT time '25:00'
SELECT 5::oid, (-1)::oid, 'abc'::"char", repeat('x', 70)::name, 'int'::regtype, 25::regtype, pg_typeof(ARRAY[1]), pg_typeof(1)::oid, 5::oid = 5, 'a'::name = 'a'::text, '1 2'::int2vector, ('1 2'::int2vector)[0], 2 = ANY ('1 2'::int2vector), 'a' COLLATE "C", 1 OPERATOR(pg_catalog.+) 1
SELECT '{"b": 1e2, "aa":[1.50, "é\n"], "b" : null}'::jsonb, '{"a": [1,  2]}'::json -> 'a', '[1]'::jsonb ->> -1, '"a"'::jsonb #>> '{}', '5'::jsonb::int, 'true'::jsonb::boolean
SELECT '{"a":}'::jsonb
SELECT '1'::json = '1'::json
SELECT '"a"'::jsonb::int
SELECT doc -> 'list' -> 0, doc ->> 's', doc #> '{list,1}', doc['n'], doc ? 's', doc ?| '{x,n}', doc ?& '{x,n}', doc @> '{"list": [1]}', jsonb_typeof(doc -> 'n'), jsonb_array_length(doc -> 'list') FROM owners
SELECT doc - 's', doc || '{"z": 1}', doc #- '{list,0}', jsonb_set(doc, '{list,5}', '"x"'), (doc -> 'list') - 0, doc -> 'list' || '3', jsonb_strip_nulls(doc || '{"s": null}'), jsonb_extract_path_text(doc, 'list', '0') FROM owners WHERE id = 3
SELECT to_json(at), to_jsonb(amount), json_build_object('a', kind, 1, day), json_build_array(qty, ARRAY[1, 2], true), jsonb_build_object() FROM entries WHERE id = 5
SELECT x FROM jsonb_array_elements('[1, null, true, [], [0], "a", {}, {"a": 1}, -1.5, false]') x ORDER BY 1 /* ordered */
SELECT id, key, value FROM owners, jsonb_each(doc) WHERE id < 3
SELECT * FROM json_each_text('{"a": "x", "b": null}') WITH ORDINALITY
SELECT jsonb_object_keys(doc), jsonb_array_elements_text(doc -> 'list') FROM owners WHERE id = 2
CREATE TABLE kinds (r real PRIMARY KEY, t time(0) UNIQUE, o oid, n name, c "char", j json, a numeric(4,1)[], s varchar(5) CHECK ((s)::text = ANY ((ARRAY['a'::character varying, 'b'::character varying])::text[])))
INSERT INTO kinds VALUES (0.1, '10:00:00.6', 7, 'x', 'r', '{"a":  1}', ARRAY[1.26, 2], 'a'), ('NaN', '09:00', 4000000000, 'y', 'v', '[]', '{}', 'b'), (-0.0, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
COPY kinds (r, a, j) FROM STDIN <<< 5<TAB>{1,NULL}<TAB>{"b": [1]}<LF>
ANALYZE
SELECT * FROM kinds ORDER BY r DESC /* ordered */
SELECT r, t FROM kinds WHERE r = '0.1' OR t < '09:30' OR o > 8 OR c IN ('r', 'p') OR n LIKE 'x%'
SELECT t FROM kinds WHERE t >= '09:00:01'
SELECT a.r FROM kinds a JOIN kinds b ON a.a = b.a AND a.r = b.r::float8 AND a.o = b.o::int8
SELECT DISTINCT j FROM kinds
SELECT j FROM kinds UNION SELECT j FROM kinds
SELECT count(DISTINCT j) FROM kinds
UPDATE kinds SET a = a || 3.33, r = r + 1 WHERE r < 1 RETURNING a, r
SELECT tags, doc -> 'n', count(*), sum(rate) FROM owners WHERE rate > 0.5 AND opens < '12:00' GROUP BY 1, 2
SELECT tags || ARRAY['x']::varchar[], ARRAY[id] || 1.5, coalesce(tags, '{}'), CASE WHEN id > 1 THEN ARRAY[id] ELSE ARRAY[2.5] END, ARRAY[id] = ARRAY[1], rate * 2, rate IN (0.25, 0.5), greatest(rate, 1), round(rate) FROM owners WHERE id < 3
SELECT 0.1::real IN (0.1, 0.2), 0.1::real = ANY ('{0.1}'::numeric[]), 'a'::char(3) = ANY ('{a}'), current_schema(), current_schema() || 'x', 'a'::"char"::text
SELECT nullif(0.1::real, 1), nullif(0.5::real, 0.5), nullif(1, 0.1::real), coalesce(0.1::real, 1)
