package dev.muro.server;

import dev.muro.catalog.access.ScramCredential;
import dev.muro.net.operator.OperatorKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * What a node's configuration has instead of the cluster's password: the public {@link OperatorKey}
 * and a SCRAM verifier, separated by a space. It checks the password, and cannot replace it.
 */
public final class PasswordVerifier {
  private PasswordVerifier() {}

  /** Returns a verifier of {@code secret}, unless that is one. */
  public static String createVerifier(String secret) {
    return OperatorKey.isVerifier(secret)
        ? secret
        : new OperatorKey(secret).formatPublicKey()
            + " "
            + new ScramCredential(secret, new SecureRandom()).formatVerifier();
  }

  /**
   * Returns a password of the bootstrap user that only the node of {@code config} accepts, if that
   * has a verifier. The commands on its host derive it from its private key.
   */
  public static String deriveLocalPassword(NodeConfig config) throws IOException {
    try {
      byte[] key = Files.readAllBytes(Path.of(config.tls().privateKey()));
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(key));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK provides no SHA-256", e);
    }
  }

  /** Returns the password of {@code config}, or its verifier and that of the local password. */
  static String formatLoginSecret(NodeConfig config) {
    String secret = config.password();
    try {
      return OperatorKey.isVerifier(secret)
          ? secret
              + " "
              + parseLoginVerifier(secret)
                  .createWithSameSalt(deriveLocalPassword(config))
                  .formatVerifier()
          : secret;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails with {@link IllegalArgumentException} if {@code verifier} is incomplete. */
  static ScramCredential parseLoginVerifier(String verifier) {
    return ScramCredential.parseVerifier(verifier.substring(verifier.indexOf(' ') + 1))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "password is an incomplete verifier; copy the whole line of 'muro cluster verifier'"));
  }
}
