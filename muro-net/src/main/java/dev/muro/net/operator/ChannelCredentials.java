package dev.muro.net.operator;

import org.jspecify.annotations.Nullable;

/**
 * What one side of the operator channel derives from the cluster's password or its verifier.
 *
 * @param passwordProof null for a verifier. Releases before protocol version 9 have only this
 * @param nodeProof of the public half of {@code key}
 */
record ChannelCredentials(
    @Nullable PasswordProof passwordProof, PasswordProof nodeProof, OperatorKey key) {
  static ChannelCredentials of(String secret) {
    OperatorKey key = new OperatorKey(secret);
    return new ChannelCredentials(
        OperatorKey.isVerifier(secret) ? null : new PasswordProof(secret),
        new PasswordProof(key.formatPublicKey()),
        key);
  }
}
