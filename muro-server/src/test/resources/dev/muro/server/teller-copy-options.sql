CREATE TABLE sheet (id int PRIMARY KEY, name text, "Note" text)
COPY sheet FROM STDIN (FORMAT csv, HEADER MATCH) <<< id,"name",Note<LF>1,,""<LF>
COPY sheet FROM STDIN (FORMAT csv, HEADER MATCH) <<< id,Note,name<LF>2,,<LF>
COPY sheet FROM STDIN (FORMAT csv, HEADER MATCH) <<< id,name<LF>2,,<LF>
COPY sheet (id) FROM STDIN (HEADER MATCH) <<< id<TAB>name<LF>2<LF>
COPY sheet (name, id) FROM STDIN (HEADER 'match') <<< name<TAB>id<LF>two<TAB>2<LF>
COPY sheet FROM STDIN (FORMAT csv, FORCE_NULL ("Note"), FORCE_NOT_NULL (name)) <<< 3,,""<LF>4,"",<LF>
COPY sheet FROM STDIN (FORMAT csv, NULL 'n/a', FORCE_NULL (name), FORCE_NOT_NULL (name)) <<< 5,n/a,n/a<LF>6,"n/a","n/a"<LF>
COPY sheet FROM STDIN CSV FORCE NOT NULL name, "Note" FORCE NULL name <<< 7,"",<LF>
COPY sheet FROM STDIN (FORMAT csv, FORCE_NOT_NULL (id)) <<< ,,<LF>
COPY sheet FROM STDIN (FORMAT csv, FORCE_NULL (missing)) <<< 8,,<LF>
COPY sheet FROM STDIN (FORMAT csv, FORCE_NULL (name, name)) <<< 8,,<LF>
COPY sheet FROM STDIN (FORCE_NULL (name)) <<< 8<TAB><TAB><LF>
COPY sheet FROM STDIN (FORMAT csv, FORCE_QUOTE *) <<< 8,,<LF>
COPY sheet FROM STDIN (FORMAT csv, ENCODING 'klingon') <<< 8,,<LF>
COPY sheet FROM STDIN (FORMAT csv, DELIMITER ';', ENCODING 'windows-1252') <<< 10;Müller;€<LF>
COPY sheet FROM STDIN (FORMAT csv, ENCODING 'WIN1252') <<< 11,Á,<LF>
COPY sheet FROM STDIN (FORMAT csv, ENCODING latin1) <<< 12,Á,ä<LF>
COPY sheet FROM STDIN (FORMAT csv, ENCODING 'LATIN9') <<< 13,Á,ä<LF>
COPY sheet FROM STDIN (FORMAT csv, ENCODING 'KOI8R') <<< 14,Á,ä<LF>
COPY sheet FROM STDIN (ENCODING 'ISO_8859_5') <<< 15<TAB>ä<TAB>\303\244<LF>
SELECT id, quote_nullable(name), quote_nullable("Note") FROM sheet ORDER BY id
COPY (SELECT * FROM sheet ORDER BY id) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE *)
COPY (SELECT * FROM sheet ORDER BY id) TO STDOUT CSV FORCE QUOTE id, "Note"
COPY (SELECT * FROM sheet WHERE id = 10) TO STDOUT (ENCODING 'WIN1252')
COPY (SELECT '€') TO STDOUT (ENCODING 'LATIN1')
COPY sheet TO STDOUT (HEADER MATCH)
COPY sheet TO STDOUT (FORMAT csv, FORCE_NULL (name))
DROP TABLE sheet
