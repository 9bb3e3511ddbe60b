package dev.muro.engine.feed;

import dev.muro.catalog.ReplicaIdentity;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.pgwire.engine.ReplicationStream;
import dev.muro.types.Lsns;
import dev.muro.types.SqlType;
import dev.muro.types.format.BinaryFormat;
import dev.muro.types.format.TextFormat;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes transactions as the messages of PostgreSQL's plugin {@code pgoutput}. It sends no
 * transaction in progress, so they are the same in all versions of its protocol.
 */
final class PgOutputEncoder implements ChangeSink {
  /** PostgreSQL reserves the lower transaction identifiers. */
  private static final long FIRST_TRANSACTION_ID = 3;

  private static final long TRANSACTION_ID_COUNT = (1L << Integer.SIZE) - FIRST_TRANSACTION_ID;

  private final ZoneId timeZone;
  private final boolean isBinary;
  private final Consumer<ReplicationStream.Message> output;
  private final BytesWriter message = new BytesWriter();
  private final Map<Long, Relation> sentRelations = new HashMap<>();
  private long timestamp;
  private long changeCount;

  PgOutputEncoder(ZoneId timeZone, boolean isBinary, Consumer<ReplicationStream.Message> output) {
    this.timeZone = timeZone;
    this.isBinary = isBinary;
    this.output = output;
  }

  @Override
  public void beginTransaction(long commitTimestamp) {
    timestamp = commitTimestamp;
    changeCount = 0;
    message
        .writeByte('B')
        .writeLong(Lsns.getCommitLsn(timestamp))
        .writeLong(getCommitMicros())
        .writeInt((int) (FIRST_TRANSACTION_ID + timestamp % TRANSACTION_ID_COUNT));
    sendMessage(Lsns.getChangeLsn(timestamp, 0));
  }

  @Override
  public void commitTransaction() {
    message
        .writeByte('C')
        .writeByte(0)
        .writeLong(Lsns.getCommitLsn(timestamp))
        .writeLong(Lsns.getEndLsn(timestamp))
        .writeLong(getCommitMicros());
    sendMessage(Lsns.getEndLsn(timestamp));
  }

  private long getCommitMicros() {
    return BinaryFormat.toPostgresMicros(TimeUnit.NANOSECONDS.toMicros(timestamp));
  }

  @Override
  public void truncateRelations(List<Relation> relations) {
    relations.forEach(this::sendRelation);
    message.writeByte('T').writeInt(relations.size()).writeByte(0);
    relations.forEach(relation -> message.writeInt((int) relation.oid()));
    sendMessage(Lsns.getChangeLsn(timestamp, changeCount++));
  }

  @Override
  public void changeRow(
      Relation published,
      @Nullable Object @Nullable [] oldRow,
      @Nullable Object @Nullable [] newRow) {
    // No statement may change a row without an identity, but a schema change can.
    Relation relation =
        oldRow == null || published.hasKey() ? published : published.withFullIdentity();
    sendRelation(relation);
    message
        .writeByte(oldRow == null ? 'I' : newRow == null ? 'D' : 'U')
        .writeInt((int) relation.oid());
    if (oldRow != null && relation.identity() == ReplicaIdentity.Kind.FULL) {
      writeTuple('O', relation, oldRow);
    } else if (oldRow != null
        && (newRow == null || relation.areRowsDifferent(oldRow, newRow, true))) {
      writeTuple('K', relation, oldRow);
    }
    if (newRow != null) {
      writeTuple('N', relation, newRow);
    }
    sendMessage(Lsns.getChangeLsn(timestamp, changeCount++));
  }

  private void sendRelation(Relation relation) {
    if (relation.equals(sentRelations.put(relation.oid(), relation))) {
      return;
    }
    message.writeByte('R').writeInt((int) relation.oid());
    writeString(relation.schema());
    writeString(relation.name());
    message.writeByte(relation.identity().getCode());
    writeShort(relation.columns().size());
    for (Relation.Column column : relation.columns()) {
      message.writeBoolean(column.isKey());
      writeString(column.name());
      message.writeInt(column.type().getOid()).writeInt(column.type().getTypeModifier());
    }
    sendMessage(Lsns.INVALID);
  }

  private void writeTuple(char kind, Relation relation, @Nullable Object[] row) {
    message.writeByte(kind);
    writeShort(relation.columns().size());
    for (Relation.Column column : relation.columns()) {
      Object value = kind == 'K' && !column.isKey() ? null : row[column.index()];
      if (value == null) {
        message.writeByte('n');
      } else {
        byte[] encoded = isBinary ? tryEncodeBinary(value, column.type()) : null;
        message.writeByte(encoded == null ? 't' : 'b');
        if (encoded == null) {
          encoded = TextFormat.format(value, timeZone).getBytes(StandardCharsets.UTF_8);
        }
        message.writeInt(encoded.length).writeRaw(encoded, 0, encoded.length);
      }
    }
  }

  /** Returns null for an old value from before the conversion of its column to {@code type}. */
  private static byte @Nullable [] tryEncodeBinary(Object value, SqlType type) {
    try {
      return BinaryFormat.encodeValue(value, type);
    } catch (ClassCastException _) {
      return null;
    }
  }

  private void writeShort(int value) {
    message.writeByte(value >> Byte.SIZE).writeByte(value);
  }

  private void writeString(String text) {
    message.writeRaw(Bytes.ofUtf8(text)).writeByte(0);
  }

  private void sendMessage(long lsn) {
    output.accept(new ReplicationStream.Message(lsn, message.toBytes()));
    message.clear();
  }
}
