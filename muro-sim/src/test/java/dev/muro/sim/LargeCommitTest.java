package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.net.TrafficClass;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import org.junit.jupiter.api.Test;

class LargeCommitTest {
  @Test
  void largeCommitLeavesTheConnectionOfSmallRequestsFree() {
    KvCluster cluster = new BankFixture(1).cluster;
    Bytes key = BankKeys.encodeAccountKey(FAR_ACCOUNT);
    Bytes value = Bytes.wrap(new byte[1 << 20]);
    long initialBytes = cluster.countSentBytes(NEAR_LEADER, TrafficClass.FOREGROUND);

    KvTransaction writer = cluster.getClient(NEAR_LEADER).begin(KvClient.ANY_SCHEMA_VERSION, null);
    writer.put(key, value);
    cluster.await(writer.commit());

    assertThat(cluster.countSentBytes(NEAR_LEADER, TrafficClass.FOREGROUND) - initialBytes)
        .isLessThan(value.length() / 10);
    assertThat(cluster.readValue(NEAR_LEADER, key)).isEqualTo(value);
  }
}
