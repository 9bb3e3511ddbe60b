package dev.muro.server.tls;

import dev.muro.net.netty.CertifiedKey;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Presents the newest certificate of a {@link CertificateMonitor} to SQL and HTTP clients. */
public final class ServerCredentials extends X509ExtendedKeyManager
    implements CertificateMonitor.Listener {
  private record Version(CertifiedKey key, Supplier<SSLEngine> engineFactory) {}

  /** An alias is an index, so a handshake gets the chain and the key of one version. */
  private final List<Version> versions = new CopyOnWriteArrayList<>();

  @Override
  public void useKey(CertifiedKey key) throws IOException {
    versions.add(new Version(key, key.createSqlPortEngineFactory()));
  }

  public SSLEngine createSqlPortEngine() {
    return versions.getLast().engineFactory().get();
  }

  /** Returns a context for the HTTP port, which does not replace it later. */
  public SSLContext createHttpContext() throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(new KeyManager[] {this}, null, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    String alias = Integer.toString(versions.size() - 1);
    return getPrivateKey(alias).getAlgorithm().equals(keyType) ? alias : null;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return versions.get(Integer.parseInt(alias)).key().chain().toArray(X509Certificate[]::new);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return versions.get(Integer.parseInt(alias)).key().privateKey();
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public String @Nullable [] getServerAliases(String keyType, Principal[] issuers) {
    return null;
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return null;
  }

  @Override
  public String @Nullable [] getClientAliases(String keyType, Principal[] issuers) {
    return null;
  }
}
