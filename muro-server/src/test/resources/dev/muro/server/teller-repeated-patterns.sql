SELECT regexp_match('ab', '(((?=a)a*){2,}(?<!b)b){1,1}'), 'ab' ~ '^(^a*){2}b'
SELECT regexp_match('aaxabaaaabx', '((.){2}.)*(.b)\2')
SELECT to_timestamp('21T00-2453 17/+02/', 'FXHH24"T"TZM""J/TZH/')
SELECT regexp_match('a', '((b{0}){1,1}?)*a'), regexp_replace('bcc', '((b){1,1}?)c*', '-'), regexp_replace('bcc', '(b){1,1}?c*', '-')
SELECT regexp_replace('abcc', '(a(b){1,1}?)c*', '-'), regexp_replace('bcc', '((b){1,1})c*?', '-'), regexp_replace('bcc', '(b{1,1}?)c*', '-')
SELECT regexp_replace('abcc', '((a)(b){1,1}?)c*', '-'), regexp_replace('bcc', '((?:(b)){1,1}?)c*', '-')
