package dev.muro.txn.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.NodeId;
import dev.muro.common.Span;
import dev.muro.simenv.Simulation;
import dev.muro.storage.Direction;
import dev.muro.storage.Store;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.WriteBatch;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.protocol.KeyRange;
import dev.muro.txn.protocol.PackedWrites;
import dev.muro.txn.protocol.TransactionId;
import dev.muro.txn.protocol.Write;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StagedWritesTest {
  private static final NodeId NODE = new NodeId(1);
  private static final TransactionId TRANSACTION = new TransactionId(NODE, 1, 1);

  private final Store store =
      new MemoryStore(
          new Simulation(1, ClusterTopology.createUniform(1, 1)).getNode(NODE).getDisk());
  private final StagedWrites staged =
      new StagedWrites(store, Bytes.of(3, 1), Bytes.of(3, 2), Bytes.of(3, 3), Bytes.of(3, 4));

  @Test
  void longBoundsStayOffTheHeap() throws InterruptedException {
    WeakReference<Bytes> firstKey = addLongBounds();
    for (int attempt = 0; attempt < 20 && !firstKey.refersTo(null); attempt++) {
      System.gc();
      Thread.sleep(10);
    }
    assertThat(firstKey.refersTo(null)).as("the key was collected").isTrue();
    assertThat(staged.countChunks(TRANSACTION)).isEqualTo(1);
  }

  @Test
  void chunkOfFormat3IsAppliedAndDeleted() {
    List<Write> writes = PackedWrites.pack(List.of(new Write(createKey(1, 4), Bytes.of(1))));
    WriteBatch staging = store.createBatch();
    new StagedWrites(store, Bytes.of(3, 1), Bytes.of(3, 3), Bytes.of(3, 3), Bytes.of(3, 4))
        .addChunk(new Command.Stage(TRANSACTION, writes), staging);
    store.write(staging);
    staged.addBounds(new StagedWrites.ChunkBounds(TRANSACTION, Span.ofKey(createKey(1, 4))));

    WriteBatch application = store.createBatch();
    assertThat(staged.removeFirstChunk(TRANSACTION, application)).isEqualTo(writes);
    store.write(application);

    try (StoreIterator records =
        store.openIterator(Span.ofPrefix(Bytes.of(3)), Direction.FORWARD)) {
      assertThat(records.next()).isFalse();
    }
  }

  private WeakReference<Bytes> addLongBounds() {
    Bytes key = createKey(1, 16_000);
    staged.addBounds(new StagedWrites.ChunkBounds(TRANSACTION, new Span(key, key.successor())));
    return new WeakReference<>(key);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 300})
  void rangesFindTheChunksThatRemain(int prefixLength) {
    Random random = new Random(1);
    TreeMap<Integer, List<Write>> expectedChunks = new TreeMap<>();
    for (int step = 0; step < 400; step++) {
      WriteBatch batch = store.createBatch();
      if (expectedChunks.isEmpty() || random.nextInt(400) > step) {
        // The same chunk is often staged again, as after a retry.
        int first = 4 * random.nextInt(40);
        List<Write> writes =
            IntStream.of(first, first + 2)
                .mapToObj(
                    number ->
                        new Write(
                            createKey(number, prefixLength), Bytes.of(number), Write.Kind.INSERT))
                .toList();
        expectedChunks.put(first, writes);
        staged.addChunk(new Command.Stage(TRANSACTION, PackedWrites.pack(writes)), batch);
      } else {
        assertThat(staged.removeFirstChunk(TRANSACTION, batch))
            .isEqualTo(expectedChunks.pollFirstEntry().getValue());
      }
      store.write(batch);

      int start = random.nextInt(160);
      Span span =
          new Span(
              createKey(start, prefixLength),
              createKey(start + 1 + random.nextInt(30), prefixLength));
      assertThat(staged.countChunks(TRANSACTION)).isEqualTo(expectedChunks.size());
      assertThat(staged.listWrites(TRANSACTION, KeyRange.ofSpan(span)))
          .isEqualTo(
              expectedChunks.values().stream()
                  .flatMap(List::stream)
                  .filter(write -> span.contains(write.key()))
                  .toList());
    }
  }

  private static Bytes createKey(int number, int prefixLength) {
    return Bytes.wrap(new byte[prefixLength]).concat(Bytes.of(number));
  }
}
