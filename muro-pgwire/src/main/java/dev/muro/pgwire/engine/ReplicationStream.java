package dev.muro.pgwire.engine;

import dev.muro.common.Bytes;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of {@code pgoutput} for one consumer of a slot. Not thread-safe. */
public interface ReplicationStream extends AutoCloseable {
  /** What the consumer has requested. {@code timeZone} is that of values in text form. */
  record Options(List<String> publicationNames, boolean isBinary, ZoneId timeZone) {}

  /** A message of the plugin. */
  record Message(long lsn, Bytes content) {}

  /** Some {@code messages}, with which the consumer has every transaction up to {@code lsn}. */
  record Batch(List<Message> messages, long lsn) {}

  long getStartLsn();

  /** Returns the next batch, or null after {@code timeout}. */
  @Nullable Batch pollBatch(Duration timeout);

  /** Records that the consumer has stored the transactions up to {@code lsn}. Does not block. */
  void confirmLsn(long lsn);

  /** Stores the confirmed position, and releases the slot. It does not throw. */
  @Override
  void close();
}
