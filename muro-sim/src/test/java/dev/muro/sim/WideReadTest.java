package dev.muro.sim;

import static dev.muro.sim.BankFixture.FAR_ACCOUNT;
import static dev.muro.sim.BankFixture.FAR_LEADER;
import static dev.muro.sim.BankFixture.NEAR_LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.muro.common.Bytes;
import dev.muro.sim.bank.BankKeys;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent reads whose responses each take as long as 3.2 MB on a link of 100 Mbit/s. */
class WideReadTest {
  private static final Bytes VALUE = Bytes.wrap(new byte[100_000]);
  private static final long TRANSFER_NANOS = Duration.ofMillis(256).toNanos();

  /** A send queue holds 48 MiB. */
  private static final int MAX_QUEUED_COUNT = 15;

  private final KvCluster cluster = new BankFixture(1).cluster;
  private long linkFreeAtNanos;

  @Test
  void queuedResponsesAreAwaited() {
    readConcurrently(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 24, 100})
  void responsesThatAFullQueueDroppedAreRequestedAgain(int clientCount) {
    readConcurrently(clientCount);
  }

  private void readConcurrently(int clientCount) {
    Bytes key = BankKeys.encodeAccountKey(FAR_ACCOUNT);
    KvTransaction writer = cluster.getClient(FAR_LEADER).begin(KvClient.ANY_SCHEMA_VERSION, null);
    writer.put(key, VALUE);
    cluster.await(writer.commit());
    cluster.runFor(Duration.ofSeconds(1));
    cluster
        .getNetwork()
        .setMessageFilter(
            (_, _, _, message) ->
                message.length() >= VALUE.length()
                    && linkFreeAtNanos - cluster.getNowNanos() > MAX_QUEUED_COUNT * TRANSFER_NANOS);
    cluster
        .getNetwork()
        .setMessageDelay(
            (_, _, _, message) ->
                message.length() >= VALUE.length() ? enqueueResponse() : Duration.ZERO);

    KvClient client = cluster.getClient(NEAR_LEADER);
    var reads =
        Stream.generate(() -> client.begin(KvClient.ANY_SCHEMA_VERSION, null))
            .limit(clientCount)
            .map(reader -> reader.read(List.of(new ReadRequest.Get(key))))
            .toList();
    assertThatCode(() -> reads.forEach(cluster::await))
        .as("concurrent reads")
        .doesNotThrowAnyException();
    reads.forEach(read -> assertThat(cluster.await(read).getFirst().getValue()).isEqualTo(VALUE));
  }

  private Duration enqueueResponse() {
    linkFreeAtNanos = Math.max(linkFreeAtNanos, cluster.getNowNanos()) + TRANSFER_NANOS;
    return Duration.ofNanos(linkFreeAtNanos - cluster.getNowNanos());
  }
}
