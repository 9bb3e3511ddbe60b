package dev.muro.pgwire.protocol;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import dev.muro.common.resource.LedgerAccount;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.MemoryOwner;
import dev.muro.common.resource.MemoryUse;
import dev.muro.types.Values;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The estimated heap of a session's batch, its output, and its large statements and portals. */
public final class SessionMemory implements AutoCloseable {
  /** Sessions share the syntax trees of texts up to this length, in a cache of bounded size. */
  public static final int MAX_SHARED_SQL_LENGTH = 16 * 1024;

  /** The input buffer, the decoded message, and a literal or parameter in two forms. */
  private static final long MESSAGE_COPY_COUNT = 4;

  /** A result value, its encoded form, and the output buffer. */
  private static final long VALUE_COPY_COUNT = 3;

  /** A token with its syntax node, bound expression and plan node. */
  private static final long TOKEN_BYTES = 150;

  /** The mean length of a token that is assumed until the text has arrived. */
  private static final int ASSUMED_TOKEN_LENGTH = 2;

  /** A session may always retain this fraction of the limit of all sessions. */
  private static final int GUARANTEED_SHARE_DIVISOR = 16;

  /** Below this fraction of their limit, the largest message of another session still fits. */
  private static final int PLENTIFUL_SHARE_DIVISOR = 8;

  private final MemoryLedger ledger;
  private final MemoryOwner owner = new MemoryOwner();
  private final LedgerAccount account;

  /** Apart from {@link #account}, whose size is computed after each batch. */
  private final LedgerAccount smallStatements;

  private long smallStatementBytes;
  private long retainedBytes;
  private long batchBytes;
  private long outputBytes;

  /** What this batch adds to {@link #retainedBytes}. */
  private long addedBytes;

  public SessionMemory(MemoryLedger ledger) {
    this.ledger = ledger;
    this.account = new LedgerAccount(ledger, MemoryUse.SESSIONS, owner);
    this.smallStatements = new LedgerAccount(ledger, MemoryUse.SESSIONS, owner);
  }

  /** Lets the ledger end this session if it holds memory that others wait for. */
  public void attachClient(MemoryOwner.Client client) {
    ledger.addOwner(owner, client);
  }

  /** Runs {@code body}, whose transactions and queries count towards this session. */
  void runAsOwner(Runnable body) {
    owner.runAsOwner(body);
  }

  /** Estimates the heap that the session's own tree and plan of {@code sql} retain. */
  public static long estimateStatementBytes(String sql) {
    return 2L * sql.length() + estimateTreeBytes(sql);
  }

  /**
   * Blocks until {@code row} may be added to {@code bufferedBytes} of output, or fails with 53200.
   */
  public void reserveOutput(int bufferedBytes, @Nullable Object[] row, Runnable cancellationCheck) {
    // The buffer doubles when it grows.
    long sizeBytes = 2L * bufferedBytes;
    for (Object value : row) {
      sizeBytes += VALUE_COPY_COUNT * Values.estimateHeapBytes(value);
    }
    if (sizeBytes > Math.max(outputBytes, LedgerAccount.FREE_BYTES)) {
      account.awaitGrowth(retainedBytes + batchBytes + sizeBytes, cancellationCheck);
      // A huge row reserves less than its size, and its columns can share one value.
      HeapGuard.PROCESS.checkRoomFor(sizeBytes > ledger.getSoftLimitBytes() ? sizeBytes : 0);
      outputBytes = sizeBytes;
    }
  }

  /**
   * Admits a named statement or portal whose message this batch has reserved. Fails with 53200 if
   * this session retains much, and would take the memory that the largest message of another needs.
   */
  public void checkRetention(long sizeBytes) {
    if (sizeBytes <= LedgerAccount.FREE_BYTES) {
      return;
    }
    long ownBytes = retainedBytes + addedBytes;
    if (ownBytes > ledger.getUseLimitBytes() / GUARANTEED_SHARE_DIVISOR
        && ownBytes + sizeBytes + account.getOtherReservedBytes() > ledger.getTaskShareBytes()) {
      throw new MuroException(
          SqlState.OUT_OF_MEMORY,
          "the statements and portals of this session hold %d bytes, and may not take %d more; close some"
              .formatted(ownBytes, sizeBytes));
    }
    addedBytes += sizeBytes;
  }

