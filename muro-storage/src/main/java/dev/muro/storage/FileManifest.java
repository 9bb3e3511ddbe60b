package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import java.util.List;
import java.util.zip.CRC32C;

/** The sorted files of an export, in the order in which they were written. */
public record FileManifest(List<Entry> files) {
  /** The size and the CRC-32C of a file. */
  public record Digest(long sizeBytes, int checksum) {
    public static Digest of(Bytes content) {
      CRC32C checksum = new CRC32C();
      checksum.update(content.unwrap());
      return new Digest(content.length(), (int) checksum.getValue());
    }
  }

  /** A file that has all exported entries of {@code range}. */
  public record Entry(Span range, Digest digest) {}

  public List<Digest> listDigests() {
    return files.stream().map(Entry::digest).toList();
  }
}
