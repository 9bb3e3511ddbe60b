package dev.muro.storage.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Sums the bytes that its callers' threads have read from the disk, not from the page cache. The
 * count of the whole process would include the log and compactions. Without Linux it stays 0.
 */
final class DiskReadCounter implements LongSupplier {
  private static final String FIELD = "read_bytes: ";

  private final Map<Path, Long> countsByThread = new ConcurrentHashMap<>();
  private final AtomicLong totalBytes = new AtomicLong();

  @Override
  public long getAsLong() {
    try {
      Path thread = Path.of("/proc/thread-self").toRealPath();
      String fields = Files.readString(thread.resolve("io"));
      int start = fields.indexOf(FIELD) + FIELD.length();
      long byteCount = Long.parseLong(fields, start, fields.indexOf('\n', start), 10);
      Long previous = countsByThread.put(thread, byteCount);
      if (previous == null) {
        countsByThread.keySet().removeIf(Files::notExists);
      }
      return totalBytes.addAndGet(previous == null ? 0 : byteCount - previous);
    } catch (IOException _) {
      return totalBytes.get();
    }
  }
}
