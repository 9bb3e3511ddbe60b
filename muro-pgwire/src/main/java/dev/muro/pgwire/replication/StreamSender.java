package dev.muro.pgwire.replication;

import dev.muro.common.BytesWriter;
import dev.muro.common.CancellationScope;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.ReplicationStream;
import dev.muro.pgwire.protocol.ConnectionClosedException;
import dev.muro.pgwire.protocol.FrontendMessage;
import dev.muro.pgwire.protocol.MessageReader;
import dev.muro.pgwire.protocol.MessageWriter;
import dev.muro.types.DateTimes;
import dev.muro.types.format.BinaryFormat;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** The CopyBoth exchange of START_REPLICATION: changes and keepalives out, positions in. */
public final class StreamSender {
  /**
   * As in {@code wal_sender_timeout}. A client that is silent for half of it is asked to answer.
   */
  private static final long CLIENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A subscriber's initial copy of a table ends with the keepalive that passes its snapshot. */
  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int STATUS_UPDATE_BYTES = 34;

  private final MessageReader reader;
  private final MessageWriter writer;
  private final InstantSource clock;
  private final ReplicationStream stream;
  private final BytesWriter payload = new BytesWriter();

  /** The client has been sent every transaction up to this position. */
  private long lsn;

  private long lastKeepaliveNanos;
  private long lastInputNanos;

  public StreamSender(
      MessageReader reader, MessageWriter writer, InstantSource clock, ReplicationStream stream) {
    this.reader = reader;
    this.writer = writer;
    this.clock = clock;
    this.stream = stream;
    lsn = stream.getStartLsn();
    lastInputNanos = System.nanoTime();
  }

  /** Returns once the client has sent CopyDone, which it answers. */
  public void sendStream() {
    writer.writeCopyBothResponse();
    writeKeepalive();
    while (true) {
      writer.flushPartialOutput();
      CancellationScope.checkCancellation();
      while (reader.awaitMessage(1)) {
        lastInputNanos = System.nanoTime();
        switch (reader.readMessage()) {
          case FrontendMessage.CopyData(ByteBuffer data) -> handleFeedback(data);
          case FrontendMessage.CopyDone _ -> {
            writer.writeEmptyMessage(MessageWriter.EmptyMessage.COPY_DONE);
            return;
          }
          case FrontendMessage.Terminate _ -> throw new ConnectionClosedException();
          default ->
              throw new ConnectionClosedException(
                  SqlState.PROTOCOL_VIOLATION, "unexpected message during replication");
        }
      }
      if (System.nanoTime() - lastInputNanos > CLIENT_TIMEOUT_NANOS) {
        throw new ConnectionClosedException(
            SqlState.CONNECTION_FAILURE, "terminating connection due to replication timeout");
      }
      ReplicationStream.Batch batch = stream.pollBatch(POLL_TIMEOUT);
      if (batch != null) {
        writeBatch(batch);
      }
      if (System.nanoTime() - lastKeepaliveNanos >= KEEPALIVE_INTERVAL_NANOS) {
        writeKeepalive();
      }
    }
  }

  private void handleFeedback(ByteBuffer data) {
    int start = data.position();
    byte kind = data.hasRemaining() ? data.get(start) : 0;
    if (kind == 'r' && data.remaining() >= STATUS_UPDATE_BYTES) {
      // The written position precedes the flushed one.
      stream.confirmLsn(data.getLong(start + 1 + Long.BYTES));
      if (data.get(start + STATUS_UPDATE_BYTES - 1) != 0) {
        writeKeepalive();
        writer.flushPartialOutput();
      }
    } else if (kind != 'h') {
      throw new ConnectionClosedException(
          SqlState.PROTOCOL_VIOLATION, "invalid standby message of type " + kind);
    }
  }

  private void writeBatch(ReplicationStream.Batch batch) {
    long sendMicros = getPostgresMicros();
    for (ReplicationStream.Message message : batch.messages()) {
      payload.writeByte('w').writeLong(message.lsn()).writeLong(message.lsn());
      payload.writeLong(sendMicros).writeRaw(message.content());
      writePayload();
    }
    lsn = batch.lsn();
  }

  private void writeKeepalive() {
    lastKeepaliveNanos = System.nanoTime();
    payload
        .writeByte('k')
        .writeLong(lsn)
        .writeLong(getPostgresMicros())
        .writeBoolean(lastKeepaliveNanos - lastInputNanos > CLIENT_TIMEOUT_NANOS / 2);
    writePayload();
  }

  private void writePayload() {
    writer.writeCopyData(payload.toBytes().unwrap());
    payload.clear();
  }

  private long getPostgresMicros() {
    return BinaryFormat.toPostgresMicros(DateTimes.toEpochMicros(clock.instant()));
  }
}
