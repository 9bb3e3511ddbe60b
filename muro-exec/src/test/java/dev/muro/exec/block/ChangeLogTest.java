package dev.muro.exec.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.catalog.StorageKeys;
import dev.muro.common.Bytes;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.RepeatedTest;

/** The order of writes and sequences, on which {@link BlockIndex#installBlock} relies. */
class ChangeLogTest {
  private static final int KEY_SPACE = 300;
  private static final int WRITE_COUNT = 500_000;

  @RepeatedTest(4)
  void queuesAWriteBeforeAHigherSequenceIsTaken() throws Exception {
    ChangeLog log = new ChangeLog(Long.MAX_VALUE);
    log.setTrackedKeySpaces(new int[] {KEY_SPACE});
    Bytes key = StorageKeys.createKey(KEY_SPACE, Bytes.of(1));
    FutureTask<Boolean> writer =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < WRITE_COUNT; index++) {
                log.recordWrite(key, Bytes.EMPTY);
              }
            },
            true);
    Thread.ofPlatform().start(writer);

    long takenCount = 0;
    long lateCount = 0;
    long previousSequence = 0;
    for (boolean isFinished = false; !isFinished; ) {
      isFinished = writer.isDone();
      long sequence = log.takeSequence();
      for (Change write : log.takeChanges().writes()) {
        takenCount++;
        lateCount += write.sequence() < previousSequence ? 1 : 0;
      }
      previousSequence = sequence;
    }

    assertThat(writer.get()).isTrue();
    assertThat(takenCount).isEqualTo(WRITE_COUNT);
    assertThat(lateCount).as("writes that were queued after a higher sequence").isZero();
  }
}
