package dev.muro.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** A consumer of a slot, which turns the messages of {@code pgoutput} into text. */
final class PgOutputReader implements AutoCloseable {
  /** The options of the driver's URL for a replication connection. */
  static final String OPTIONS =
      "replication=database&assumeMinServerVersion=10&preferQueryMode=simple";

  private static final int FIRST_USER_OID = 16_384;

  private final Connection connection;
  private final PGReplicationStream stream;
  private final Map<Integer, String> relationsByOid = new HashMap<>();

  /**
   * Streams the publication {@code p} from {@code slotName}, and closes {@code connection} later.
   */
  PgOutputReader(Connection connection, String slotName, String startLsn) throws SQLException {
    this.connection = connection;
    try {
      stream =
          connection
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .logical()
              .withSlotName(slotName)
              .withStartPosition(LogSequenceNumber.valueOf(startLsn))
              .withSlotOption("proto_version", 1)
              .withSlotOption("publication_names", "p")
              .start();
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /** Waits for the next transaction, and returns its changes in their order. */
  List<String> readTransaction() throws SQLException {
    List<String> changes = new ArrayList<>();
    while (true) {
      ByteBuffer message = stream.read();
      char kind = (char) message.get();
      switch (kind) {
        case 'R' -> readRelation(message);
        case 'I', 'U', 'D' -> {
          StringBuilder change =
              new StringBuilder(kind + " " + relationsByOid.get(message.getInt()));
          while (message.hasRemaining()) {
            change.append(" ").append((char) message.get()).append(readTuple(message));
          }
          changes.add(change.toString());
        }
        case 'T' -> {
          message.position(message.position() + Integer.BYTES + 1);
          while (message.hasRemaining()) {
            changes.add("T " + relationsByOid.get(message.getInt()));
          }
        }
        case 'C' -> {
          return changes;
        }
        default -> assertThat(kind).isIn('B', 'Y');
      }
    }
  }

  String getLsn() {
    return stream.getLastReceiveLSN().asString();
  }

  /** Confirms all transactions so far. */
  void confirmTransactions() throws SQLException {
    stream.setFlushedLSN(stream.getLastReceiveLSN());
    stream.forceUpdateStatus();
  }

  /** Ends the stream with CopyDone, after which the server has released the slot. */
  void endStream() throws SQLException {
    stream.close();
  }

  private void readRelation(ByteBuffer message) {
    int oid = message.getInt();
    String name = readString(message) + "." + readString(message) + ":" + (char) message.get();
    List<String> columns = new ArrayList<>();
    for (int remaining = message.getShort(); remaining > 0; remaining--) {
      String column = (message.get() == 1 ? "*" : "") + readString(message);
      int typeOid = message.getInt();
      int modifier = message.getInt();
      columns.add(
          column + ":" + Math.min(typeOid, FIRST_USER_OID) + (modifier < 0 ? "" : ":" + modifier));
    }
    relationsByOid.put(oid, name + columns);
  }

  private static List<String> readTuple(ByteBuffer message) {
    List<String> values = new ArrayList<>();
    for (int remaining = message.getShort(); remaining > 0; remaining--) {
      if (message.get() == 'n') {
        values.add("NULL");
      } else {
        byte[] text = new byte[message.getInt()];
        message.get(text);
        values.add(new String(text, StandardCharsets.UTF_8));
      }
    }
    return values;
  }

  private static String readString(ByteBuffer message) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    for (byte next = message.get(); next != 0; next = message.get()) {
      text.write(next);
    }
    return text.toString(StandardCharsets.UTF_8);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
