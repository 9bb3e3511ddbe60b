package dev.muro.sim.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import dev.muro.common.GroupId;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.replica.GroupAdmin;
import dev.muro.replica.GroupDescriptor;
import dev.muro.replica.Layout;
import dev.muro.types.KeyCodec;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySpacePlacementTest {
  /** More than one round of splits reaches. */
  private static final int GROUP_COUNT = 19;

  private final SqlCluster cluster = new SqlCluster(1);

  @Test
  void newKeySpacesReachTheGroupsOfTheirRowsInSeveralRounds() {
    cluster.runStatement(0, "CALL muro.pause_allocator()");
    cluster.runStatement(0, "CREATE TABLE items (id bigint PRIMARY KEY)");
    cluster.getSimulation().runFor(Duration.ofMillis(100));
    int tableId = cluster.getFirstNode().getCatalog().getTable("items").id();
    IntStream.range(0, GROUP_COUNT).forEach(id -> createGroup(tableId, id));

    cluster.runStatement(0, "ALTER TABLE items SET (slice_column = id, slice_bounds = '5, 12')");

    cluster.getSimulation().runFor(Duration.ofSeconds(1));
    Layout layout = cluster.getFirstNode().getData().replicas().getDirectory().getLayout();
    List<Integer> keySpaceIds =
        cluster.getFirstNode().getCatalog().getTable("items").listKeySpaces();
    assertThat(keySpaceIds).hasSizeGreaterThan(2);
    assertThat(layout.getRoutes()).hasSize(GROUP_COUNT + 2);
    for (long id = 0; id < GROUP_COUNT; id++) {
      Bytes suffix = KeyCodec.encode(id);
      assertThat(keySpaceIds.stream().map(keySpace -> StorageKeys.createKey(keySpace, suffix)))
          .extracting(layout::locateKey)
          .containsOnly(layout.locateKey(StorageKeys.createKey(tableId, suffix)));
    }
  }

  private void createGroup(int tableId, int rowId) {
    GroupAdmin admin = cluster.getFirstNode().getData().replicas().getAdmin();
    Span span =
        StorageKeys.createSpan(
            tableId, new Span(KeyCodec.encode((long) rowId), KeyCodec.encode(rowId + 1L)));
    GroupId groupId =
        cluster
            .await(
                admin.split(
                    GroupDescriptor.INITIAL_USER_GROUP, GroupAdmin.ANY_GENERATION, List.of(span)))
            .newGroup()
            .groupId();
    List<NodeId> voters =
        IntStream.range(0, 3)
            .mapToObj(copy -> cluster.listSiteNodes((rowId + copy) % 4).getLast())
            .toList();
    cluster.await(admin.changeReplicas(groupId, GroupAdmin.ANY_GENERATION, voters));
  }
}
