package dev.muro.backup.repository;

import com.github.luben.zstd.Zstd;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.zip.CRC32C;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Compresses objects, and with a {@code userKey} encrypts them with AES-256-GCM.
 *
 * <pre>
 * format (1), whether it is encrypted (1), nonce (12), Zstandard frame, CRC-32C of the name and these (4)
 * </pre>
 */
final class ObjectEnvelope {
  static final byte FORMAT = 1;

  /** The same envelope around a column segment, which a release without segments must refuse. */
  static final byte SEGMENT_FORMAT = 2;

  private static final int NONCE_OFFSET = 2;
  private static final int NONCE_BYTES = 12;
  private static final int HEADER_BYTES = NONCE_OFFSET + NONCE_BYTES;
  private static final int TAG_BITS = 128;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final @Nullable String userKey;

  ObjectEnvelope(@Nullable String userKey) {
    this.userKey = userKey;
  }

  /**
   * Returns a name that identifies {@code content}, and reveals nothing about it without the key.
   */
  String computeDigest(byte[] content) {
    return HexFormat.of().formatHex(computeMac("name", content));
  }

  byte[] encodeObject(String name, byte[] content, byte format) {
    byte[] header = new byte[HEADER_BYTES];
    RANDOM.nextBytes(header);
    header[0] = format;
    header[1] = (byte) (userKey == null ? 0 : 1);
    byte[] body = applyCipher(Cipher.ENCRYPT_MODE, name, header, Zstd.compress(content, 1));
    ByteBuffer encoded =
        ByteBuffer.allocate(HEADER_BYTES + body.length + Integer.BYTES).put(header).put(body);
    return encoded.putInt(computeChecksum(name, encoded.array())).array();
  }

  /** Fails with XX001 for damage, 28P01 for a wrong key, and 0A000 for a newer format. */
  byte[] decodeObject(String name, byte[] encoded) {
    int bodyEnd = encoded.length - Integer.BYTES;
    if (bodyEnd < HEADER_BYTES
        || ByteBuffer.wrap(encoded).getInt(bodyEnd) != computeChecksum(name, encoded)) {
      throw new MuroException(
          SqlState.DATA_CORRUPTED, "backup object " + name + " fails its checksum");
    }
    if (encoded[0] != FORMAT && encoded[0] != SEGMENT_FORMAT) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "backup object " + name + " has the unknown format " + encoded[0]);
    }
    if ((encoded[1] == 0) != (userKey == null)) {
      throw new MuroException(
          SqlState.INVALID_PASSWORD,
          userKey == null
              ? "the backups are encrypted, and no key was given"
              : "a key was given, but the backups are not encrypted");
    }
    byte[] frame =
        applyCipher(
            Cipher.DECRYPT_MODE, name, encoded, Arrays.copyOfRange(encoded, HEADER_BYTES, bodyEnd));
    return Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame)));
  }

  /** Each name has a key of its own, so objects cannot be exchanged. */
  private byte[] applyCipher(int mode, String name, byte[] header, byte[] input) {
    if (userKey == null) {
      return input;
    }
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          new SecretKeySpec(computeMac("key", name.getBytes(StandardCharsets.UTF_8)), "AES"),
          new GCMParameterSpec(TAG_BITS, header, NONCE_OFFSET, NONCE_BYTES));
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new MuroException(
          SqlState.INVALID_PASSWORD, "the key does not decrypt backup object " + name, e);
    }
  }

  private byte[] computeMac(String purpose, byte[] content) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(
          new SecretKeySpec(
              (purpose + " " + Objects.requireNonNullElse(userKey, ""))
                  .getBytes(StandardCharsets.UTF_8),
              mac.getAlgorithm()));
      return mac.doFinal(content);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no HmacSHA256", e);
    }
  }

  private static int computeChecksum(String name, byte[] encoded) {
    CRC32C checksum = new CRC32C();
    checksum.update(name.getBytes(StandardCharsets.UTF_8));
    checksum.update(encoded, 0, encoded.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
