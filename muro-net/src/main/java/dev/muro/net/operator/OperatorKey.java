package dev.muro.net.operator;

import dev.muro.common.Bytes;
import java.security.PublicKey;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.Ed25519PublicKeyParameters;
import org.bouncycastle.crypto.signers.Ed25519Signer;
import org.jspecify.annotations.Nullable;

/**
 * The Ed25519 key that derives from the cluster's password. A <em>verifier</em> starts with its
 * public half, and can replace the password in a node's configuration. Nodes prove to each other
 * that they know that half, and only an operator can sign. Immutable.
 */
public final class OperatorKey {
  static final int SIGNATURE_BYTES = Ed25519PrivateKeyParameters.SIGNATURE_SIZE;

  private static final String PREFIX = "OPERATOR-ED25519$";
  private static final Pattern VERIFIER =
      Pattern.compile(Pattern.quote(PREFIX) + "([A-Za-z0-9+/]{43}=)(?: .*)?");

  private final @Nullable Ed25519PrivateKeyParameters privateKey;
  private final Ed25519PublicKeyParameters publicKey;

  /** {@code secret} is the password or its verifier. */
  public OperatorKey(String secret) {
    Matcher verifier = VERIFIER.matcher(secret);
    if (verifier.matches()) {
      privateKey = null;
      publicKey = new Ed25519PublicKeyParameters(Base64.getDecoder().decode(verifier.group(1)));
    } else {
      privateKey =
          new Ed25519PrivateKeyParameters(PasswordProof.deriveKey(secret, "muro operator key"));
      publicKey = privateKey.generatePublicKey();
    }
  }

  public static boolean isVerifier(String secret) {
    return VERIFIER.matcher(secret).matches();
  }

  /** Returns the start of a verifier, which is the secret that all nodes share. */
  public String formatPublicKey() {
    return PREFIX + Base64.getEncoder().encodeToString(publicKey.getEncoded());
  }

  /** Signs one connection. Returns no bytes without the password. */
  Bytes signConnection(Bytes nonces, PublicKey serverKey) {
    if (privateKey == null) {
      return Bytes.EMPTY;
    }
    Ed25519Signer signer = new Ed25519Signer();
    signer.init(/* forSigning= */ true, privateKey);
    addConnection(signer, nonces, serverKey);
    return Bytes.wrap(signer.generateSignature());
  }

  boolean isValidSignature(Bytes signature, Bytes nonces, PublicKey serverKey) {
    Ed25519Signer signer = new Ed25519Signer();
    signer.init(/* forSigning= */ false, publicKey);
    addConnection(signer, nonces, serverKey);
    return signer.verifySignature(signature.unwrap());
  }

  private static void addConnection(Ed25519Signer signer, Bytes nonces, PublicKey serverKey) {
    byte[] message = nonces.concat(Bytes.wrap(serverKey.getEncoded())).unwrap();
    signer.update(message, 0, message.length);
  }
}
