package dev.muro.pgwire;

import java.net.InetAddress;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Decides by a client's address whether it must use TLS, or is refused it. */
@FunctionalInterface
public interface ClientTls {
  /** Returns a new server engine if the client must use TLS, and otherwise null. */
  @Nullable SSLEngine createEngine(InetAddress clientAddress);

  /** Loopback clients are refused TLS, because by default they would accept it and gain nothing. */
  static ClientTls requireOffLoopback(Supplier<SSLEngine> engineFactory) {
    return clientAddress -> clientAddress.isLoopbackAddress() ? null : engineFactory.get();
  }
}
