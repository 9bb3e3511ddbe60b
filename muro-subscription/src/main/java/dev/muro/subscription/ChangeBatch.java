package dev.muro.subscription;

import static java.util.Objects.requireNonNull;

import dev.muro.common.Bytes;
import dev.muro.pgwire.engine.RowStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive transactions of the source, which are received but not applied. Their rows spill to a
 * file if memory is short.
 */
final class ChangeBatch implements AutoCloseable {
  /** The changes from {@code startIndex} up to {@code endIndex}. */
  record Transaction(int startIndex, int endIndex, PgoutputDecoder.Commit commit) {}

  /** Each row has a message and an index into {@link #descriptions}. */
  private final RowStore store;

  /** The relation of a message, or a whole truncation. */
  private final List<Object> descriptions = new ArrayList<>();

  private final IdentityHashMap<Object, Long> descriptionIndexes = new IdentityHashMap<>();
  private final List<Transaction> transactions = new ArrayList<>();
  private long byteCount;

  ChangeBatch(RowStore store) {
    this.store = store;
  }

  void addRowChange(ByteBuffer message, SourceChange.Relation relation) {
    byte[] bytes = new byte[message.remaining()];
    message.get(bytes);
    byteCount += bytes.length;
    addEntry(Bytes.wrap(bytes), relation);
  }

  void addTruncation(SourceChange.Truncation truncation) {
    addEntry(Bytes.EMPTY, truncation);
  }

  private void addEntry(Bytes message, Object description) {
    Long index = descriptionIndexes.computeIfAbsent(description, _ -> (long) descriptions.size());
    if (index == descriptions.size()) {
      descriptions.add(description);
    }
    store.getRows().add(new Object[] {message, index});
  }

  /** Ends a transaction, which has the changes since the previous one. */
  void addCommit(PgoutputDecoder.Commit commit) {
    transactions.add(
        new Transaction(
            transactions.isEmpty() ? 0 : transactions.getLast().endIndex,
            store.getRows().size(),
            commit));
  }

  List<Transaction> getTransactions() {
    return transactions;
  }

  long getByteCount() {
    return byteCount;
  }

  SourceChange readChange(int index) {
    @Nullable Object[] entry = store.getRows().get(index);
    Object description = descriptions.get(((Long) requireNonNull(entry[1])).intValue());
    return description instanceof SourceChange.Relation relation
        ? PgoutputDecoder.decodeRowChange(
            ByteBuffer.wrap(((Bytes) requireNonNull(entry[0])).unwrap()), relation)
        : (SourceChange) description;
  }

  @Override
  public void close() {
    store.close();
  }
}
