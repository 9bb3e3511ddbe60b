package dev.muro.backup.repository;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.Direction;
import dev.muro.storage.StoreException;
import dev.muro.storage.StoreIterator;
import dev.muro.storage.mvcc.KeyVersion;
import dev.muro.storage.mvcc.VersionCodec;
import dev.muro.storage.segment.SegmentFile;
import java.util.function.Consumer;

/**
 * An object with versions of keys in {@code span}, which has {@code byteCount} bytes before
 * compression.
 *
 * @param isSegment whether it is a column segment with one value per key, instead of a sequence of
 *     versions
 */
public record DataFile(String name, Span span, int byteCount, @AddedField boolean isSegment) {
  public DataFile(String name, Span span, int byteCount) {
    this(name, span, byteCount, false);
  }

  public static void writeVersion(BytesWriter writer, KeyVersion version) {
    writer
        .writeBytes(version.key())
        .writeVarLong(version.timestamp())
        .writeBoolean(version.value() != null);
    if (version.value() != null) {
      writer.writeBytes(version.value());
    }
  }

  /** Passes the versions of this file's {@code content} to {@code consumer}, in key order. */
  void readVersions(Bytes content, Consumer<KeyVersion> consumer) {
    if (isSegment) {
      readSegment(content, consumer);
      return;
    }
    for (BytesReader reader = new BytesReader(content); reader.hasRemaining(); ) {
      consumer.accept(readVersion(reader));
    }
  }

  private void readSegment(Bytes content, Consumer<KeyVersion> consumer) {
    try (SegmentFile segment = new SegmentFile(content.unwrap(), StoreException::new);
        StoreIterator entries =
            segment.openIterator(VersionCodec.getNewestRange(span), Direction.FORWARD, true)) {
      while (entries.next()) {
        Bytes version = entries.getValue();
        consumer.accept(
            new KeyVersion(
                VersionCodec.decodeNewestKey(entries.getKey()),
                0,
                version.slice(VersionCodec.HEADER_LENGTH, version.length())));
      }
    }
  }

  private static KeyVersion readVersion(BytesReader reader) {
    return new KeyVersion(
        reader.readBytes(), reader.readVarLong(), reader.readBoolean() ? reader.readBytes() : null);
  }
}
