package dev.muro.bench.check;

import dev.muro.bench.bank.LedgerRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Everything that the clients of one run sent and received. Thread-safe.
 *
 * <p>Reads are encoded into direct buffers: as millions of surviving objects they would lengthen
 * the client's garbage collection pauses, which would count as the database's latency.
 */
public final class ClientHistory {
  /** Small, because a teller waits while the pages of a new chunk are zeroed. */
  private static final int CHUNK_BYTES = 8 << 10;

  private static final int HEADER_BYTES = 32;
  private static final int LEDGER_ROW_BYTES = 20;
  private static final byte BALANCE_TAG = 0;
  private static final byte ADDRESS_TAG = 1;
  private static final byte STATEMENT_TAG = 2;

  private static final byte RATE_TAG = 3;

  /** Threads append to different stripes, so that a preempted one rarely delays another. */
  private static final int STRIPE_COUNT = 256;

  private final Queue<Update> updates = new ConcurrentLinkedQueue<>();
  private final List<List<ByteBuffer>> stripes =
      Stream.<List<ByteBuffer>>generate(ArrayList::new).limit(STRIPE_COUNT).toList();

  public void addUpdate(Update update) {
    updates.add(update);
  }

  public void addRead(Read read) {
    List<ByteBuffer> readChunks =
        stripes.get((int) (Thread.currentThread().threadId() % STRIPE_COUNT));
    synchronized (readChunks) {
      appendRead(readChunks, read);
    }
  }

  private static void appendRead(List<ByteBuffer> readChunks, Read read) {
    switch (read) {
      case Read.Rate rate ->
          appendHeader(readChunks, RATE_TAG, rate.rateIndex(), read, rate.quote(), 0);
      case Read.Balance balance ->
          appendHeader(
              readChunks, BALANCE_TAG, balance.accountIndex(), read, balance.balanceCents(), 0);
      case Read.Address address ->
          appendHeader(
              readChunks, ADDRESS_TAG, address.customerIndex(), read, address.houseNumber(), 0);
      case Read.Statement statement -> {
        int rowCount = statement.rows().size();
        ByteBuffer chunk =
            appendHeader(
                readChunks,
                STATEMENT_TAG,
                statement.accountIndex(),
                read,
                rowCount,
                rowCount * LEDGER_ROW_BYTES);
        for (LedgerRow row : statement.rows()) {
          chunk
              .putLong(row.transferId())
              .putInt(row.counterpartyIndex())
              .putLong(row.amountCents());
        }
      }
    }
  }

  private static ByteBuffer appendHeader(
      List<ByteBuffer> readChunks, byte tag, int index, Read read, long value, int payloadBytes) {
    if (readChunks.isEmpty() || readChunks.getLast().remaining() < HEADER_BYTES + payloadBytes) {
      readChunks.add(ByteBuffer.allocateDirect(Math.max(CHUNK_BYTES, HEADER_BYTES + payloadBytes)));
    }
    return readChunks
        .getLast()
        .put(tag)
        .putInt(index)
        .putLong(read.interval().startNanos())
        .putLong(read.interval().endNanos())
        .putLong(value);
  }

  public List<Update> getUpdates() {
    return List.copyOf(updates);
  }

  /** Call it after all clients have stopped. */
  void forEachRead(Consumer<Read> consumer) {
    for (ByteBuffer written : stripes.stream().flatMap(List::stream).toList()) {
      decodeReads(written.duplicate().flip(), consumer);
    }
  }

  /** Returns the encoded reads. Call it after all clients have stopped. */
  public List<byte[]> copyReadChunks() {
    return stripes.stream()
        .flatMap(List::stream)
        .map(
            written -> {
              byte[] bytes = new byte[written.position()];
              written.get(0, bytes);
              return bytes;
            })
        .toList();
  }

  /** Decodes one result of {@link #copyReadChunks}. */
  public static void decodeReads(ByteBuffer chunk, Consumer<Read> consumer) {
    while (chunk.hasRemaining()) {
      consumer.accept(decodeRead(chunk));
    }
  }

  private static Read decodeRead(ByteBuffer chunk) {
    byte tag = chunk.get();
    int index = chunk.getInt();
    Interval interval = new Interval(chunk.getLong(), chunk.getLong());
    long value = chunk.getLong();
    return switch (tag) {
      case BALANCE_TAG -> new Read.Balance(index, value, interval);
      case RATE_TAG -> new Read.Rate(index, value, interval);
      case ADDRESS_TAG -> new Read.Address(index, value, interval);
      default -> {
        List<LedgerRow> rows = new ArrayList<>();
        for (long row = 0; row < value; row++) {
          rows.add(new LedgerRow(chunk.getLong(), chunk.getInt(), chunk.getLong()));
        }
        yield new Read.Statement(index, rows, interval);
      }
    };
  }
}
