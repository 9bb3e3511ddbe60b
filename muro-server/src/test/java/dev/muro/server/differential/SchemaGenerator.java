package dev.muro.server.differential;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Generates the objects, rows and changes of the schemas {@code north} and {@code south}. Names are
 * random, so that their order is not that of the dependencies. Any statement may fail.
 */
public final class SchemaGenerator {
  private record Type(String name, List<String> values) {}

  private static final class Table {
    String name;
    final Map<String, Type> columns = new LinkedHashMap<>();

    /** Also has the columns that every table has. */
    final List<String> columnOrder = new ArrayList<>();

    /**
     * PostgreSQL gives a stored literal the default of an added column until the table is
     * rewritten, and misreads it after a type change.
     */
    boolean hasRowLiteral;

    Table(String name) {
      this.name = name;
    }
  }

  private final Choices choices;
  private final List<Type> scalarTypes = new ArrayList<>();
  private final List<Type> types = new ArrayList<>();
  private final List<Table> tables = new ArrayList<>();
  private final List<String> views = new ArrayList<>();
  private final List<String> numberDefaults = new ArrayList<>(List.of("2 / 100::numeric", "7"));
  private final List<String> statements = new ArrayList<>();
  private final List<String> probes = new ArrayList<>();
  private int nameCount;

  public SchemaGenerator(long seed) {
    choices = new Choices(seed);
    for (ColumnType type : ColumnType.values()) {
      scalarTypes.add(
          new Type(
              type.sqlName,
              type.values.stream().map(value -> "'" + value + "'::" + type.sqlName).toList()));
    }
    types.addAll(scalarTypes);
    statements.add("CREATE SCHEMA north; CREATE SCHEMA south; SET search_path = north, south");
    statements.add("SET TimeZone = 'Asia/Tokyo'");
    statements.add("CREATE TYPE north.period AS (starts_at timestamptz, day_count bigint)");
    statements.add(
        "CREATE FUNCTION south.round(x float8, n int) RETURNS float8 RETURN round(x::numeric, n) + 100");
    for (int step = 0; step < 45; step++) {
      switch (step < 4 ? 0 : step < 6 ? 1 : choices.nextInt(9)) {
        case 0 -> addType();
        case 1 -> addTable();
        case 2, 3 -> addView(choices.pickOne(tables));
        case 4 -> addRoutine(choices.pickOne(tables));
        case 5 -> addDependent(choices.pickOne(tables));
        default -> alterTable(choices.pickOne(tables));
      }
    }
    statements.add("SET TimeZone = 'UTC'");
    for (Table table : tables) {
      probes.add("TABLE " + table.name);
      probes.add(
          "INSERT INTO %s (id, amount) VALUES (100, 1000099) RETURNING *".formatted(table.name));
      probes.add("INSERT INTO %s (id, amount) VALUES (101, 1) RETURNING *".formatted(table.name));
      probes.add("DELETE FROM %s WHERE id = 1".formatted(table.name));
    }
    views.forEach(view -> probes.add("TABLE " + view));
    // Whether a drop succeeds shows the columns on which the restored views depend.
    for (Table table : tables) {
      table
          .columns
          .keySet()
          .forEach(column -> probes.add("ALTER TABLE %s DROP %s".formatted(table.name, column)));
    }
  }

  public List<String> getStatements() {
    return statements;
  }

  /** Returns statements that use the objects under the path {@code north, south}. Some write. */
  public List<String> getProbes() {
    return probes;
  }

  private String createName() {
    return choices.pickText("a%d", "m%d", "z%d", "\"B %d\"", "\"y'%d\"").formatted(nameCount++);
  }

  /**
   * Adds {@code template} with a schema and a new name as its first argument, and returns the name.
   */
  private String addObject(String template, Object... arguments) {
    String name = createName();
    addStatement(
        template.replaceFirst("@", choices.pickText("north.", "south.") + name), arguments);
    return name;
  }

  private void addStatement(String template, Object... arguments) {
    statements.add(template.formatted(arguments));
  }

  private Type pickType() {
    return choices.pickOne(
        choices.nextBoolean(50)
            ? types
            : types.subList(Math.max(0, types.size() - 4), types.size()));
  }

  private String pickValue(Type type) {
    return choices.pickOne(type.values());
  }

