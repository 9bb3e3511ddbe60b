package dev.muro.common;

/** The host and the peer port of a node. A host name is resolved for each connection. */
public record NodeAddress(String host, int port) {
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
