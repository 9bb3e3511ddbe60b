package dev.muro.planner.workload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.txn.api.ReadPolicy;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionProfileTest {
  private final TransactionProfile profile = new TransactionProfile();

  @Test
  void locksOnlyWhereNoReaderHasRunASecondQuery() {
    IntStream.range(0, 16).forEach(_ -> profile.recordReader(1, true));
    assertThat(profile.choosePolicy()).isEqualTo(ReadPolicy.TRY_LOCK);

    profile.recordReader(2, true);
    IntStream.range(0, 1_000).forEach(_ -> profile.recordReader(1, true));
    profile.recordConflict();
    assertThat(profile.choosePolicy()).isEqualTo(ReadPolicy.SNAPSHOT);
  }
}
