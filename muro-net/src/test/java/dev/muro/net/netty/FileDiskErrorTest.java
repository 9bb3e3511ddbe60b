package dev.muro.net.netty;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.common.CorruptDataException;
import dev.muro.common.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileDiskErrorTest {
  @TempDir Path directory;

  @Test
  void readThatFailsWithEioReportsCorruption() throws IOException {
    // Address 0 is unmapped, so the kernel fails a read at offset 0 with EIO.
    Files.createSymbolicLink(directory.resolve("segment"), Path.of("/proc/self/mem"));
    try (DiskFile file = new FileDisk(directory).open("segment")) {
      assertThatThrownBy(() -> file.read(0, ByteBuffer.allocate(1)))
          .isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void listingFailsIfTheAttributesOfAFileAreUnreadable() throws IOException {
    Path cyclicLink = directory.resolve("segment");
    Files.createSymbolicLink(cyclicLink, cyclicLink);
    assertThatThrownBy(new FileDisk(directory)::list).isInstanceOf(IOException.class);
  }
}
