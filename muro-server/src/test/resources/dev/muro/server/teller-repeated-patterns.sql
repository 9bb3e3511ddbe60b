SELECT regexp_match('ab', '(((?=a)a*){2,}(?<!b)b){1,1}'), 'ab' ~ '^(^a*){2}b'
SELECT regexp_match('aaxabaaaabx', '((.){2}.)*(.b)\2')
SELECT to_timestamp('21T00-2453 17/+02/', 'FXHH24"T"TZM""J/TZH/')
SELECT regexp_match('a', '((b{0}){1,1}?)*a'), regexp_replace('bcc', '((b){1,1}?)c*', '-'), regexp_replace('bcc', '(b){1,1}?c*', '-')
SELECT regexp_replace('abcc', '(a(b){1,1}?)c*', '-'), regexp_replace('bcc', '((b){1,1})c*?', '-'), regexp_replace('bcc', '(b{1,1}?)c*', '-')
SELECT regexp_replace('abcc', '((a)(b){1,1}?)c*', '-'), regexp_replace('bcc', '((?:(b)){1,1}?)c*', '-')
SELECT 'ab' ~ '($)?(a{0})\1', 'a' ~ '($)?(a{0})\1', '' ~ '($)?(a{0})\1', 'ab' ~ '($)(a{0})\1', 'a😀' ~ '($)?(a{0})\1'
SELECT regexp_replace('abab', '($)?(b?)\1', '<\&>', 'g'), regexp_replace('aab', '($|a)(b)?\2*|$', '<\&>', 'g'), regexp_count('a b', '(\M)?\1')
SELECT regexp_match('b😀a', '[ab](([ab]??.?b{0,2}|.{2,})|\2?[^a]){2}a\1*'), regexp_match('😀😀a', '.*()(|\1\1{0,2}?)((\2{2}[^a]{0,2}){2,})')
SELECT regexp_match('babc', '(?:(.))*a\1\1??'), regexp_match('xbabxc', '(.(.))*a\2')
