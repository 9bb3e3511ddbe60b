package dev.muro.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.net.Service;
import dev.muro.storage.StoreKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 sends its rows to node 4, which has no replica of them. */
final class FileTransferTest {
  private static final int ROW_COUNT = 6000;
  private static final int SIZE_BYTES = ROW_COUNT * 500;
  private static final Bytes HEADER = Bytes.ofUtf8("part 1");
  private static final Span ROWS = Span.ofPrefix(Bytes.of(StoreKeys.NEWEST_VERSION_SECTION));

  private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
  private final Map<Bytes, Bytes> receivedRows = new HashMap<>();
  private long sentBytes;

  @BeforeEach
  void loadRows() {
    cluster.runForSeconds(3);
    cluster.addBallast(ROW_COUNT, SIZE_BYTES / ROW_COUNT);
    cluster
        .getSimulation()
        .getNetwork()
        .setMessageFilter(
            (_, destination, service, message) -> {
              boolean arrives = cluster.getSimulation().getNode(destination).isRunning();
              sentBytes += service == Service.SNAPSHOT && arrives ? message.length() : 0;
              return false;
            });
  }

  @Test
  void transferResumesAfterAPowerLossOfTheReceiver() {
    registerReceiver();
    CompletableFuture<Boolean> interrupted = sendRows();
    cluster
        .getSimulation()
        .runUntil(() -> sentBytes > SIZE_BYTES * 2 / 3, SimulatedCluster.TIMEOUT);
    cluster.crashNode(4);
    assertThat(cluster.await(interrupted)).isFalse();
    assertThat(receivedRows).isEmpty();
    cluster.startStoppedNodes();
    cluster.runForSeconds(5);
    registerReceiver();

    assertThat(cluster.await(sendRows())).isTrue();

    assertThat(sentBytes).isLessThan(SIZE_BYTES * 4L / 3);
    // The other rows are the client's counters, which go on changing.
    receivedRows.values().removeIf(value -> value.length() < SIZE_BYTES / ROW_COUNT);
    assertThat(receivedRows).hasSize(ROW_COUNT);
    receivedRows.forEach((key, value) -> assertThat(cluster.getStore(1).get(key)).isEqualTo(value));
    assertThat(cluster.getStore(4).listImports()).isEmpty();
  }

  @Test
  void kindWithoutAReceiverIsRefused() {
    assertThat(cluster.await(sendRows())).isFalse();
    assertThat(sentBytes).isLessThan(1000);
  }

  private void registerReceiver() {
    cluster
        .getManager(4)
        .getFileTransfer()
        .registerReceiver(
            "rows",
            (header, files) -> {
              assertThat(header).isEqualTo(HEADER);
              files.listParts().forEach(part -> files.visitPart(part, receivedRows::put));
            });
  }

  private CompletableFuture<Boolean> sendRows() {
    return cluster
        .getManager(1)
        .getFileTransfer()
        .sendFiles(
            new NodeId(4),
            "rows",
            HEADER,
            cluster.getStore(1).openExport(List.of(ROWS)),
            SIZE_BYTES);
  }
}
