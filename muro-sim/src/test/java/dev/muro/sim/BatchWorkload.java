package dev.muro.sim;

import static dev.muro.sim.bank.BankKeys.encodeLedgerKey;
import static dev.muro.sim.bank.BankWorkload.ALL_ACCOUNTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.SqlState;
import dev.muro.sim.bank.BankKeys;
import dev.muro.sim.bank.BankWorkload;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvClient;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.KvTransaction;
import dev.muro.txn.api.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Large transactions that each turn one generation of a table into the next, and readers that
 * compare what they see with the model of the generation that it names.
 */
final class BatchWorkload {
  private static final long VERSION = KvClient.ANY_SCHEMA_VERSION;
  private static final Bytes GENERATION_KEY = encodeLedgerKey(0, 0);

  /** {@code ancestors} has the identifiers of this generation and of those that it derives from. */
  private record Generation(BitSet ancestors, NavigableMap<Bytes, Bytes> rows) {}

  private final KvCluster cluster;
  private final Random random;
  private final List<Generation> generations = new ArrayList<>();
  private final BitSet acknowledged = new BitSet();
  private final BitSet refused = new BitSet();
  private final BitSet observed = new BitSet();
  private final RandomClients clients;

  /** Starts the clients on {@code cluster}, whose accounts are the first generation. */
  BatchWorkload(KvCluster cluster, long seed) {
    this.cluster = cluster;
    random = new Random(seed);
    clients = new RandomClients(cluster, random, () -> random.nextInt(5) == 0 ? 0 : 1);
    generations.add(
        new Generation(
            new BitSet(),
            toMap(cluster.await(scanSnapshot(cluster.getClient(BankFixture.HOME_LEADER))))));
    clients.scheduleClient(Duration.ofSeconds(4), this::runBatch);
    clients.scheduleClient(Duration.ofMillis(400), client -> checkRead(scanSnapshot(client), true));
    clients.scheduleClient(Duration.ofMillis(40), this::lookUpRows);
  }

  void stop() {
    clients.stop();
  }

  /** Checks the history and the final rows, and returns the number of acknowledged batches. */
  int checkFinalState() {
    cluster.await(checkRead(scanSnapshot(cluster.getClient(BankFixture.HOME_LEADER)), true));
    assertThat(clients.getViolations()).isEmpty();
    assertThat(observed.intersects(refused)).as("a refused batch is visible").isFalse();
    return acknowledged.cardinality();
  }

  private CompletableFuture<?> runBatch(KvClient client) {
    KvTransaction transaction = client.begin(VERSION, null);
    boolean reverse = random.nextBoolean();
    return transaction
        .readForUpdate(List.of(new ReadRequest.Get(GENERATION_KEY)))
        .thenCompose(
            results -> {
              int id = generations.size();
              Generation next =
                  changeRows(transaction, getGeneration(results.getFirst().getValue()), id);
              generations.add(next);
              boolean hasDuplicate = random.nextInt(8) == 0;
              return BankWorkload.scanAll(transaction, ALL_ACCOUNTS, reverse)
                  .thenCompose(
                      rows ->
                          transaction
                              .confirmReads()
                              .thenRun(() -> assertThat(toMap(rows)).isEqualTo(next.rows())))
                  .thenCompose(
                      _ -> {
                        if (hasDuplicate) {
                          transaction.putIfAbsent(BankKeys.encodeAccountKey(20), Bytes.EMPTY);
                          transaction.delete(BankKeys.encodeAccountKey(20));
                        }
                        return transaction.commit();
                      })
                  .whenComplete(
                      (_, failure) -> {
                        acknowledged.set(id, failure == null);
                        refused.set(
                            id,
                            hasDuplicate
                                || (failure != null
                                    && RandomClients.getSqlState(failure)
                                        != SqlState.STATEMENT_COMPLETION_UNKNOWN));
                      });
            })
        .whenComplete((_, _) -> transaction.rollback());
  }

  private Generation changeRows(KvTransaction transaction, Generation previous, int id) {
    Generation next =
        new Generation((BitSet) previous.ancestors().clone(), new TreeMap<>(previous.rows()));
    next.ancestors().set(id);
    Bytes value = BankKeys.encodeAmount(id);
    transaction.put(GENERATION_KEY, value);
    next.rows().put(GENERATION_KEY, value);
    for (int count = 0; count < 400; count++) {
      Bytes key = pickKey();
      if (random.nextInt(4) == 0) {
        transaction.delete(key);
        next.rows().remove(key);
      } else if (next.rows().put(key, value) == null) {
        transaction.putIfAbsent(key, value);
      } else {
        transaction.put(key, value);
      }
    }
    return next;
  }

  private CompletableFuture<?> lookUpRows(KvClient client) {
    List<Bytes> keys = List.of(GENERATION_KEY, pickKey(), pickKey());
    KvSnapshot snapshot = client.beginAdaptiveSnapshot(VERSION);
    return checkRead(
        snapshot
            .read(keys.stream().<ReadRequest>map(ReadRequest.Get::new).toList())
            .whenComplete((_, _) -> snapshot.close())
            .thenApply(
                results -> {
                  Generation generation = getGeneration(results.getFirst().getValue());
                  for (int index = 0; index < keys.size(); index++) {
                    assertThat(results.get(index).getValue())
                        .isEqualTo(generation.rows().get(keys.get(index)));
                  }
                  return results.getFirst().rows();
                }),
        false);
  }

  /**
   * Checks that {@code read}, which has just begun, sees all batches that are acknowledged or were
   * read.
   */
  private CompletableFuture<?> checkRead(
      CompletableFuture<List<KeyValue>> read, boolean isWholeTable) {
    BitSet missing = (BitSet) acknowledged.clone();
    missing.or(observed);
    return read.thenAccept(
        rows -> {
          NavigableMap<Bytes, Bytes> actual = toMap(rows);
          Generation generation = getGeneration(actual.get(GENERATION_KEY));
          missing.andNot(generation.ancestors());
          assertThat(missing.isEmpty()).as("batches %s are missing", missing).isTrue();
          assertThat(!isWholeTable || actual.equals(generation.rows()))
              .as("the rows are one generation")
              .isTrue();
          observed.or(generation.ancestors());
        });
  }

  private static CompletableFuture<List<KeyValue>> scanSnapshot(KvClient client) {
    return client
        .beginFixedSnapshot(VERSION, List.of(ALL_ACCOUNTS))
        .thenCompose(
            snapshot -> {
              snapshot.requireConfirmed(List.of(ALL_ACCOUNTS));
              return BankWorkload.scanAll(snapshot, ALL_ACCOUNTS, false)
                  .whenComplete((_, _) -> snapshot.close());
            });
  }

  private Bytes pickKey() {
    return encodeLedgerKey(random.nextInt(BankWorkload.ACCOUNT_COUNT), 1 + random.nextInt(12));
  }

  private Generation getGeneration(@Nullable Bytes value) {
    return generations.get(value == null ? 0 : (int) BankKeys.decodeAmount(value));
  }

  private static NavigableMap<Bytes, Bytes> toMap(List<KeyValue> rows) {
    NavigableMap<Bytes, Bytes> map = new TreeMap<>();
    rows.forEach(row -> map.put(row.key(), row.value()));
    return map;
  }
}
