package dev.muro.catalog.access;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** The salted keys that SCRAM-SHA-256 (RFC 5802, RFC 7677) keeps instead of a password. */
public final class ScramCredential {
  private static final int ITERATION_COUNT = 4096;
  private static final Pattern VERIFIER =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9][0-9]{0,8}):((?:[A-Za-z0-9+/]{4}){1,64}(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");

  /** A role chooses the count of its verifier, and must not make the server compute for minutes. */
  private static final int MAX_SERVER_ITERATION_COUNT = 100_000;

  private static final int SALT_BYTES = 16;
  private static final int KEY_BITS = 256;
  private static final String MAC_ALGORITHM = "HmacSHA256";

  private final int iterationCount;
  private final byte[] salt;
  private final byte[] storedKey;
  private final byte[] serverKey;

  /** Derives the keys from {@code password} and a new salt. */
  public ScramCredential(String password, SecureRandom random) {
    this(password, generateSalt(random));
  }

  private ScramCredential(String password, byte[] salt) {
    iterationCount = ITERATION_COUNT;
    this.salt = salt;
    byte[] saltedPassword = derivePassword(password, salt, iterationCount);
    storedKey = computeSha256(computeHmac(saltedPassword, "Client Key"));
    serverKey = computeHmac(saltedPassword, "Server Key");
  }

  private ScramCredential(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    this.iterationCount = iterationCount;
    this.salt = salt;
    this.storedKey = storedKey;
    this.serverKey = serverKey;
  }

  /** Parses a verifier in PostgreSQL's format. Returns empty for any other text. */
  public static Optional<ScramCredential> parseVerifier(String text) {
    Matcher parts = VERIFIER.matcher(text);
    Base64.Decoder decoder = Base64.getDecoder();
    return parts.matches()
        ? Optional.of(
            new ScramCredential(
                Integer.parseInt(parts.group(1)),
                decoder.decode(parts.group(2)),
                decoder.decode(parts.group(3)),
                decoder.decode(parts.group(4))))
        : Optional.empty();
  }

  public String formatVerifier() {
    Base64.Encoder encoder = Base64.getEncoder();
    return "SCRAM-SHA-256$%d:%s$%s:%s"
        .formatted(
            iterationCount,
            encoder.encodeToString(salt),
            encoder.encodeToString(storedKey),
            encoder.encodeToString(serverKey));
  }

  /**
   * Returns a credential that accepts no proof, and whose salt does not show that {@code user} is
   * unknown.
   */
  public static ScramCredential createUnusable(String user, long saltSeed) {
    byte[] key = new byte[KEY_BITS / Byte.SIZE];
    return new ScramCredential(ITERATION_COUNT, deriveSalt(user, saltSeed), key, key);
  }

  /** Returns a credential whose salt is that of {@link #createUnusable}. */
  public static ScramCredential createSeeded(String user, String password, long saltSeed) {
    return new ScramCredential(password, deriveSalt(user, saltSeed));
  }

  /** Returns the credential of {@code password} that a client can prove in place of this one. */
  public ScramCredential createWithSameSalt(String password) {
    return new ScramCredential(password, salt);
  }

  private static byte[] deriveSalt(String user, long saltSeed) {
    byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(saltSeed).array();
    return Arrays.copyOf(computeHmac(key, user), SALT_BYTES);
  }

  private static byte[] generateSalt(SecureRandom random) {
    byte[] salt = new byte[SALT_BYTES];
    random.nextBytes(salt);
    return salt;
  }

  /** Returns the salt and the iteration count, as attributes of the server's first message. */
  public String formatParameters() {
    return "s=" + Base64.getEncoder().encodeToString(salt) + ",i=" + iterationCount;
  }

  /** Checks a clear {@code password}. Returns false for a verifier with over 100,000 iterations. */
  public boolean isValidPassword(String password) {
    return iterationCount <= MAX_SERVER_ITERATION_COUNT
        && MessageDigest.isEqual(
            computeSha256(
                computeHmac(derivePassword(password, salt, iterationCount), "Client Key")),
            storedKey);
  }

  public boolean isValidProof(byte[] proof, String authenticationMessage) {
    byte[] clientKey = computeHmac(storedKey, authenticationMessage);
    if (proof.length != clientKey.length) {
      return false;
    }
    for (int index = 0; index < clientKey.length; index++) {
      clientKey[index] = (byte) (clientKey[index] ^ proof[index]);
    }
    return MessageDigest.isEqual(computeSha256(clientKey), storedKey);
  }

  public byte[] computeServerSignature(String authenticationMessage) {
    return computeHmac(serverKey, authenticationMessage);
  }

  private static byte[] derivePassword(String password, byte[] salt, int iterationCount) {
    char[] normalized = SaslPrep.preparePassword(password).toCharArray();
    try {
      return SecretKeyFactory.getInstance("PBKDF2With" + MAC_ALGORITHM)
          .generateSecret(new PBEKeySpec(normalized, salt, iterationCount, KEY_BITS))
          .getEncoded();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK provides no PBKDF2", exception);
    }
  }

  private static byte[] computeHmac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(new SecretKeySpec(key, MAC_ALGORITHM));
      return mac.doFinal(text.getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JDK provides no " + MAC_ALGORITHM, exception);
    }
  }

  private static byte[] computeSha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK provides no SHA-256", exception);
    }
  }
}
