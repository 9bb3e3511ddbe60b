package dev.muro.exec.exchange;

import com.github.luben.zstd.Zstd;
import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;

/** Frames bytes with or without zstd compression. */
public final class Compression {
  /** The fastest ordinary level: about 400 MB/s a core, several times a wide-area link. */
  private static final int LEVEL = 1;

  /** Fewer bytes gain less than the frame costs. */
  private static final int MIN_BYTES = 256;

  /**
   * The header of a frame is the original length, or this for bytes that are stored as they are.
   */
  private static final int STORED = 0;

  private Compression() {}

  /** Frames {@code data}, compressed if that makes it smaller. */
  public static Bytes compress(Bytes data) {
    byte[] compressed = data.length() < MIN_BYTES ? null : Zstd.compress(data.unwrap(), LEVEL);
    return compressed == null || compressed.length >= data.length()
        ? store(data)
        : createFrame(data.length(), compressed);
  }

  /** Frames {@code data} without compression. */
  static Bytes store(Bytes data) {
    return createFrame(STORED, data.unwrap());
  }

  /** Returns the bytes of {@code frame}. */
  public static Bytes decompress(Bytes frame) {
    BytesReader reader = new BytesReader(frame);
    int length = reader.readVarInt();
    Bytes content = reader.readRaw(reader.remaining());
    return length == STORED ? content : Bytes.wrap(Zstd.decompress(content.unwrap(), length));
  }

  private static Bytes createFrame(int header, byte[] content) {
    return new BytesWriter(content.length + Long.BYTES)
        .writeVarInt(header)
        .writeRaw(content, 0, content.length)
        .toBytes();
  }
}
