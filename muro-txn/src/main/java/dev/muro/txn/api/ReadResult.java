package dev.muro.txn.api;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one {@link ReadRequest}.
 *
 * @param rows the rows in scan order
 * @param resumeSpan the part of a scan's span that was not read, or null if there is none
 * @param isTail whether {@code rows} are the {@link ReadRequest.Scan#tail} instead: as many as it
 *     asks for, or all of the parent's. The resume span is then the scan's whole span
 */
public record ReadResult(
    List<KeyValue> rows, @Nullable Span resumeSpan, @AddedField boolean isTail) {
  /** No rows, and nothing left to read. */
  public static final ReadResult EMPTY = new ReadResult(List.of(), null);

  public ReadResult(List<KeyValue> rows, @Nullable Span resumeSpan) {
    this(rows, resumeSpan, false);
  }

  /** Returns the result of a {@code Get} that found {@code value}, or nothing if it is null. */
  public static ReadResult ofValue(Bytes key, @Nullable Bytes value) {
    return value == null ? EMPTY : new ReadResult(List.of(new KeyValue(key, value)), null);
  }

  /** Returns the value that a {@code Get} found, or null if the key is absent. */
  public @Nullable Bytes getValue() {
    return rows.isEmpty() ? null : rows.getFirst().value();
  }
}
