package dev.muro.storage.mvcc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Span;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Store;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class EvaluatedPutsTest {
  private static final Bytes KEY = Bytes.of(0, 0, 1, 0, 7);

  /** Each of the three stores collects its garbage at other times, as replicas do. */
  @Test
  void replicaWithoutReadsHasTheVersionsOfPlainPuts() {
    SplittableRandom random = new SplittableRandom(1);
    Store plain = createStore();
    Store leader = createStore();
    Store follower = createStore();
    List<Store> stores = List.of(plain, leader, follower);
    byte[] value = new byte[60];
    stores.forEach(store -> writeBatch(store, batch -> Mvcc.put(batch, KEY, 1, Bytes.EMPTY)));
    long threshold = 0;
    for (long step = 2; step < 1500; step++) {
      long timestamp = step;
      threshold = random.nextInt(30) == 0 ? random.nextLong(threshold, timestamp) : threshold;
      if (random.nextInt(20) == 0) {
        random.nextBytes(value);
      }
      value[random.nextInt(4)]++;
      Bytes written = Bytes.wrap(value.clone());
      long appliedThreshold = threshold;
      Bytes evaluated =
          EvaluatedPuts.evaluatePut(
              requireNonNull(EvaluatedPuts.readNewestEntry(leader, KEY)),
              timestamp,
              written,
              threshold);

      writeBatch(plain, batch -> Mvcc.put(batch, KEY, timestamp, written, appliedThreshold));
      writeBatch(leader, batch -> EvaluatedPuts.storePut(batch, KEY, evaluated));
      writeBatch(follower, batch -> EvaluatedPuts.storePut(batch, KEY, evaluated));

      assertThat(EvaluatedPuts.readNewestEntry(follower, KEY))
          .isEqualTo(EvaluatedPuts.getNewestEntry(evaluated));
      collectGarbage(stores.get(random.nextInt(stores.size())), threshold);
      for (long readTimestamp = Math.max(1, threshold);
          readTimestamp <= timestamp;
          readTimestamp++) {
        GetResult expected = Mvcc.get(plain, KEY, readTimestamp);
        assertThat(Mvcc.get(leader, KEY, readTimestamp)).isEqualTo(expected);
        assertThat(Mvcc.get(follower, KEY, readTimestamp)).isEqualTo(expected);
      }
    }
  }

  private static Store createStore() {
    return new MemoryStore(
        new Simulation(1, ClusterTopology.createUniform(1, 1)).getNodes().getFirst().getDisk());
  }

  private static void collectGarbage(Store store, long threshold) {
    writeBatch(store, Garbage.find(store, Span.ALL, threshold, 1000)::addDeletions);
    writeBatch(store, ExpiredPatches.find(store, Span.ALL, threshold)::addDeletions);
  }

  private static void writeBatch(Store store, Consumer<WriteBatch> writer) {
    WriteBatch batch = store.createBatch();
    writer.accept(batch);
    store.write(batch);
  }
}
