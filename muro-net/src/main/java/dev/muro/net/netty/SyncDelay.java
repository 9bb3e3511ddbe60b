package dev.muro.net.netty;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Emulates a slow disk for {@code muro check}: a marker file in a data directory delays the syncs
 * below it.
 */
public final class SyncDelay {
  private static final String MARKER_NAME = "slow-disk-fault";
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(600);

  /** An older marker is that of an interrupted check. */
  private static final long MAX_MARKER_AGE_MILLIS = 60_000;

  private final File marker;

  /** Applies to the disk in {@code directory}, a child of the data directory. */
  SyncDelay(Path directory) {
    marker = directory.resolveSibling(MARKER_NAME).toFile();
  }

  /** Starts or ends the fault in {@code dataDirectory}. */
  public static void setEnabled(Path dataDirectory, boolean isEnabled) throws IOException {
    Files.deleteIfExists(dataDirectory.resolve(MARKER_NAME));
    if (isEnabled) {
      Files.createFile(dataDirectory.resolve(MARKER_NAME));
    }
  }

  void applyDelay() {
    if (Math.abs(System.currentTimeMillis() - marker.lastModified()) < MAX_MARKER_AGE_MILLIS) {
      LockSupport.parkNanos(DELAY_NANOS);
    }
  }
}
