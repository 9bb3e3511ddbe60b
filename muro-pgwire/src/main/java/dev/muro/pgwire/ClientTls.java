package dev.muro.pgwire;

import java.net.InetAddress;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Decides by a client's address whether it must use TLS, or is refused it. */
@FunctionalInterface
public interface ClientTls {
  /** Returns a new server engine if the client must use TLS, and otherwise null. */
  @Nullable SSLEngine createEngine(InetAddress clientAddress);

  /** Frees the native memory of a result of {@link #createEngine}, whose connection has ended. */
  default void releaseEngine(SSLEngine engine) {}

  /** Loopback clients are refused TLS, because by default they would accept it and gain nothing. */
  static ClientTls requireOffLoopback(
      Supplier<SSLEngine> engineFactory, Consumer<SSLEngine> engineReleaser) {
    return new ClientTls() {
      @Override
      public @Nullable SSLEngine createEngine(InetAddress clientAddress) {
        return clientAddress.isLoopbackAddress() ? null : engineFactory.get();
      }

      @Override
      public void releaseEngine(SSLEngine engine) {
        engineReleaser.accept(engine);
      }
    };
  }
}
