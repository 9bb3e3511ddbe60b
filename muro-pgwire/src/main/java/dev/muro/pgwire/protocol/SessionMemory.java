package dev.muro.pgwire.protocol;

import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.MemoryUse;
import java.util.function.LongSupplier;

/** The estimated heap of a session's batch, its output, and its large statements and portals. */
public final class SessionMemory implements AutoCloseable {
  /** Sessions share the syntax trees of texts up to this length, in a cache of bounded size. */
  public static final int MAX_SHARED_SQL_LENGTH = 16 * 1024;

  /** The input buffer, the decoded message, and a literal or parameter in two forms. */
  private static final int MESSAGE_COPY_COUNT = 4;

  /** A token with its syntax node, bound expression and plan node. */
  private static final int TOKEN_BYTES = 150;

  /** The length of a token in a list of numbers, which is assumed until the text has arrived. */
  private static final int ASSUMED_TOKEN_LENGTH = 4;

  private final MemoryLedger ledger;
  private final LedgerAccount account;
  private long retainedBytes;
  private long batchBytes;
  private long outputBytes;

  public SessionMemory(MemoryLedger ledger) {
    this.ledger = ledger;
    this.account = new LedgerAccount(ledger, MemoryUse.SESSIONS);
  }

  /** Estimates the heap that the session's own tree and plan of {@code sql} retain. */
  public static long estimateStatementBytes(String sql) {
    return sql.length() <= MAX_SHARED_SQL_LENGTH ? 0 : 2L * sql.length() + estimateTreeBytes(sql);
  }

  /** Accounts for an output buffer that holds {@code bufferedBytes}, or fails with 53200. */
  public void reserveOutput(int bufferedBytes) {
    // The buffer doubles when it grows.
    if (2L * bufferedBytes > Math.max(outputBytes, LedgerAccount.FREE_BYTES)) {
      awaitSize(batchBytes + 2L * bufferedBytes);
      outputBytes = 2L * bufferedBytes;
    }
  }

  /** Releases the batch, except for the size that {@code retainedSize} computes. */
  public void endBatch(LongSupplier retainedSize) {
    batchBytes = 0;
    outputBytes = 0;
    if (!account.isEmpty()) {
      retainedBytes = retainedSize.getAsLong();
      account.shrinkTo(retainedBytes);
    }
  }

  @Override
  public void close() {
    account.close();
  }

  /** Blocks until a message whose header has arrived may be read, or fails with 53200. */
  void reserveMessage(char type, int bodyLength) {
    long messageBytes = (long) MESSAGE_COPY_COUNT * bodyLength;
    if (retainedBytes > ledger.getUseLimitBytes() && messageBytes > LedgerAccount.FREE_BYTES) {
      throw ledger.createRefusal(MemoryUse.SESSIONS);
    }
    if ((type == 'Q' || type == 'P') && bodyLength > MAX_SHARED_SQL_LENGTH) {
      messageBytes += (long) TOKEN_BYTES * (bodyLength / ASSUMED_TOKEN_LENGTH);
    }
    awaitSize(batchBytes + outputBytes + messageBytes);
  }

  /** Replaces the estimate of {@link #reserveMessage} with one from the decoded message. */
  void recordMessage(FrontendMessage message, int bodyLength) {
    long copyBytes = (long) MESSAGE_COPY_COUNT * bodyLength;
    switch (message) {
      // COPY consumes each message before it reads the next.
      case FrontendMessage.CopyData _ -> {}
      case FrontendMessage.Query query -> recordText(query.sql(), copyBytes);
      case FrontendMessage.Parse parse -> recordText(parse.sql(), copyBytes);
      default -> batchBytes += copyBytes;
    }
  }

  private void recordText(String sql, long copyBytes) {
    batchBytes += copyBytes;
    if (sql.length() > MAX_SHARED_SQL_LENGTH) {
      batchBytes += estimateTreeBytes(sql);
      account.shrinkTo(retainedBytes + batchBytes);
    }
  }

  private void awaitSize(long transientBytes) {
    account.awaitGrowth(retainedBytes + transientBytes, () -> {});
  }

  /** Counts two tokens for each character that may separate tokens. */
  private static long estimateTreeBytes(String sql) {
    return 2 * TOKEN_BYTES * sql.chars().filter(character -> !Character.isLetterOrDigit(character)).count();
  }
}
