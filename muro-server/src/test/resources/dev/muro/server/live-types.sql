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
