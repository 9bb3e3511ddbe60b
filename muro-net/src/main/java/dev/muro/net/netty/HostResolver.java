package dev.muro.net.netty;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Resolves peers' host names. A lookup takes no timeout and cannot be interrupted, so each host has
 * at most one, on a daemon thread of its own. Thread-safe.
 */
final class HostResolver {
  /** A blocking lookup. */
  @FunctionalInterface
  interface Lookup {
    InetAddress findAddress(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final Map<String, InetAddress> knownAddresses = new HashMap<>();
  private final Map<String, CompletableFuture<InetAddress>> lookups = new HashMap<>();

  HostResolver(Lookup lookup) {
    this.lookup = lookup;
  }

  /** Starts a lookup, and returns the last known address or else that lookup's result. */
  synchronized CompletableFuture<InetAddress> resolveHost(String host) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    if (literal != null) {
      return CompletableFuture.completedFuture(literal);
    }
    CompletableFuture<InetAddress> running =
        lookups.compute(
            host, (_, last) -> last == null || last.isDone() ? startLookup(host) : last);
    InetAddress known = knownAddresses.get(host);
    return known == null ? running : CompletableFuture.completedFuture(known);
  }

  private CompletableFuture<InetAddress> startLookup(String host) {
    CompletableFuture<InetAddress> result = new CompletableFuture<>();
    Thread.ofPlatform()
        .name("peer-lookup")
        .daemon()
        .start(
            () -> {
              try {
                InetAddress address = lookup.findAddress(host);
                recordAddress(host, address);
                result.complete(address);
              } catch (UnknownHostException e) {
                result.completeExceptionally(e);
              }
            });
    return result;
  }

  private synchronized void recordAddress(String host, InetAddress address) {
    knownAddresses.put(host, address);
  }
}
