package dev.muro.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.storage.cache.RowCache;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.StagingLimits;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two key spaces, of which the row cache of a simulated node holds only one. */
class ResidencyTest {
  private static final Bytes FIRST = Bytes.of(0, 0, 2, 1);
  private static final Bytes SECOND = Bytes.of(0, 0, 2, 2);

  private final KvCluster cluster = KvCluster.createWithMirrors(1, StagingLimits.DEFAULT);
  private final NodeId node =
      cluster.getLayout(BankFixture.HOME_LEADER).locateKey(FIRST).descriptor().voters().getFirst();

  @Test
  void onlyAMuchBusierSpanDisplacesAResidentOne() {
    KvTransaction insertion = cluster.getClient(node).begin(1, null);
    for (int index = 0; index < 80; index++) {
      insertion.put(FIRST.concat(Bytes.of(index)), Bytes.wrap(new byte[1000]));
      insertion.put(SECOND.concat(Bytes.of(index)), Bytes.wrap(new byte[1000]));
    }
    cluster.await(insertion.commit());
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(listResidentKeySpaces()).isEmpty();

    readKeySpace(FIRST, 100);
    assertThat(listResidentKeySpaces()).containsExactly(FIRST);
    readKeySpace(SECOND, 150);
    assertThat(listResidentKeySpaces()).containsExactly(FIRST);
    readKeySpace(SECOND, 150);
    assertThat(listResidentKeySpaces()).containsExactly(SECOND);
  }

  private void readKeySpace(Bytes keySpace, int readCount) {
    for (int count = 0; count < readCount; count++) {
      Mvcc.get(cluster.getStore(node), keySpace.concat(Bytes.of(7)), Mvcc.MAX_TIMESTAMP);
    }
    cluster.runFor(Duration.ofSeconds(2));
  }

  private List<Bytes> listResidentKeySpaces() {
    RowCache cache = cluster.getStore(node).getRowCache();
    return Stream.of(FIRST, SECOND)
        .filter(
            keySpace ->
                cache
                    .getResidentSpans()
                    .isResident(Mvcc.getStoreRanges(Span.ofPrefix(keySpace)).getFirst()))
        .toList();
  }
}
