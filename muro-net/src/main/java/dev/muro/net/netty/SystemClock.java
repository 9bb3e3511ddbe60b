package dev.muro.net.netty;

import dev.muro.common.Clock;
import dev.muro.common.SuspensionDetector;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
  /** One day before the start, so that subtracting a timeout from a reading leaves it positive. */
  private final long originNanos = BootClock.readNanos() - TimeUnit.DAYS.toNanos(1);

  private final long bootId = readBootId();
  private final SuspensionDetector suspensions =
      new SuspensionDetector(this::getMonotonicNanos, () -> System.currentTimeMillis() * 1_000_000);

  /** On Linux, {@link BootClock} counts from the boot, plus the offset of a time namespace. */
  private static long readBootId() {
    try {
      Path offsets = Path.of("/proc/self/timens_offsets");
      String origin =
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
              + (Files.exists(offsets) ? Files.readString(offsets) : "");
      return UUID.nameUUIDFromBytes(origin.getBytes(StandardCharsets.UTF_8))
          .getLeastSignificantBits();
    } catch (IOException _) {
      // Elsewhere the origin is unknown, so each process counts as a new boot.
      return UUID.randomUUID().getLeastSignificantBits();
    }
  }

  @Override
  public long getBootId() {
    return bootId;
  }

  @Override
  public long getUptimeNanos() {
    return BootClock.readNanos();
  }

  @Override
  public long getMonotonicNanos() {
    return BootClock.readNanos() - originNanos;
  }

  @Override
  public long getMonotonicUpperBoundNanos(long sinceNanos) {
    return suspensions.getMonotonicUpperBoundNanos(sinceNanos);
  }

  @Override
  public long getWallNanos() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000_000L + now.getNano();
  }

  @Override
  public long getThreadCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
