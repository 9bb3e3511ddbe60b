package dev.muro.server.differential;

import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Generates immutable expressions over the columns of {@link #COLUMNS}. */
public final class ExpressionGenerator {
  /** Creates the types that the expressions name, in the first schema of the path. */
  public static final String TYPES =
      """
      CREATE TYPE mood AS ENUM ('low', 'high');
      CREATE DOMAIN cents AS bigint CHECK (VALUE > -9000000000);
      CREATE DOMAIN code AS varchar(4);
      CREATE TYPE pair AS (x int, y numeric(6, 2))""";

  public static final String COLUMNS =
      """
      s smallint, i int, l bigint, n numeric, m numeric(12, 2), r real, f float8, c cents, t text,
      v varchar(8), h char(3), b bool, d date, w timestamp, a int[], j jsonb, e mood, p pair, k code""";

  public static final String ROWS =
      """
      (1, 7, 1000099, 2.5, 19.99, 0.1, 0.3, 250, 'ab', '12', 'a', true, '2027-01-31',
        '2027-03-01 10:30', '{1,7}', '{"k": 3}', 'low', '(1,1.5)', '10'),
      (-3, 1999, 3, 7, 4, -2.5, 9, -7, 'it''s', '3 ', 'ab', false, '2024-02-29',
        '1999-12-31', '{}', '[2]', 'high', '(,)', '9'),
      (2, NULL, NULL, 3, NULL, NULL, 2, NULL, NULL, '5', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)""";

  /** In a form, {@code #x} stands for an expression of the category {@code x}. */
  private static final Pattern PLACEHOLDER = Pattern.compile("#([a-z])");

  private static final Map<String, String> LEAVES =
      Map.of(
          "i",
              "s;i;l;c;2;-3;7::bigint;5::smallint;2147483647::bigint;5000000000;NULL::bigint;40::cents;(p).x",
          "n",
              "n;m;r;f;100::numeric;1e2;-4::numeric;0.50;-1.5;3::numeric(5, 1);2::float8;0.1::real;NULL::numeric;(p).y",
          "t",
              "t;v;h;k;'a'::text;'it''s'::text;'a\\b'::varchar;'a'::char(3);'abc'::varchar(2);'n'::name;NULL::text",
          "b",
              "b;true;NULL::bool;p IS NULL;p IS NOT NULL;p IS DISTINCT FROM NULL;e = 'low';j ? 'k';p = ROW(1, 1.5)::pair",
          "d", "d;w;date '2027-01-02';timestamp '2027-01-02 03:04:05.6';NULL::date",
          "a", "a;'{2,3}'::int[];'{}'::int[];NULL::int[]");

  private static final Map<String, String> FORMS =
      Map.of(
          "i",
              "#i + #i;#i - #i;#i * 2;#i / 3;#i % 7;- #i;abs(#i);length(#t);#n::bigint;#b::int;(#a)[1];"
                  + "coalesce(#i, #i);nullif(#i, #i);greatest(#i, #i);position(#t IN #t);#i & 6;(j ->> 'k')::int;"
                  + "CASE WHEN #b THEN #i END;CASE #i WHEN 2 THEN #i ELSE #i END;d - date '2020-01-01';cardinality(#a)",
          "n",
              "#n + #n;#n * #i;#i / 100::numeric;#i / 1e1;#n / 3;#i / m;n / i;round(#n);round(#i::numeric / 7, 2);"
                  + "- #n;#i::numeric(14, 1);#i::float8;coalesce(#i, #n);least(#n, #i);nullif(#n, #i);sign(#n);"
                  + "CASE WHEN #b THEN #i ELSE #n END;extract(day FROM #d);(ARRAY[#i, #n])[1];sqrt(abs(#i));trunc(#i)",
          "t",
              "#t || #t;#t || #i::text;lower(#t);left(#t, 2);substring(#t FROM 2 FOR 1);trim(BOTH 'a' FROM #t);"
                  + "#n::text;#b::text;#t::varchar(2);#t::char(2);coalesce(#t, #t);nullif(#t, 'a');replace(#t, 'a', '''');"
                  + "CASE WHEN #b THEN #t ELSE 'x' END;j ->> 'k';j['k']::text;overlay(#t PLACING 'x' FROM 1);md5(#t)",
          "b",
              "#i < #i;#n >= #i;#n = #n;#t <> #t;#d < #d;#b AND #b;#b OR #b;NOT #b;#b IS TRUE;#b IS NOT FALSE;#b IS UNKNOWN;"
                  + "#n IS NULL;#i IS DISTINCT FROM #n;#t IS NOT DISTINCT FROM #t;#i IN (1, 7, #i);#n NOT IN (#i, 2.5);"
                  + "#i BETWEEN #i AND #n;#t LIKE 'a%';#t NOT ILIKE 'A!_' ESCAPE '!';#t ~ '^a';#t SIMILAR TO '(a|1)%';"
                  + "#i = ANY (#a);#i < ALL (#a);#t LIKE ANY (ARRAY['a%', '1_']);#a @> #a;(#i, #t) < (#i, #t);"
                  + "(#i, (i, t)) = (#i, (i, t));(#i, #n) IS NULL;ROW(#i::int % 9, 2)::pair IS DISTINCT FROM p;"
                  + "e IN ('low', 'high');e > ANY (ARRAY['low'::mood])",
          "d",
              "#d + interval '1 mon';#d::date + 3;date_trunc('month', #d::timestamp);coalesce(#d, #d);greatest(#d, #d)",
          "a", "ARRAY[#i, 1]::int[];#a || #a;(#a)[1:1];array_append(#a, i);coalesce(#a, '{4}')");

  private final Choices choices;

  public ExpressionGenerator(long seed) {
    choices = new Choices(seed);
  }

  public String generateExpression() {
    return generateExpression(choices.pickText("i", "n", "n", "t", "b", "b", "d", "a"), 3);
  }

  /** Returns the clauses of an ALTER TABLE that changes the types of some of {@link #COLUMNS}. */
  public String generateTypeChange() {
    List<String> options =
        List.of(
            "s int;s numeric",
            "i bigint;i numeric;i float8",
            "l numeric;l int",
            "n bigint;n int;n float8",
            "m bigint;m numeric(14, 4)",
            "r float8",
            "f numeric;f int",
            "v text;v int USING v::int;v varchar(20)",
            "c numeric;c float8;c int",
            "k int USING k::int;k text",
            "h text",
            "d timestamp",
            "w date");
    return choices.pickSome(options, 4).stream()
        .map(option -> "ALTER " + choices.pickText(option.split(";")).replaceFirst(" ", " TYPE "))
        .collect(Collectors.joining(", "));
  }

  private String generateExpression(String category, int depth) {
    Map<String, String> options =
        depth == 0 || (depth < 3 && choices.nextBoolean(45)) ? LEAVES : FORMS;
    String form = choices.pickText(options.get(category).split(";"));
    return "("
        + PLACEHOLDER
            .matcher(form)
            .replaceAll(
                match -> Matcher.quoteReplacement(generateExpression(match.group(1), depth - 1)))
        + ")";
  }
}
