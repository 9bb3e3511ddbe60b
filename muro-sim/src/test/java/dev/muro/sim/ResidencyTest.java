package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two key spaces, of which the row cache of a simulated node holds only one. */
class ResidencyTest {
  private static final Bytes FIRST = Bytes.of(0, 0, 2, 1);
  private static final Bytes SECOND = Bytes.of(0, 0, 2, 2);

  private final KvCluster cluster = KvCluster.createWithMirrors(1, StagingLimits.DEFAULT);
  private final NodeId node =
      cluster.getLayout(BankFixture.HOME_LEADER).locateKey(FIRST).descriptor().voters().getFirst();

  @BeforeEach
  void insertRows() {
    KvTransaction insertion = cluster.getClient(node).begin(1, null);
    for (int index = 0; index < 80; index++) {
      insertion.put(FIRST.concat(Bytes.of(index)), Bytes.wrap(new byte[1000]));
      insertion.put(SECOND.concat(Bytes.of(index)), Bytes.wrap(new byte[1000]));
    }
    cluster.await(insertion.commit());
    cluster.runFor(Duration.ofSeconds(1));
  }

  @Test
  void onlyAMuchBusierSpanDisplacesAResidentOne() {
    assertThat(listResidentKeySpaces()).isEmpty();

    readKeySpace(FIRST, 100);
    assertThat(listResidentKeySpaces()).containsExactly(FIRST);
    readKeySpace(SECOND, 150);
    assertThat(listResidentKeySpaces()).containsExactly(FIRST);
    readKeySpace(SECOND, 150);
    assertThat(listResidentKeySpaces()).containsExactly(SECOND);
  }

  @Test
  void surgeDisplacesAResidentSpanWithinSeconds() {
    runSeconds(120, () -> readRow(node, FIRST, 100));
    assertThat(listResidentKeySpaces()).containsExactly(FIRST);

    runSeconds(4, () -> readRow(node, SECOND, 600));

    assertThat(listResidentKeySpaces()).containsExactly(SECOND);
  }

  @Test
  void spanWithFarMoreWritesThanReadsIsNotResident() {
    readKeySpace(FIRST, 20);
    assertThat(listResidentKeySpaces()).containsExactly(FIRST);

    for (int count = 0; count < 200; count++) {
      WriteBatch batch = cluster.getStore(node).createBatch();
      Mvcc.insert(batch, FIRST.concat(Bytes.of(100, count)), 1, Bytes.of(1));
      cluster.getStore(node).write(batch);
    }
    cluster.runFor(Duration.ofSeconds(20));
    readKeySpace(FIRST, 20);
    assertThat(listResidentKeySpaces()).isEmpty();
    readKeySpace(FIRST, 100);
    assertThat(listResidentKeySpaces()).containsExactly(FIRST);
  }

  @Test
  void standbyPrefersItsLeadersSpanOnlyAtAPeak() {
    NodeId standby = KvCluster.getNode(1, 0);
    runSeconds(10, () -> readRow(standby, FIRST, 300));
    runSeconds(
        20,
        () -> {
          readRow(standby, FIRST, 300);
          readRow(node, SECOND, 900);
        });
    assertThat(listResidentKeySpaces(standby)).containsExactly(FIRST);

    runSeconds(
        6,
        () -> {
          readRow(standby, FIRST, 1000);
          readRow(node, SECOND, 4000);
        });

    assertThat(listResidentKeySpaces(standby)).containsExactly(SECOND);
  }

  /** Runs {@code reads} every 300 ms. */
  private void runSeconds(int seconds, Runnable reads) {
    for (int millis = 0; millis < 1000 * seconds; millis += 300) {
      reads.run();
      cluster.runFor(Duration.ofMillis(300));
    }
  }

  private void readKeySpace(Bytes keySpace, int readCount) {
    readRow(node, keySpace, readCount);
    cluster.runFor(Duration.ofSeconds(2));
  }

  private void readRow(NodeId reader, Bytes keySpace, int readCount) {
    for (int count = 0; count < readCount; count++) {
      Mvcc.get(cluster.getStore(reader), keySpace.concat(Bytes.of(7)), Mvcc.MAX_TIMESTAMP);
    }
  }

  private List<Bytes> listResidentKeySpaces() {
    return listResidentKeySpaces(node);
  }

  private List<Bytes> listResidentKeySpaces(NodeId holder) {
    RowCache cache = cluster.getStore(holder).getRowCache();
    return Stream.of(FIRST, SECOND)
        .filter(
            keySpace ->
                cache
                    .getResidentSpans()
                    .isResident(Mvcc.getStoreRanges(Span.ofPrefix(keySpace)).getFirst()))
        .toList();
  }
}
