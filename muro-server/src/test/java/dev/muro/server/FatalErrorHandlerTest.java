package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.muro.common.ClusterTopology;
import dev.muro.common.CorruptDataException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FatalErrorHandlerTest {
  @TempDir Path directory;

  /** After a recovery, the configuration still lists the lost nodes. */
  @ParameterizedTest
  @CsvSource({"1, false", "3, true"})
  void corruptionRestartsTheNodeOnlyIfAnotherMemberRemains(int memberCount, boolean expected) {
    FatalErrorHandler handler = new FatalErrorHandler(new DataDirectory(directory), true, () -> {});
    handler.attachTopology(ClusterTopology.createUniform(memberCount, 1));

    assertThat(handler.restartIfRepairable(new CorruptDataException("checksum mismatch")))
        .isEqualTo(expected);
    assertThat(Files.exists(directory.resolve("damaged"))).isEqualTo(expected);
    assertThat(directory.resolve("corrupt")).doesNotExist();
  }
}
