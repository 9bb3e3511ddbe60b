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
import java.util.logging.ErrorManager;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.jspecify.annotations.Nullable;

/**
 * Writes the audit log as JSON lines to rotated files, on a thread of its own, so that a hung disk
 * blocks no session.
 */
final class AuditFiles implements AuditLog, AutoCloseable {
  private static final int FILE_BYTES = 16 << 20;
  private static final int FILE_COUNT = 16;
  private static final int MAX_QUEUED_EVENT_COUNT = 4096;
  private static final int MAX_FIELD_LENGTH = 4096;

  private final Path directory;

  /** Null after a failed write. After the constructor, only the writer's thread uses it. */
  private @Nullable FileHandler files;

  private final AtomicLong droppedCount = new AtomicLong();

  /** Whether the last line was not written completely. Only the writer's thread uses it. */
  private boolean hasFailed;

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
    this.directory = directory;
    try {
      files = openFiles();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the audit log in " + directory, e);
    }
  }

  private FileHandler openFiles() throws IOException {
    FileHandler handler =
        new FileHandler(
            Files.createDirectories(directory).toString().replace("%", "%%") + "/audit-%g.jsonl",
            FILE_BYTES,
            FILE_COUNT,
            true);
    handler.setEncoding("UTF-8");
    handler.setErrorManager(
        new ErrorManager() {
          @Override
          public synchronized void error(String message, Exception cause, int code) {
            hasFailed = true;
          }
        });
    handler.setFormatter(
        new Formatter() {
          @Override
          public String format(LogRecord line) {
            return line.getMessage() + "\n";
          }
        });
    return handler;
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
    writer.execute(() -> writeLine(line));
  }

  private void writeLine(ObjectNode line) {
    long count = droppedCount.getAndSet(0);
    String text = (count == 0 ? line : line.put("dropped_event_count", count)).toString();
    // The file may end with a part of the failed line.
    String separator = hasFailed ? "\n" : "";
    hasFailed = false;
    try {
      files = files == null ? openFiles() : files;
      files.publish(new LogRecord(Level.INFO, separator + text));
    } catch (IOException _) {
      hasFailed = true;
    }
    if (hasFailed) {
      droppedCount.addAndGet(count + 1);
      // The handler may have lost its file in a rotation, and would write its buffer again.
      closeFiles();
    }
  }

  private void closeFiles() {
    if (files != null) {
      files.close();
      files = null;
    }
  }

  @Override
  public void close() {
    writer.close();
    closeFiles();
  }
}
