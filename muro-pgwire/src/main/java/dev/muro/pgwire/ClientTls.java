package dev.muro.pgwire;

import java.net.InetAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Decides by a client's address whether it must use TLS, or is refused it. */
@FunctionalInterface
public interface ClientTls {
  /** Returns the server's credentials if the client must use TLS, and otherwise null. */
  @Nullable SSLContext findContext(InetAddress clientAddress);

  /** Loopback clients are refused TLS, because by default they would accept it and gain nothing. */
  static ClientTls requireOffLoopback(SSLContext context) {
    return clientAddress -> clientAddress.isLoopbackAddress() ? null : context;
  }
}
