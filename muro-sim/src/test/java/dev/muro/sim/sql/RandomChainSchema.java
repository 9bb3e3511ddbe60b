package dev.muro.sim.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A seeded chain of tables with scattered keys, of which only the first names the site of a row.
 * Names, key types, depth and the order of the DDL vary, and half of the references have no
 * constraint.
 */
final class RandomChainSchema {
  static final int ROW_COUNT = 1500;

  private record Table(String name, String keyType, List<String> keys) {}

  private final Random random;
  private final List<Table> tables = new ArrayList<>();
  private final List<String> definitions = new ArrayList<>();
  private final List<String> inserts = new ArrayList<>();
  private final List<String> alterations = new ArrayList<>();

  RandomChainSchema(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    for (int depth = random.nextInt(2, 5); tables.size() < depth; ) {
      addTable("t" + tables.size() + "_" + Integer.toHexString(random.nextInt()));
    }
  }

  /** Returns the statements that create and fill the tables. */
  List<String> listStatements() {
    return Stream.of(definitions, inserts, alterations).flatMap(List::stream).toList();
  }

  /** Returns a point query for a row that belongs to {@code site}, in any table but the first. */
  String drawQuery(int site) {
    Table table = tables.get(random.nextInt(1, tables.size()));
    int row = random.nextInt(ROW_COUNT / SqlCluster.SITE_COUNT) * SqlCluster.SITE_COUNT + site;
    return "SELECT amount FROM %s WHERE id = %s".formatted(table.name(), table.keys().get(row));
  }

  /** Returns an update of the row of {@link #drawQuery}. */
  String drawUpdate(int site) {
    return drawQuery(site)
        .replace("SELECT amount FROM", "UPDATE")
        .replace("WHERE", "SET amount = amount + 1 WHERE");
  }

  private void addTable(String name) {
    String keyType = List.of("bigint", "uuid", "text").get(random.nextInt(3));
    Table table =
        new Table(name, keyType, Stream.generate(() -> drawKey(keyType)).limit(ROW_COUNT).toList());
    Table parent = tables.isEmpty() ? null : tables.getLast();
    String owner =
        (parent == null ? "int" : parent.keyType()) + (random.nextInt(3) == 0 ? "" : " NOT NULL");
    int declaration = parent == null ? 0 : random.nextInt(4);
    if (declaration == 1) {
      alterations.add(
          "ALTER TABLE %s ADD FOREIGN KEY (owner) REFERENCES %s".formatted(name, parent.name()));
    } else if (declaration == 2) {
      owner += " REFERENCES " + parent.name();
    }
    String kind = "int NOT NULL";
    if (random.nextBoolean()) {
      definitions.add("CREATE TABLE " + name + "_kinds (id int PRIMARY KEY)");
      inserts.add("INSERT INTO " + name + "_kinds VALUES (0), (1)");
      kind += " REFERENCES " + name + "_kinds";
    }
    definitions.add(
        "CREATE TABLE %s (id %s PRIMARY KEY, kind %s, owner %s, amount int NOT NULL)"
            .formatted(name, keyType, kind, owner));
    inserts.add(
        IntStream.range(0, ROW_COUNT)
            .mapToObj(
                row ->
                    "(%s, %d, %s, 0)"
                        .formatted(
                            table.keys().get(row),
                            random.nextInt(2),
                            parent == null ? row % SqlCluster.SITE_COUNT : parent.keys().get(row)))
            .collect(Collectors.joining(", ", "INSERT INTO " + name + " VALUES ", "")));
    tables.add(table);
  }

  private String drawKey(String keyType) {
    return keyType.equals("bigint")
        ? Long.toString(random.nextLong(Long.MAX_VALUE))
        : "'" + new UUID(random.nextLong(), random.nextLong()) + "'";
  }

  @Override
  public String toString() {
    return definitions + " " + alterations;
  }
}
