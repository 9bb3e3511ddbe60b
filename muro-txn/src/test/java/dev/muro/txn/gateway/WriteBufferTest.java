package dev.muro.txn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.Bytes;
import dev.muro.txn.protocol.CommitPart;
import dev.muro.txn.protocol.Write;
import org.junit.jupiter.api.Test;

final class WriteBufferTest {
  private static final Bytes VALUE = Bytes.of(9);

  @Test
  void absentWriteIsAnUncheckedInsertOnlyIfTheStoreLacksItsKey() {
    WriteBuffer buffer = new WriteBuffer();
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
