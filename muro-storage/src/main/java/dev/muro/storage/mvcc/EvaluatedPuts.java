package dev.muro.storage.mvcc;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Invariants;
import dev.muro.storage.StoreReader;
import dev.muro.storage.WriteBatch;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Mvcc#put} in two steps, so that only one replica reads the key. The first step encodes
 * what the put would store, and the second stores that without a read. Logs hold the encoding:
 *
 * <pre>
 * the new {@link VersionChain}, if the previous entry fits into it; otherwise
 * the byte 3, the previous entry with its length, the new entry
 * </pre>
 *
 * <p>Replicas trim their chains at different times. Any replica's entry is valid at the others,
 * since each has all versions above the group's collection threshold.
 */
public final class EvaluatedPuts {
  private static final byte SUPERSEDING_KIND = 3;

  private EvaluatedPuts() {}

  /** Returns the stored entry with the newest version of {@code key}, or null. */
  public static @Nullable Bytes readNewestEntry(StoreReader reader, Bytes key) {
    return reader.get(VersionCodec.encodeNewestKey(key));
  }

  /**
   * Evaluates a put on top of the stored entry {@code previous}, which no other write may change.
   */
  public static Bytes evaluatePut(Bytes previous, long timestamp, Bytes value, long threshold) {
    Mvcc.checkTimestamp(previous, timestamp);
    Bytes chain = VersionChain.tryExtend(previous, timestamp, value, threshold);
    return chain != null
        ? chain
        : new BytesWriter()
            .writeByte(SUPERSEDING_KIND)
            .writeBytes(previous)
            .writeRaw(VersionCodec.encodeVersion(timestamp, value))
            .toBytes();
  }

  /** Returns what {@link #readNewestEntry} finds once {@code evaluated} is stored. */
  public static Bytes getNewestEntry(Bytes evaluated) {
    if (VersionChain.isChain(evaluated)) {
      return evaluated;
    }
    BytesReader reader = openPreviousEntry(evaluated);
    reader.skip(reader.readVarInt());
    return evaluated.slice(reader.position(), evaluated.length());
  }

  /** Stores the result of {@link #evaluatePut} for {@code key}. */
  public static void storePut(WriteBatch batch, Bytes key, Bytes evaluated) {
    Bytes newest = getNewestEntry(evaluated);
    batch.put(VersionCodec.encodeNewestKey(key), newest);
    if (!VersionChain.isChain(evaluated)) {
      Mvcc.moveToHistory(
          batch,
          key,
          openPreviousEntry(evaluated).readBytes(),
          VersionCodec.decodeTimestamp(newest));
    }
  }

  private static BytesReader openPreviousEntry(Bytes evaluated) {
    BytesReader reader = new BytesReader(evaluated);
    byte kind = reader.readByte();
    Invariants.check(kind == SUPERSEDING_KIND, "an evaluated put has the unknown kind %s", kind);
    return reader;
  }
}