  private void addType() {
    Type first = pickType();
    Type second = pickType();
    Type base = choices.nextBoolean(50) ? scalarTypes.getLast() : choices.pickOne(scalarTypes);
    Type type;
    switch (choices.nextInt(3)) {
      case 0 -> {
        String name = addObject("CREATE TYPE @ AS ENUM ('z', 'it''s')");
        addStatement("ALTER TYPE %s ADD VALUE 'a' BEFORE 'it''s'", name);
        type = new Type(name, List.of("'z'::" + name, "'a'::" + name, "'it''s'::" + name));
        scalarTypes.add(type);
      }
      case 1 -> {
        String name =
            addObject(
                "CREATE DOMAIN @ AS %s DEFAULT %s CHECK (concat(VALUE) <> concat(%s, '!'))",
                base.name(), pickValue(base), pickValue(base));
        type = new Type(name, base.values());
        scalarTypes.add(type);
      }
      default -> {
        String name = addObject("CREATE TYPE @ AS (x %s, y %s)", first.name(), second.name());
        type =
            new Type(
                name,
                List.of(
                    "ROW(%s, %s)::%s".formatted(pickValue(first), pickValue(second), name),
                    "ROW(NULL, NULL)::" + name));
      }
    }
    types.add(type);
    if (choices.nextBoolean(40)) {
      types.add(
          new Type(
              type.name() + "[]",
              List.of("ARRAY[%s]::%s[]".formatted(pickValue(type), type.name()))));
    }
  }

  private String addColumn(Table table) {
    String name = createName();
    Type type = pickType();
    table.columns.put(name, type);
    table.columnOrder.add(name);
    return name
        + " "
        + type.name()
        + (choices.nextBoolean(50) && !table.hasRowLiteral ? " DEFAULT " + pickValue(type) : "");
  }

  private void addTable() {
    Table table = new Table("");
    table.name =
        addObject(
            "CREATE TABLE @ (%s, id %s, %s, amount int, rate numeric DEFAULT %s, %s)",
            addColumn(table),
            choices.pickText(
                "int PRIMARY KEY",
                "serial PRIMARY KEY",
                "int",
                "bigint GENERATED BY DEFAULT AS IDENTITY UNIQUE"),
            addColumn(table),
            choices.pickOne(numberDefaults),
            addColumn(table));
    table.columnOrder.add(1, "id");
    table.columnOrder.addAll(3, List.of("amount", "rate"));
    tables.add(table);
    for (int id = 1; id <= 2; id++) {
      addStatement(
          "INSERT INTO %s (id, amount, %s) VALUES (%d, %<d0, %s)",
          table.name,
          String.join(", ", table.columns.keySet()),
          id,
          table.columns.values().stream().map(this::pickValue).collect(Collectors.joining(", ")));
    }
  }

  private String pickColumn(Table table) {
    return choices.pickOne(List.copyOf(table.columns.keySet()));
  }

  private void addView(Table table) {
    String query =
        choices.pickText(
            "AS SELECT * FROM %1$s",
            "AS SELECT to_jsonb(t), t.%2$s FROM %1$s t",
            "AS SELECT *, t::text AS whole FROM %1$s t",
            "AS SELECT (r).%2$s, to_json(r) FROM (SELECT t AS r FROM %1$s t) s",
            "(amount, id) AS SELECT id, amount, %2$s FROM %1$s",
            "(p, q) AS SELECT t.id, u.id FROM %1$s t JOIN %4$s u USING (id)",
            "AS SELECT id, amount / 100::numeric AS units, %3$s AS fixed FROM %1$s",
            "AS SELECT id, count(*), max(%2$s::text), amount FROM %1$s GROUP BY id",
            "AS SELECT (coalesce(t, %5$s)).*, (CASE WHEN t.id = 2 THEN t ELSE %5$s END)::text AS whole FROM (VALUES (2), (9)) v (n) LEFT JOIN %1$s t ON t.id = n",
            "AS SELECT to_jsonb(r) FROM (SELECT t FROM %1$s t UNION ALL SELECT %5$s) s (r)",
            "AS SELECT to_jsonb(ARRAY[t, %5$s]) AS first, to_jsonb(r) FROM %1$s t, LATERAL (VALUES (t), (%5$s)) v (r)",
            "AS SELECT round(rate, 1) AS exact, round(amount / 7::float8, 1) AS rough, round(rate) FROM %1$s",
            "AS SELECT id, (ROW('2027-02-01 00:00', amount)::north.period).starts_at FROM %1$s",
            "AS SELECT id, amount * interval '1' hour AS span, interval '1' day AS term FROM %1$s",
            "AS WITH c AS (SELECT id, %2$s FROM %1$s) SELECT * FROM c UNION ALL TABLE c");
    table.hasRowLiteral |= query.contains("%5$s");
    views.add(
        addObject(
            "CREATE VIEW @ " + query,
            table.name,
            pickColumn(table),
            pickValue(pickType()),
            choices.pickOne(tables).name,
            formatRowLiteral(table)));
    if (choices.nextBoolean(30)) {
      views.add(addObject("CREATE VIEW @ (renamed) AS SELECT * FROM %s", choices.pickOne(views)));
    }
  }

  /**
   * Returns an untyped literal of a row with an id, an amount and a rate, unless a change failed.
   */
  private static String formatRowLiteral(Table table) {
    Map<String, String> values = Map.of("id", "7", "amount", "5", "rate", "9");
    return table.columnOrder.stream()
        .map(name -> values.getOrDefault(name, ""))
        .collect(Collectors.joining(",", "'(", ")'"));
  }

