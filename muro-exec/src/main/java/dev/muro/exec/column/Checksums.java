package dev.muro.exec.column;

import java.util.zip.CRC32C;

/** Checksums of encoded vectors on disk. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC-32C of the first {@code length} bytes of {@code data}. */
  public static int computeCrc(byte[] data, int length) {
    CRC32C crc = new CRC32C();
    crc.update(data, 0, length);
    return (int) crc.getValue();
  }
}
