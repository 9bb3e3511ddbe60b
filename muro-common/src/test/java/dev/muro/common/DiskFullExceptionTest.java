package dev.muro.common;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class DiskFullExceptionTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void recognizesOnlyTheKernelsErrorForAFullDisk(@TempDir Path directory) {
    assertThatThrownBy(() -> Files.write(Path.of("/dev/full"), new byte[1]))
        .matches(DiskFullException::isCauseOf);
    assertThatThrownBy(() -> Files.write(directory, new byte[1]))
        .matches(failure -> !DiskFullException.isCauseOf(failure));
  }
}
