package dev.muro.server;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.muro.pgwire.engine.AuditLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/**
 * Writes the audit log as JSON lines to rotated files, on a thread of its own, so that a hung disk
 * blocks no session.
 */
final class AuditFiles implements AuditLog, AutoCloseable {
  private static final int FILE_BYTES = 16 << 20;
  private static final int FILE_COUNT = 16;
  private static final int MAX_QUEUED_EVENT_COUNT = 4096;
  private static final int MAX_FIELD_LENGTH = 4096;

  private final FileHandler files;
  private final AtomicLong droppedCount = new AtomicLong();
  private final ExecutorService writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_EVENT_COUNT),
          Thread.ofPlatform().name("audit-writer").daemon().factory(),
          (_, _) -> droppedCount.incrementAndGet());

  AuditFiles(Path directory) {
    try {
      files =
          new FileHandler(
              Files.createDirectories(directory).toString().replace("%", "%%") + "/audit-%g.jsonl",
              FILE_BYTES,
              FILE_COUNT,
              true);
      files.setEncoding("UTF-8");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the audit log in " + directory, e);
    }
    files.setFormatter(
        new Formatter() {
          @Override
          public String format(LogRecord line) {
            return line.getMessage() + "\n";
          }
        });
  }

  @Override
  public void recordEvent(String event, Map<String, String> fields) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("time", Instant.now().toString())
            .put("event", event);
    new TreeMap<>(fields)
        .forEach(
            (name, value) ->
                line.put(name, value.substring(0, Math.min(value.length(), MAX_FIELD_LENGTH))));
    writer.execute(
        () -> {
          long count = droppedCount.getAndSet(0);
          files.publish(
              new LogRecord(
                  Level.INFO,
                  (count == 0 ? line : line.put("dropped_event_count", count)).toString()));
        });
  }

  @Override
  public void close() {
    writer.close();
    files.close();
  }
}
