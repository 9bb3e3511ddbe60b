package dev.muro.pgwire.session;

import dev.muro.common.SqlState;
import dev.muro.pgwire.protocol.MessageWriter;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Writes a session's notices, and remembers the timestamp of its last stale read. */
final class ClientNotifier {

  private final MessageWriter writer;
  private final TransactionController transactions;

  /** Empty unless the last statement that the engine ran read stale data. */
  private String readTimestamp = "";

  ClientNotifier(MessageWriter writer, TransactionController transactions) {
    this.writer = writer;
    this.transactions = transactions;
  }

  /** Writes a notice, unless {@code client_min_messages} suppresses it. */
  void writeNotice(String severity, String sqlStateCode, String message) {
    if (transactions.getState().settings().admitsSeverity(severity)) {
      writer.writeNotice(severity, sqlStateCode, message);
    }
  }

  /** No setting suppresses this notice, because a stale result must always be marked. */
  void writeStaleReadNotice(Instant timestamp, String ageDetail) {
    readTimestamp = timestamp.truncatedTo(ChronoUnit.MICROS).toString();
    writer.writeNotice(
        "NOTICE", SqlState.STALE_READ.getCode(), "stale read as of " + readTimestamp, ageDetail);
  }

  void clearReadTimestamp() {
    readTimestamp = "";
  }

  String getReadTimestamp() {
    return readTimestamp;
  }
}
