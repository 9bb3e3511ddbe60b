package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatermarkFileTest {
  @TempDir Path directory;

  @Test
  void nextProcessReadsTheLastValueUnlessTheFileIsDamaged() throws IOException {
    WatermarkFile file = new WatermarkFile(directory.resolve("watermark"));
    file.mapMemory().orElseThrow().put(0, 42);
    assertThat(file.mapMemory().orElseThrow().get(0)).isEqualTo(42);

    Files.writeString(file.path(), "damaged");
    assertThat(file.mapMemory().orElseThrow().get(0)).isZero();
  }

  @Test
  void symbolicLinkIsNotFollowed() throws IOException {
    Path target = Files.writeString(directory.resolve("target"), "0123456789abcdef");
    WatermarkFile file =
        new WatermarkFile(Files.createSymbolicLink(directory.resolve("watermark"), target));

    assertThat(file.mapMemory().orElseThrow().put(1, 42).get(0)).isZero();
    assertThat(target).hasContent("0123456789abcdef");
  }

  @Test
  void hostWithoutSharedMemoryHasNoWatermark() {
    assertThat(new WatermarkFile(directory.resolve("missing/watermark")).mapMemory()).isEmpty();
  }
}
