package dev.muro.net.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.muro.common.Bytes;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Proves knowledge of the cluster's password, or of its verifier, without sending it. Each message
 * on the channel has a 4-byte length, and the first three are:
 *
 * <ol>
 *   <li>the server's nonce;
 *   <li>the client's nonce and proof, and with an {@link OperatorKey} an operator's signature;
 *   <li>the server's proof, or an empty message if the client's is wrong. The client can then send
 *       one other proof.
 * </ol>
 *
 * A proof covers the server's TLS key, so a process that relays the connection cannot use it.
 */
final class PasswordProof {
  static final int NONCE_BYTES = 32;
  static final int PROOF_BYTES = 32;

  private static final String ALGORITHM = "HmacSHA256";

  /** As for SCRAM on the SQL port, which has the same password. */
  private static final int ITERATION_COUNT = 4096;

  private static final SecureRandom RANDOM = new SecureRandom();

  enum Sender {
    CLIENT,
    SERVER
  }

  private final SecretKeySpec key;

  PasswordProof(String password) {
    key = new SecretKeySpec(deriveKey(password, "muro operator channel"), ALGORITHM);
  }

  static byte[] deriveKey(String password, String salt) {
    try {
      return SecretKeyFactory.getInstance("PBKDF2With" + ALGORITHM)
          .generateSecret(
              new PBEKeySpec(
                  password.toCharArray(),
                  salt.getBytes(UTF_8),
                  ITERATION_COUNT,
                  PROOF_BYTES * Byte.SIZE))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks PBKDF2With" + ALGORITHM, e);
    }
  }

  static Bytes generateNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return Bytes.wrap(nonce);
  }

  /** {@code nonces} are the server's and the client's, in that order. */
  Bytes computeProof(Sender sender, Bytes nonces, PublicKey serverKey) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      mac.update(sender.name().getBytes(UTF_8));
      mac.update(nonces.unwrap());
      return Bytes.wrap(mac.doFinal(serverKey.getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }

  boolean isValid(Bytes proof, Sender sender, Bytes nonces, PublicKey serverKey) {
    return MessageDigest.isEqual(computeProof(sender, nonces, serverKey).unwrap(), proof.unwrap());
  }
}
