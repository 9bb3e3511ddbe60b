package dev.muro.sim;

import static dev.muro.sim.bank.BankKeys.encodeAccountKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.MuroException;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.sim.bank.AccountTransformer;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankKeys.Account;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.txn.api.FieldLock;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadMode;
import dev.muro.txn.api.ReadRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each transaction locks one field of an account, and then changes a field of another. In the order
 * of their timestamps, all must have read what the earlier ones left.
 */
class FieldLockSimulationTest {
  private static final List<Integer> ACCOUNTS = List.of(0, 1, 2, 8, 9, 16);
  private static final int FIELD_COUNT = 3;
  private static final int TRANSACTION_COUNT = 400;
  private static final long RUN_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(400).toNanos();

  private final List<Client> committed = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private KvCluster cluster;
  private SplittableRandom random;

  @ParameterizedTest
  @MethodSource("dev.muro.sim.BankSimulationTest#listSeeds")
  void historyIsSerializable(long seed) {
    cluster = new BankFixture(seed).cluster;
    random = new SplittableRandom(seed);
    LayoutShuffler shuffler = new LayoutShuffler(cluster, seed);
    shuffler.start();
    for (int count = 0; count < TRANSACTION_COUNT; count++) {
      cluster.schedule(random.nextLong(RUN_NANOS), () -> new Client().runTransaction());
    }
    cluster.runFor(Duration.ofNanos(RUN_NANOS));
    shuffler.stop();
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(committed.size() + failures.size()).isEqualTo(TRANSACTION_COUNT);
    assertThat(committed).hasSizeGreaterThan(TRANSACTION_COUNT / 4);
    assertThat(failures)
        .allMatch(
            failure ->
                failure instanceof MuroException coded
                    && coded.getSqlState() == SqlState.SERIALIZATION_FAILURE);
    Map<Bytes, Bytes> values = new HashMap<>();
    Bytes initial = new Account(BankWorkload.INITIAL_BALANCE, 0).encode();
    committed.sort(Comparator.comparingLong(client -> client.timestamp));
    for (Client client : committed) {
      assertThat(client.readValue)
          .as("field %d of %s at %d", client.readField, client.readKey, client.timestamp)
          .isEqualTo(getField(values.getOrDefault(client.readKey, initial), client.readField));
      values.put(
          client.writtenKey, client.change.apply(values.getOrDefault(client.writtenKey, initial)));
    }
    values.forEach(
        (key, value) ->
            assertThat(cluster.readValue(BankFixture.HOME_LEADER, key)).isEqualTo(value));
  }

  private static long getField(Bytes value, int index) {
    return ByteBuffer.wrap(value.unwrap()).getLong(index * Long.BYTES);
  }

  private Bytes pickKey() {
    return encodeAccountKey(ACCOUNTS.get(random.nextInt(ACCOUNTS.size())));
  }

  private final class Client {
    final NodeId node = cluster.getNodeIds().get(random.nextInt(cluster.getNodeIds().size()));
    final KvTransaction transaction =
        cluster.getClient(node).begin(KvClient.ANY_SCHEMA_VERSION, null);
    final Bytes readKey = pickKey();
    final int readField = random.nextInt(FIELD_COUNT);
    final Bytes writtenKey = pickKey();
    UnaryOperator<Bytes> change = UnaryOperator.identity();
    long readValue;
    long timestamp;

    void runTransaction() {
      long mask = FieldLock.toMask(readField);
      if (random.nextInt(4) == 0) {
        transaction.setReadOptions(transaction.getReadOptions().withSpeculation());
      }
      ReadRequest request =
          random.nextBoolean()
              ? new ReadRequest.Get(readKey)
              : new ReadRequest.Scan(Span.ofKey(readKey), false, 2, 1000);
      var _ =
          transaction
              .read(
                  List.of(request),
                  false,
                  random.nextInt(4) == 0 ? ReadMode.EXPLICIT : ReadMode.DEFAULT,
                  new FieldLock(mask, random.nextInt(4) == 0 ? 0 : mask))
              .thenAccept(
                  results ->
                      readValue = getField(results.getFirst().rows().getFirst().value(), readField))
              .thenCompose(_ -> pauseClient())
              .thenCompose(_ -> random.nextInt(4) == 0 ? addAmount() : replaceField())
              .thenCompose(_ -> pauseClient())
              .thenCompose(_ -> transaction.commit())
              .whenComplete(this::recordOutcome);
    }

    private void recordOutcome(Long commitTimestamp, Throwable failure) {
      transaction.rollback();
      if (failure == null) {
        timestamp = commitTimestamp;
        committed.add(this);
      } else {
        failures.add(Futures.unwrap(failure));
      }
    }

    private CompletableFuture<Void> pauseClient() {
      CompletableFuture<Void> end = new CompletableFuture<>();
      cluster.schedule(
          random.nextBoolean() ? 0 : random.nextLong(MAX_PAUSE_NANOS), () -> end.complete(null));
      return end;
    }

    private CompletableFuture<Void> addAmount() {
      Bytes amount = BankKeys.encodeAmount(1 + random.nextInt(1000));
      change = value -> new AccountTransformer().applyDelta(value, amount);
      return (switch (random.nextInt(3)) {
            case 0 -> transaction.reserveDelta(writtenKey, amount);
            case 1 ->
                CompletableFuture.completedFuture(transaction.addDeltaAtCommit(writtenKey, amount));
            default ->
                CompletableFuture.completedFuture(
                    transaction.transformAtCommit(writtenKey, amount));
          })
          .thenAccept(isAdded -> assertThat(isAdded).isTrue());
    }

    /** Few values let a field return to an earlier one. Some locks name the wrong field. */
    private CompletableFuture<Void> replaceField() {
      int field = random.nextInt(FIELD_COUNT);
      long newValue = random.nextInt(8);
      change =
          value ->
              Bytes.wrap(
                  ByteBuffer.wrap(value.unwrap().clone())
                      .putLong(field * Long.BYTES, newValue)
                      .array());
      long mask = FieldLock.toMask(random.nextInt(3) == 0 ? random.nextInt(FIELD_COUNT) : field);
      return transaction
          .read(
              List.of(new ReadRequest.Get(writtenKey)),
              true,
              ReadMode.DEFAULT,
              new FieldLock(mask, mask))
          .thenAccept(
              results ->
                  transaction.put(
                      writtenKey,
                      change.apply(Objects.requireNonNull(results.getFirst().getValue()))));
    }
  }
}
