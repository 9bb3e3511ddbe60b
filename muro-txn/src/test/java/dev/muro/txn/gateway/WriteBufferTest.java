package dev.muro.txn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.common.ClusterTopology;
import dev.muro.common.Environment;
import dev.muro.simenv.Simulation;
import dev.muro.storage.memory.MemoryStore;
import dev.muro.txn.api.StagingLimits;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Write;
import org.junit.jupiter.api.Test;

final class WriteBufferTest {
  private static final Bytes VALUE = Bytes.of(9);

  @Test
  void absentWriteIsAnUncheckedInsertOnlyIfTheStoreLacksItsKey() {
    Environment environment =
        new Simulation(1, ClusterTopology.createUniform(1, 1))
            .getNodes()
            .getFirst()
            .start((started, _) -> started);
    WriteBuffer buffer =
        new WriteBuffer(
            new SpillArea(new MemoryStore(environment.disk()), environment, StagingLimits.DEFAULT));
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
}
