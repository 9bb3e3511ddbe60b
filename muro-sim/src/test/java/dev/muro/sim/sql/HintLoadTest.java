package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes load the hints of an index whose groups are led in several sites. */
class HintLoadTest {
  private static final int BATCH_ROW_COUNT = 6000;

  private final SqlCluster cluster = new SqlCluster(1);

  @BeforeEach
  void createTables() {
    List.of(
            "CALL muro.pause_allocator()",
            "CREATE TABLE owners (id int PRIMARY KEY)",
            "CREATE TABLE items (id int PRIMARY KEY, owner int NOT NULL REFERENCES owners)",
            "INSERT INTO owners VALUES (0), (1), (2)",
            "CALL muro.place_rows('items_pkey', '2000', NULL, 'r03', 'r02,r03,r04')")
        .forEach(sql -> cluster.runStatement(0, sql));
  }

  @Test
  void lookupsThatConfirmAHintCauseNoLoad() {
    SqlNode node = cluster.listRunningNodes().getFirst();
    insertItems(0);
    missHints(node);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    insertItems(1);
    int keySpaceId = node.getCatalog().findIndex("items_pkey").orElseThrow().keySpaceId();

    for (long id = 0; id < 200; id += 2) {
      node.getHints()
          .recordSuffix(
              StorageKeys.createKey(keySpaceId, KeyCodec.encode(id)), KeyCodec.encode(id % 3, id));
    }
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(countCorrectHints(node)).isCloseTo(BATCH_ROW_COUNT, Offset.offset(5L));
  }

  @Test
  void nodeDoesNotCopySegmentsThatPrecedeALoad() {
    List<SqlNode> nodes = cluster.listRunningNodes();
    insertItems(0);
    nodes.subList(0, nodes.size() - 1).forEach(this::missHints);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
    assertThat(countCorrectHints(nodes.getFirst())).isCloseTo(BATCH_ROW_COUNT, Offset.offset(5L));

    insertItems(1);
    missHints(nodes.getLast());
    cluster.getSimulation().runFor(Duration.ofSeconds(2));

    assertThat(countCorrectHints(nodes.getLast()))
        .isCloseTo(2 * BATCH_ROW_COUNT, Offset.offset(5L));
  }

  private void insertItems(int parity) {
    cluster.runStatement(
        0,
        "INSERT INTO items SELECT id, id %% 3 FROM generate_series(%d, %d, 2) id"
            .formatted(parity, 2 * BATCH_ROW_COUNT - 1));
  }

  private void missHints(SqlNode node) {
    for (int id = 0; id < 40; id += 2) {
      String query = "SELECT * FROM items WHERE id = " + id;
      cluster.await(node.submitTask(_ -> SqlSession.runTransaction(node, true, query)));
    }
  }

  private long countCorrectHints(SqlNode node) {
    int keySpaceId = node.getCatalog().findIndex("items_pkey").orElseThrow().keySpaceId();
    return LongStream.range(0, 2 * BATCH_ROW_COUNT)
        .filter(
            id ->
                KeyCodec.encode(id % 3, id)
                    .equals(
                        node.getHints()
                            .findSuffix(StorageKeys.createKey(keySpaceId, KeyCodec.encode(id)))))
        .count();
  }
}
