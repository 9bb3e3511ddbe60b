package dev.muro.server.http;

import dev.muro.common.Bytes;
import java.net.InetAddress;

/** A whole request. {@code authorization} is that header, or empty. */
public record HttpRequest(
    String method,
    String path,
    String authorization,
    Bytes body,
    InetAddress client,
    boolean isEncrypted) {

  /** Omits the token and the body, which can have a password. */
  @Override
  public String toString() {
    return method + " " + path;
  }
}
