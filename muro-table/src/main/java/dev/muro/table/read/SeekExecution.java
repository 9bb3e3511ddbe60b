package dev.muro.table.read;

import dev.muro.common.Bytes;
import dev.muro.table.hint.KeyHints;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.txn.api.RoundReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the {@link CompiledSeek}s of one execution of a statement share. Not thread-safe. */
public final class SeekExecution {
  /** An execution that reads at most this much needs no memory account. */
  static final int MAX_READ_BYTES = 64 << 10;

  private final RoundReader reader;
  private final KeyHints hints;

  private int readBytes;
  private boolean isOversized;

  // The last key of a unique global index whose row was read, and the suffix of that row.
  private @Nullable Bytes verifiedKey;
  private @Nullable Bytes verifiedSuffix;

  public SeekExecution(RoundReader reader, KeyHints hints) {
    this.reader = reader;
    this.hints = hints;
  }

  boolean servesTails() {
    return reader.servesTails();
  }

  /** Returns whether the execution has given up because of the number or size of its rows. */
  public boolean isOversized() {
    return isOversized;
  }

  public void markOversized() {
    isOversized = true;
  }

  KeyHints getHints() {
    return hints;
  }

  void recordVerifiedSuffix(Bytes indexKey, Bytes suffix) {
    verifiedKey = indexKey;
    verifiedSuffix = suffix;
  }

  @Nullable Bytes findVerifiedSuffix(Bytes indexKey) {
    return indexKey.equals(verifiedKey) ? verifiedSuffix : null;
  }

  /** Returns the results of {@code requests}, or null if they are unavailable or too large. */
  @Nullable List<ReadResult> readRound(List<ReadRequest> requests) {
    List<ReadResult> results = requests.isEmpty() ? List.of() : reader.readRound(requests);
    if (results == null) {
      return null;
    }
    for (int index = 0; index < results.size(); index++) {
      ReadResult result = results.get(index);
      isOversized |= result.resumeSpan() != null && requests.get(index) instanceof ReadRequest.Get;
      for (int rowIndex = 0; rowIndex < result.rows().size(); rowIndex++) {
        int valueBytes = result.rows().get(rowIndex).value().length();
        if (valueBytes == 0) {
          // TableReader reports the key of such a row.
          return null;
        }
        readBytes += valueBytes;
      }
    }
    isOversized |= readBytes > MAX_READ_BYTES;
    return isOversized ? null : results;
  }

  static ReadRequest createGet(Bytes key) {
    return new ReadRequest.Get(key, MAX_READ_BYTES);
  }
}
