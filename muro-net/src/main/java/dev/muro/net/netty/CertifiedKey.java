package dev.muro.net.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** A private key, and the chain that starts with its certificate. */
public record CertifiedKey(PrivateKey privateKey, List<X509Certificate> chain) {
  /** Returns the time at which the first certificate of the chain expires. */
  public Instant getExpiry() {
    return chain.stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Instant::compareTo)
        .orElseThrow();
  }

  /**
   * Returns a factory of the SQL port's engines. They are native where Netty has BoringSSL, because
   * a lost site's clients all connect before the JDK's handshake is compiled.
   */
  public Supplier<SSLEngine> createSqlPortEngineFactory() throws SSLException {
    // Netty gives BoringSSL only these two kinds of key.
    boolean isNativeKey = List.of("RSA", "EC").contains(privateKey.getAlgorithm());
    SslContext context =
        SslContextBuilder.forServer(privateKey, chain)
            .sslProvider(isNativeKey ? SslContext.defaultServerProvider() : SslProvider.JDK)
            .protocols("TLSv1.3", "TLSv1.2")
            .build();
    return () -> context.newEngine(ByteBufAllocator.DEFAULT);
  }

  /** Frees an engine's native memory, which would otherwise wait for a major collection. */
  public static void releaseEngine(SSLEngine engine) {
    ReferenceCountUtil.release(engine);
  }

  void checkKeyPair() throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (privateKey.getAlgorithm()) {
              case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
              case "EC" -> "SHA256withECDSA";
              default -> privateKey.getAlgorithm();
            });
    signature.initSign(privateKey);
    signature.update((byte) 0);
    byte[] signed = signature.sign();
    signature.initVerify(chain.getFirst().getPublicKey());
    signature.update((byte) 0);
    if (!signature.verify(signed)) {
      throw new InvalidKeyException("the private key does not belong to the certificate");
    }
  }

  /** Omits the key. */
  @Override
  public String toString() {
    return chain.getFirst().getSubjectX500Principal().getName();
  }
}