  /** Returns whether sessions hold so little that one may keep a large batch while it reads on. */
  public boolean isPlentiful() {
    return ledger.getReservedBytes(MemoryUse.SESSIONS)
        < ledger.getUseLimitBytes() / PLENTIFUL_SHARE_DIVISOR;
  }

  /** Releases the batch, except for the size that {@code retainedSize} computes. */
  public void endBatch(LongSupplier retainedSize) {
    batchBytes = 0;
    outputBytes = 0;
    addedBytes = 0;
    if (!account.isEmpty()) {
      retainedBytes = retainedSize.getAsLong();
      account.shrinkTo(retainedBytes);
      owner.setRetainedBytes(retainedBytes + smallStatementBytes);
    }
  }

  /** Reserves {@code sizeBytes} for all small named statements, or fails with 53200. */
  public void reserveSmallStatements(long sizeBytes) {
    smallStatements.growTo(sizeBytes);
    shrinkSmallStatements(sizeBytes);
  }

  public void shrinkSmallStatements(long sizeBytes) {
    smallStatements.shrinkTo(sizeBytes);
    smallStatementBytes = sizeBytes;
    owner.setRetainedBytes(retainedBytes + smallStatementBytes);
  }

  @Override
  public void close() {
    ledger.removeOwner(owner);
    smallStatements.close();
    account.close();
  }

  /** Blocks until a message whose header has arrived may be read, or fails with 53200. */
  void reserveMessage(char type, int bodyLength) {
    // No statement runs yet, so none can be cancelled.
    reserveMessage(type, bodyLength, () -> {});
  }

  /** Returns the text of {@code loader} once it may be parsed again, or fails with 53200. */
  public String reloadStatement(int length, Supplier<String> loader) {
    reserveMessage('P', length, CancellationScope::checkCancellation);
    String sql = loader.get();
    recordText(sql, MESSAGE_COPY_COUNT * length);
    return sql;
  }

  private void reserveMessage(char type, int bodyLength, Runnable cancellationCheck) {
    long messageBytes = MESSAGE_COPY_COUNT * bodyLength;
    if (retainedBytes > ledger.getUseLimitBytes() && messageBytes > LedgerAccount.FREE_BYTES) {
      throw ledger.createRefusal(MemoryUse.SESSIONS);
    }
    if ((type == 'Q' || type == 'P') && bodyLength > MAX_SHARED_SQL_LENGTH) {
      messageBytes += TOKEN_BYTES * (bodyLength / ASSUMED_TOKEN_LENGTH);
    }
    account.awaitGrowth(retainedBytes + batchBytes + outputBytes + messageBytes, cancellationCheck);
  }

  /** Replaces the estimate of {@link #reserveMessage} with one from the decoded message. */
  void recordMessage(FrontendMessage message, int bodyLength) {
    long copyBytes = MESSAGE_COPY_COUNT * bodyLength;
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

  /** Counts two tokens for each operator or punctuation mark. */
  private static long estimateTreeBytes(String sql) {
    long symbolCount = 0;
    for (int index = 0; index < sql.length(); index++) {
      char character = sql.charAt(index);
      // Other large messages wait for this scan, so common letters skip the Unicode tables.
      if (character > ' '
          && (character < 'a' || character > 'z')
          && !Character.isLetterOrDigit(character)) {
        symbolCount++;
      }
    }
    return TOKEN_BYTES * Math.min(2 * symbolCount, sql.length() / ASSUMED_TOKEN_LENGTH);
  }
}
