package dev.muro.txn.server.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Span;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.storage.mvcc.Mvcc;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class InsertCheckTest {
  @Test
  void loadsFewValuesOfStoredKeys() {
    Store store =
        new MemoryStore(
            new Simulation(1, ClusterTopology.createUniform(1, 1)).getNodes().getFirst().getDisk());
    WriteBatch batch = store.createBatch();
    List<Write> inserts = new ArrayList<>();
    for (int number = 0; number < 200; number++) {
      Bytes key = Bytes.of(0, 0, 1, 1, number);
      inserts.add(new Write(key, key, Write.Kind.INSERT));
      Mvcc.put(batch, key, 1, key);
      if (number < 100) {
        Mvcc.delete(batch, key, 2);
      }
    }
    store.write(batch);
    List<Bytes> loadedKeys = new ArrayList<>();
    StoreReader reader =
        new StoreReader() {
          @Override
          public Bytes get(Bytes key) {
            loadedKeys.add(key);
            return store.get(key);
          }

          @Override
          public StoreIterator openIterator(Span range, Direction direction) {
            return store.openIterator(range, direction);
          }
        };

    BitSet absent =
        InsertCheck.findAbsentKeys(reader, reader, PackedWrites.pack(inserts), new BitSet());

    assertThat(absent.nextClearBit(0)).isEqualTo(100);
    assertThat(loadedKeys).hasSizeLessThanOrEqualTo(108);
  }
}
