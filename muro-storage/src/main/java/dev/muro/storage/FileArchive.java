package dev.muro.storage;

import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Codec;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of an export in a directory outside any store, as for a backup. All methods block.
 *
 * <p>File N is {@code NAME.N}. {@code NAME.partial} lists the durable ones, and is renamed to
 * {@code NAME.manifest} after the last.
 */
public record FileArchive(Disk directory, String name) {
  private static final Codec<FileManifest> MANIFEST_CODEC = Codec.ofStored(FileManifest.class);

  /** Exceeds a file of 32 MiB plus the largest entry, so each chunk is one file. */
  private static final int MAX_FILE_BYTES = 64 << 20;

  /**
   * Stores the files of {@code export} durably. It keeps those of an interrupted call, whose export
   * must have had the same ranges and content.
   */
  public FileManifest writeFiles(RangeExport export) throws IOException {
    FileManifest complete = findManifest();
    if (complete != null) {
      return complete;
    }

    FileManifest partial = readManifest(name + ".partial");
    List<FileManifest.Entry> files = new ArrayList<>(partial == null ? List.of() : partial.files());
    files.forEach(file -> export.excludeRange(file.range()));
    writePartialManifest(files);
    for (Bytes content = export.readChunk(MAX_FILE_BYTES);
        content != null;
        content = export.readChunk(MAX_FILE_BYTES)) {
      writeFile(name + "." + files.size(), content);
      files.add(
          new FileManifest.Entry(
              export.getManifest().files().getLast().range(), FileManifest.Digest.of(content)));
      writePartialManifest(files);
    }
    directory.rename(name + ".partial", name + ".manifest");
    return new FileManifest(files);
  }

  /** Returns null unless the archive is complete. */
  public @Nullable FileManifest findManifest() throws IOException {
    return readManifest(name + ".manifest");
  }

  /** Returns a verified file of {@code manifest}, for {@link RangeImport#appendChunk}. */
  public Bytes readFile(FileManifest manifest, int fileIndex) throws IOException {
    String fileName = name + "." + fileIndex;
    Bytes content = findContent(fileName);
    if (content == null
        || !FileManifest.Digest.of(content).equals(manifest.files().get(fileIndex).digest())) {
      throw new IOException("archive file " + fileName + " is missing or damaged");
    }
    return content;
  }

  private void writePartialManifest(List<FileManifest.Entry> files) throws IOException {
    Bytes body = MANIFEST_CODEC.encode(new FileManifest(files));
    writeFile(name + ".new", prependChecksum(body));
    directory.rename(name + ".new", name + ".partial");
  }

  private @Nullable FileManifest readManifest(String fileName) throws IOException {
    Bytes content = findContent(fileName);
    if (content == null) {
      return null;
    }
    Bytes body = content.slice(Math.min(Integer.BYTES, content.length()), content.length());
    if (!prependChecksum(body).equals(content)) {
      throw new IOException("archive manifest " + fileName + " is damaged");
    }
    return MANIFEST_CODEC.decode(body);
  }

  private static Bytes prependChecksum(Bytes body) {
    return new BytesWriter()
        .writeInt(FileManifest.Digest.of(body).checksum())
        .writeRaw(body)
        .toBytes();
  }

  private void writeFile(String fileName, Bytes content) throws IOException {
    try (DiskFile file = directory.open(fileName)) {
      file.truncate(0);
      file.write(0, ByteBuffer.wrap(content.unwrap()));
      file.sync();
    }
  }

  private @Nullable Bytes findContent(String fileName) throws IOException {
    if (!directory.list().contains(fileName)) {
      return null;
    }
    try (DiskFile file = directory.open(fileName)) {
      // A longer file fails its checksum.
      ByteBuffer content = ByteBuffer.allocate((int) Math.min(file.size(), 2 * MAX_FILE_BYTES));
      file.read(0, content);
      return Bytes.wrap(content.array());
    }
  }
}
