package dev.muro.txn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.common.Span;
import dev.muro.simenv.Simulation;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.api.Escrow;
import dev.muro.txn.api.KvSavepoint;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.api.ValueTransformer;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class WriteBufferTest {
  private static final Bytes VALUE = Bytes.of(9);
  private static final ValueTransformer APPENDER =
      new ValueTransformer() {
        @Override
        public Bytes transformValue(Bytes value, Bytes operation) {
          return value.concat(operation);
        }

        @Override
        public Bytes applyDelta(Bytes value, Bytes delta) {
          return value.concat(delta);
        }

        @Override
        public Bytes stripConditions(Bytes delta) {
          return delta;
        }

        @Override
        public Escrow createEscrow() {
          throw new UnsupportedOperationException("a write buffer needs no escrow");
        }
      };

  @Test
  void absentWriteIsAnUncheckedInsertOnlyIfTheStoreLacksItsKey() {
    WriteBuffer buffer = createBuffer(StagingLimits.DEFAULT);
    buffer.addAbsentWrite(Bytes.of(1), VALUE);
    buffer.addWrite(Bytes.of(2), null);
    buffer.addAbsentWrite(Bytes.of(2), VALUE);
    buffer.addAbsentWrite(Bytes.of(3), VALUE);
    buffer.addWrite(Bytes.of(3), null);

    CommitPart part = buffer.toCommitPart();

    assertThat(part.conditions()).isEmpty();
    assertThat(part.writes())
        .containsExactly(
            new Write(Bytes.of(1), VALUE, Write.Kind.INSERT),
            new Write(Bytes.of(2), VALUE),
            new Write(Bytes.of(3), null));
  }

  /** A delta appends its byte to the value 9. The model has its result from the start. */
  @Test
  void savepointsUndoSpilledWritesAsAModelDoes() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      WriteBuffer buffer = createBuffer(new StagingLimits(1500, 4, 8, 1 << 30));
      TreeMap<Bytes, Write> model = new TreeMap<>();
      List<Map.Entry<KvSavepoint, TreeMap<Bytes, Write>>> savepoints = new ArrayList<>();
      for (int step = 0; step < 300; step++) {
        Bytes key = Bytes.of(0, 0, 1, 0, random.nextInt(60));
        int draw = random.nextInt(40);
        int index = random.nextInt(Math.max(1, savepoints.size()));
        if (draw < 3) {
          savepoints.add(Map.entry(buffer.createSavepoint(), new TreeMap<>(model)));
        } else if (draw < 5 && !savepoints.isEmpty()) {
          savepoints.get(index).getKey().undoWrites();
          model = new TreeMap<>(savepoints.get(index).getValue());
          savepoints.subList(index + 1, savepoints.size()).clear();
        } else if (draw < 6 && !savepoints.isEmpty()) {
          savepoints.get(index).getKey().release();
          savepoints.subList(index, savepoints.size()).clear();
        } else if (draw < 10 && buffer.addDelta(key, Bytes.of(step))) {
          model.put(key, new Write(key, VALUE.concat(Bytes.of(step))));
        } else {
          buffer.applyOperation(key, VALUE, APPENDER);
          byte[] value = new byte[random.nextInt(5) == 0 ? 600 : 20];
          random.nextBytes(value);
          model.put(key, new Write(key, draw == 39 ? null : Bytes.wrap(value)));
          buffer.addWrite(key, model.get(key).value());
          buffer.spillIfFull();
        }
      }
      buffer.listOperationKeys().forEach(key -> buffer.applyOperation(key, VALUE, APPENDER));

      assertThat(buffer.findOverlay(new ReadRequest.Scan(Span.ALL, false, 1000, 1 << 20)).writes())
          .as("writes of seed %d", seed)
          .containsExactlyElementsOf(model.values());
    }
  }

  private static WriteBuffer createBuffer(StagingLimits limits) {
    Environment environment =
        new Simulation(1, ClusterTopology.createUniform(1, 1))
            .getNodes()
            .getFirst()
            .start((started, _) -> started);
    return new WriteBuffer(
        new SpillArea(new MemoryStore(environment.disk()), environment, limits), false);
  }
}
