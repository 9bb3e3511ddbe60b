package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class ProcessRestarterTest {
  @Test
  @Timeout(60)
  void newProcessInheritsNoDescriptorOrLock(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                RestartingProcess.class.getName(),
                directory.toRealPath().resolve("lock").toString())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(process.inputReader().lines()).contains("inherited 0, locked true");
    } finally {
      process.destroyForcibly();
    }
  }

  /** Restarts once, while another thread opens descriptors, as one that accepts clients does. */
  static final class RestartingProcess {
    private static final int MAX_OPEN_COUNT = 500;

    private RestartingProcess() {}

    public static void main(String[] arguments) throws IOException {
      Path lockFile = Path.of(arguments[0]);
      Path openedFile = lockFile.resolveSibling("opened");
      boolean isRestarted = Files.exists(openedFile);
      try (FileChannel channel =
          FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
        boolean isLocked = channel.tryLock() != null;
        if (isRestarted) {
          System.out.printf("inherited %d, locked %b%n", countDescriptors(openedFile), isLocked);
        } else {
          Files.createFile(openedFile);
          Thread.ofPlatform().daemon().start(() -> openRepeatedly(openedFile));
          ProcessRestarter.prepareRestart().run();
        }
      }
    }

    private static void openRepeatedly(Path file) {
      Queue<FileInputStream> streams = new ArrayDeque<>();
      try {
        while (true) {
          streams.add(new FileInputStream(file.toFile()));
          if (streams.size() > MAX_OPEN_COUNT) {
            streams.remove().close();
          }
          LockSupport.parkNanos(10_000);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private static int countDescriptors(Path file) throws IOException {
      int count = 0;
      try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
        for (Path descriptor : descriptors.toList()) {
          count += Files.exists(descriptor) && Files.isSameFile(descriptor, file) ? 1 : 0;
        }
      }
      return count;
    }
  }
}
