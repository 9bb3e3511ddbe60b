package dev.muro.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.NodeId;
import dev.muro.exec.distributed.TaskRequest;
import dev.muro.types.KeyCodec;
import dev.muro.types.QuerySettings;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In three sites of four nodes, the nodes 6 and 10 start the queries of node 1 in their sites. */
@ParameterizedClass
@ValueSource(
    strings = {
      "SELECT sum(id) FROM items",
      "SELECT sum(a.id) FROM items a JOIN items b ON a.id + 1 = b.id + 1"
    })
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RelayedStartTest {
  private static final long ROW_COUNT = 1200;

  private final TestCluster cluster = new TestCluster(64 << 20, null, 4);
  private final String sql;

  RelayedStartTest(String sql) {
    this.sql = sql;
  }

  @BeforeEach
  void createTable() {
    cluster.execute("CREATE TABLE items (id int PRIMARY KEY)");
    cluster.execute("INSERT INTO items SELECT generate_series(1, %d)".formatted(ROW_COUNT));
    cluster.setRowCount("items", 10e6);
    cluster.splitAt(LongStream.range(1, 12).mapToObj(part -> KeyCodec.encode(100 * part)).toList());
    cluster.putSetting(QuerySettings.JOIN_METHOD, "repartition");
    cluster.putSetting(QuerySettings.JOIN_SITE, "data");
    cluster.putSetting(QuerySettings.COPY, "cheapest");
  }

  @AfterEach
  void checkEverythingIsReleased() throws InterruptedException {
    cluster.waitUntilIdle();
    cluster.close();
  }

  @Test
  void specificationCrossesEachLinkOnce() {
    List<NodeId> receivers = new CopyOnWriteArrayList<>();
    cluster.network.interceptor =
        message -> {
          if ((message.request() instanceof TaskRequest.Start
                  || message.request() instanceof TaskRequest.StartSite)
              && !cluster
                  .topology
                  .getSiteOf(message.source())
                  .equals(cluster.topology.getSiteOf(message.destination()))) {
            receivers.add(message.destination());
          }
          return TaskNetwork.deliverNow(message);
        };
    checkResult();
    assertThat(receivers).containsExactly(new NodeId(6), new NodeId(10));
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void querySurvivesADeadRelayOrReceiver(int nodeId) {
    cluster.network.deadNodes.add(new NodeId(nodeId));
    checkResult();
  }

  @Test
  void rowsCountOnceIfTheRelaysResponsesAreLost() {
    cluster.network.losesResponse = (_, request) -> request instanceof TaskRequest.StartSite;
    checkResult();
  }

  private void checkResult() {
    assertThat(cluster.query(sql)).containsExactly(String.valueOf(ROW_COUNT * (ROW_COUNT + 1) / 2));
  }
}
