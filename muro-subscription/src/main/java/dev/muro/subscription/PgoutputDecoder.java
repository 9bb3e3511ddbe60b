package dev.muro.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decodes the messages of version 1 of PostgreSQL's {@code pgoutput} protocol. */
final class PgoutputDecoder {
  /** The Unix time of PostgreSQL's epoch. */
  private static final long EPOCH_MICROS = 946_684_800_000_000L;

  private static final int RESTART_IDENTITY_FLAG = 2;

  /** The end of a transaction. The next one is after {@code endLsn}. */
  record Commit(long lsn, long endLsn, long timeMicros) {}

  private PgoutputDecoder() {}

  /** Returns the LSN of the commit that a Begin message announces. */
  static long decodeCommitLsn(ByteBuffer begin) {
    return begin.getLong(1);
  }

  static Commit decodeCommit(ByteBuffer message) {
    return new Commit(message.getLong(2), message.getLong(10), message.getLong(18) + EPOCH_MICROS);
  }

  /** Returns the OID in a Relation, Insert, Update or Delete message. */
  static int decodeRelationOid(ByteBuffer message) {
    return message.getInt(1);
  }

  static SourceChange.Relation decodeRelation(ByteBuffer message) {
    message.position(5);
    Subscription.TableName name =
        new Subscription.TableName(readString(message), readString(message));
    boolean hasFullIdentity = message.get() == 'f';
    List<String> columnNames = new ArrayList<>();
    List<Integer> identityColumns = new ArrayList<>();
    for (int index = 0, count = message.getShort(); index < count; index++) {
      if ((message.get() & 1) != 0) {
        identityColumns.add(index);
      }
      columnNames.add(readString(message));
      // The target's own types parse the text.
      message.position(message.position() + 2 * Integer.BYTES);
    }
    return new SourceChange.Relation(name, columnNames, identityColumns, hasFullIdentity);
  }

  static List<Integer> decodeTruncatedOids(ByteBuffer truncation) {
    return IntStream.range(0, truncation.getInt(1))
        .mapToObj(index -> truncation.getInt(6 + index * Integer.BYTES))
        .toList();
  }

  static boolean restartsIdentity(ByteBuffer truncation) {
    return (truncation.get(5) & RESTART_IDENTITY_FLAG) != 0;
  }

  static SourceChange.RowChange decodeRowChange(
      ByteBuffer message, SourceChange.Relation relation) {
    byte kind = message.get(0);
    boolean hasOldRow = message.position(5).get() != 'N';
    SourceChange.Row first = readRow(message);
    if (kind != 'U') {
      return new SourceChange.RowChange(
          relation, kind == 'D' ? first : null, kind == 'I' ? first : null);
    }
    if (!hasOldRow) {
      return new SourceChange.RowChange(relation, first, first);
    }
    SourceChange.Row after = readRow(message.position(message.position() + 1));
    BitSet unknownColumns = new BitSet();
    unknownColumns.set(0, relation.columnNames().size());
    relation.identityColumns().forEach(unknownColumns::clear);
    unknownColumns.or(first.omittedColumns());
    return new SourceChange.RowChange(
        relation, first, after.completeFrom(new SourceChange.Row(first.values(), unknownColumns)));
  }

  private static SourceChange.Row readRow(ByteBuffer message) {
    int count = message.getShort();
    List<@Nullable String> values = new ArrayList<>(count);
    BitSet omittedColumns = new BitSet(0);
    for (int index = 0; index < count; index++) {
      byte kind = message.get();
      if (kind == 'u') {
        omittedColumns.set(index);
      }
      values.add(kind == 't' ? readText(message, message.getInt()) : null);
    }
    return new SourceChange.Row(values, omittedColumns);
  }

  private static String readString(ByteBuffer message) {
    int length = 0;
    while (message.get(message.position() + length) != 0) {
      length++;
    }
    String text = readText(message, length);
    message.get();
    return text;
  }

  private static String readText(ByteBuffer message, int length) {
    byte[] bytes = new byte[length];
    message.get(bytes);
    return new String(bytes, UTF_8);
  }
}