  private void addRoutine(Table table) {
    Type type = pickType();
    String value = pickValue(type);
    String definition =
        choices.pickText(
            "(OUT a int, b numeric = 3 / 100::numeric, OUT c numeric) RETURNS SETOF record LANGUAGE plpgsql AS 'BEGIN a := 1; c := $2; RETURN NEXT; END'",
            "(INOUT a int = 4, OUT text) RETURNS SETOF record LANGUAGE sql AS 'SELECT a, ''x'''",
            "(a %2$s = %3$s) RETURNS TABLE (b text, c int) LANGUAGE sql AS 'SELECT a::text, 1'",
            "(a %2$s = %3$s) RETURNS text RETURN a::text",
            "(VARIADIC a int[] = '{1}') RETURNS int IMMUTABLE STRICT RETURN a[1]",
            "(a %1$s = NULL) RETURNS bool LANGUAGE sql AS 'SELECT a IS NULL'",
            "() RETURNS SETOF %1$s LANGUAGE sql AS 'SELECT NULL::%4$s WHERE false'",
            "() RETURNS bigint RETURN (SELECT sum(amount) FROM %1$s)");
    String name =
        addObject(
            "CREATE FUNCTION @" + definition,
            table.name,
            type.name(),
            value,
            table.name.replace("'", "''"));
    probes.add("SELECT * FROM " + name + "()");
    if (definition.contains("RETURNS bigint") || definition.contains("RETURNS int")) {
      numberDefaults.add(name + "()");
      addStatement(
          "ALTER TABLE %s ALTER rate SET DEFAULT %s()", choices.pickOne(tables).name, name);
    } else if (!definition.contains("NULL::")) {
      views.add(addObject("CREATE VIEW @ AS SELECT * FROM %s()", name));
    }
  }

  private void addDependent(Table table) {
    String name = createName();
    switch (choices.nextInt(7)) {
      case 0 ->
          addStatement(
              "ALTER TABLE %s ADD CONSTRAINT %s CHECK (amount / 100::numeric <= 10000) %s",
              table.name, name, choices.pickText("", "NOT VALID"));
      case 1 ->
          addStatement(
              "CREATE UNIQUE INDEX %s ON %s ((amount / 1e2) DESC) WHERE id > 0::bigint",
              name, table.name);
      case 2 ->
          addStatement(
              "ALTER TABLE %s ADD CONSTRAINT %s FOREIGN KEY (id) REFERENCES %s (id) ON DELETE CASCADE",
              table.name, name, choices.pickOne(tables).name);
      case 3 ->
          addStatement(
              "ALTER TABLE %s ADD CONSTRAINT %s CHECK ('%s'::regclass IS NOT NULL)",
              table.name, name, tables.getFirst().name.replace("'", "''"));
      case 4 -> addStatement("CREATE INDEX %s ON %s (%s, id)", name, table.name, pickColumn(table));
      case 5 ->
          addStatement(
              "COMMENT ON COLUMN %s.%s IS 'it''s'; GRANT SELECT (%2$s) ON %1$s TO PUBLIC",
              table.name, pickColumn(table));
      default ->
          addStatement(
              "CREATE TRIGGER %s BEFORE INSERT ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s()",
              name,
              table.name,
              choices.pickText(
                  "NEW.amount / 100::numeric > 10000", "(NEW).amount > 1", "NEW IS NOT NULL"),
              addObject(
                  "CREATE FUNCTION @() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.rate := -1; RETURN NEW; END'"));
    }
  }

  private void alterTable(Table table) {
    String column = pickColumn(table);
    String name = createName();
    switch (choices.nextInt(6)) {
      case 0, 1 -> addStatement("ALTER TABLE %s ADD %s", table.name, addColumn(table));
      case 2 -> {
        addStatement("ALTER TABLE %s DROP %s, ADD %s", table.name, column, addColumn(table));
        table.columns.remove(column);
        table.columnOrder.remove(column);
      }
      case 3 -> {
        addStatement("ALTER TABLE %s RENAME %s TO %s", table.name, column, name);
        table.columns.put(name, table.columns.remove(column));
        table.columnOrder.replaceAll(old -> old.equals(column) ? name : old);
      }
      case 4 -> {
        if (!table.hasRowLiteral) {
          addStatement("ALTER TABLE %s ALTER amount TYPE bigint", table.name);
        }
      }
      default -> {
        if (statements.stream()
            .noneMatch(
                statement ->
                    statement.contains("(a " + table.name)
                        || statement.contains("SETOF " + table.name))) {
          addStatement("ALTER TABLE %s RENAME TO %s", table.name, name);
          table.name = name;
        }
      }
    }
  }
}
