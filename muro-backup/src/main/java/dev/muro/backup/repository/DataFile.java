package dev.muro.backup.repository;

import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.mvcc.KeyVersion;

/**
 * An object with versions of keys in {@code span}, which has {@code byteCount} bytes before
 * compression.
 */
public record DataFile(String name, Span span, int byteCount) {
  public static void writeVersion(BytesWriter writer, KeyVersion version) {
    writer
        .writeBytes(version.key())
        .writeVarLong(version.timestamp())
        .writeBoolean(version.value() != null);
    if (version.value() != null) {
      writer.writeBytes(version.value());
    }
  }

  static KeyVersion readVersion(BytesReader reader) {
    return new KeyVersion(
        reader.readBytes(), reader.readVarLong(), reader.readBoolean() ? reader.readBytes() : null);
  }
}
