package dev.muro.server;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.muro.pgwire.engine.AuditLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.ErrorManager;
import java.util.logging.FileHandler;
import java.util.logging.Formatter;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the audit log as JSON lines to rotated files, on a thread of its own, so that a hung disk
 * blocks no session.
 */
final class AuditFiles implements AuditLog, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuditFiles.class);
  private static final int FILE_BYTES = 16 << 20;
  private static final int FILE_COUNT = 16;
  private static final int MAX_FIELD_LENGTH = 4096;
  private static final int MAX_STATEMENT_LENGTH = 1 << 20;

  /** The events of schema changes, grants and calls. Any client can cause the others. */
  private static final Set<String> CHANGE_EVENTS = Set.of("statement", "commit", "rollback");

  /** Each of the two kinds of events can queue this many characters. */
  private static final int MAX_QUEUED_LENGTH = 8 << 20;

  private final Semaphore changeCapacity = new Semaphore(MAX_QUEUED_LENGTH);
  private final Semaphore otherCapacity = new Semaphore(MAX_QUEUED_LENGTH);

  private final Path directory;

  /** Null after a failed write. After the constructor, only the writer's thread uses it. */
  private @Nullable FileHandler files;

  private final AtomicLong droppedCount = new AtomicLong();

  /** Whether the last line was not written completely. Only the writer's thread uses it. */
  private boolean hasFailed;

  private final ExecutorService writer;

  AuditFiles(Path directory) {
    this(
        directory,
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("audit-writer").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy()));
  }

  /** {@code writer} must have one thread. */
  AuditFiles(Path directory, ExecutorService writer) {
    this.writer = writer;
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
            (name, value) -> {
              int maxLength = event.equals("statement") ? MAX_STATEMENT_LENGTH : MAX_FIELD_LENGTH;
              line.put(name, value.substring(0, Math.min(value.length(), maxLength)));
              if (value.length() > maxLength) {
                line.put(name + "_length", value.length());
              }
            });
    String text = line.toString();
    Semaphore capacity = CHANGE_EVENTS.contains(event) ? changeCapacity : otherCapacity;
    if (!capacity.tryAcquire(text.length())) {
      droppedCount.incrementAndGet();
      return;
    }
    writer.execute(
        () -> {
          capacity.release(text.length());
          writeLine(text);
          if (event.equals("commit")) {
            syncFiles();
          }
        });
  }

  private void syncFiles() {
    // The last line may have ended its file.
    for (String name : List.of("audit-0.jsonl", "audit-1.jsonl")) {
      try (FileChannel file = FileChannel.open(directory.resolve(name))) {
        file.force(/* metaData= */ false);
      } catch (NoSuchFileException _) {
        return;
      } catch (IOException e) {
        LOG.warn("cannot sync the audit log: {}", e.toString());
      }
    }
  }

  private void writeLine(String object) {
    long count = droppedCount.getAndSet(0);
    String text =
        count == 0
            ? object
            : object.substring(0, object.length() - 1) + ",\"dropped_event_count\":" + count + "}";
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
