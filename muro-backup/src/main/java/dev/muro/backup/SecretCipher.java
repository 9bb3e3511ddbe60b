package dev.muro.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.muro.backup.repository.BackupLocation;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.net.operator.OperatorKey;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts secrets for a job's record. The key derives from the verifier of the cluster's password,
 * which all nodes have and no data directory does. Thread-safe.
 */
public final class SecretCipher {
  private static final List<String> SECRET_OPTIONS =
      List.of(
          BackupLocation.KEY_OPTION,
          "aws_access_key_id",
          "aws_secret_access_key",
          "aws_session_token");
  private static final String ENCRYPTED_PREFIX = "encrypted ";
  private static final int ITERATION_COUNT = 20_000;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private record Keys(SecretKeySpec cipherKey, SecretKeySpec nonceKey) {}

  private final String password;
  private volatile @Nullable Keys keys;

  /** {@code password} may be its verifier. */
  public SecretCipher(String password) {
    this.password = password;
  }

  /** Equal locations have equal results, since a nonce derives from its value. */
  BackupLocation encryptSecrets(BackupLocation location) {
    Map<String, String> options = new LinkedHashMap<>();
    location
        .options()
        .forEach(
            (name, value) -> {
              if (SECRET_OPTIONS.contains(name)) {
                options.put(ENCRYPTED_PREFIX + name, encryptValue(value));
              } else {
                options.put(name, value);
              }
            });
    return new BackupLocation(location.path(), options);
  }

  /** Accepts plain secrets too. Fails with 28P01 if another password has encrypted them. */
  BackupLocation decryptSecrets(BackupLocation location) {
    Map<String, String> options = new LinkedHashMap<>();
    location
        .options()
        .forEach(
            (name, value) -> {
              if (name.startsWith(ENCRYPTED_PREFIX)) {
                options.put(name.substring(ENCRYPTED_PREFIX.length()), decryptValue(value));
              } else {
                options.put(name, value);
              }
            });
    return new BackupLocation(location.path(), options);
  }

  public String encryptValue(String value) {
    try {
      byte[] content = value.getBytes(UTF_8);
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(getKeys().nonceKey());
      byte[] nonce = Arrays.copyOf(mac.doFinal(content), NONCE_BYTES);
      return HexFormat.of().formatHex(nonce)
          + HexFormat.of()
              .formatHex(createCipher(Cipher.ENCRYPT_MODE, getKeys(), nonce).doFinal(content));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no AES-GCM", e);
    }
  }

  /** Fails with 28P01 if another password has encrypted {@code text}. */
  public String decryptValue(String text) {
    byte[] encoded = HexFormat.of().parseHex(text);
    try {
      try {
        return decryptValue(encoded, getKeys());
      } catch (AEADBadTagException _) {
        // A job that started before nodes had verifiers has the key of the password itself.
        return decryptValue(encoded, deriveKeys(password));
      }
    } catch (AEADBadTagException e) {
      throw new MuroException(
          SqlState.INVALID_PASSWORD,
          "the cluster's password has changed, so the job cannot decrypt its secrets; repeat its command",
          e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK provides no AES-GCM", e);
    }
  }

  private static String decryptValue(byte[] encoded, Keys keys) throws GeneralSecurityException {
    return new String(
        createCipher(Cipher.DECRYPT_MODE, keys, encoded)
            .doFinal(encoded, NONCE_BYTES, encoded.length - NONCE_BYTES),
        UTF_8);
  }

  /** Uses the first bytes of {@code nonce}. */
  private static Cipher createCipher(int mode, Keys keys, byte[] nonce)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, keys.cipherKey(), new GCMParameterSpec(TAG_BITS, nonce, 0, NONCE_BYTES));
    return cipher;
  }

  private Keys getKeys() throws GeneralSecurityException {
    Keys result = keys;
    if (result == null) {
      result = deriveKeys(new OperatorKey(password).formatPublicKey());
      keys = result;
    }
    return result;
  }

  private static Keys deriveKeys(String secret) throws GeneralSecurityException {
    byte[] derived =
        SecretKeyFactory.getInstance("PBKDF2WithHmacSHA512")
            .generateSecret(
                new PBEKeySpec(
                    secret.toCharArray(),
                    "muro backup secrets".getBytes(UTF_8),
                    ITERATION_COUNT,
                    2 * KEY_BYTES * Byte.SIZE))
            .getEncoded();
    return new Keys(
        new SecretKeySpec(derived, 0, KEY_BYTES, "AES"),
        new SecretKeySpec(derived, KEY_BYTES, KEY_BYTES, "HmacSHA256"));
  }
}
