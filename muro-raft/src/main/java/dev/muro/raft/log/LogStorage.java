package dev.muro.raft.log;

import java.util.List;
import java.util.function.Consumer;

/** The asynchronous storage behind a {@link GroupLog}. Callbacks run later, on the node loop. */
interface LogStorage {

  /**
   * Queues {@code record} and returns its sequence number, which is positive and increasing. Its
   * write starts within {@code maxDelayNanos}, or after the one that is then running.
   */
  long write(LogRecord record, long maxDelayNanos);

  /** Runs {@code action} once every record queued so far is durable. */
  void runAfterSync(Runnable action);

  /** Starts reading entries, or returns false if too many bytes are being read already. */
  boolean tryRead(List<RecordLocation> locations, Consumer<List<Entry>> onRead);
}
