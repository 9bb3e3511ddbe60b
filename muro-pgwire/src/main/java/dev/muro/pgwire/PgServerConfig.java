package dev.muro.pgwire;

import dev.muro.common.resource.DescriptorShare;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Map;

/**
 * The configuration of a node's SQL port.
 *
 * @param address where to listen; port 0 picks a free port
 * @param maxConnections the sessions beyond which a client gets 53300
 * @param engineSettings additional parameters for SET and SHOW, by lower-case name, with their
 *     defaults; the engine reads their unvalidated values from the evaluation context
 * @param clock the wall clock of {@code now()}
 * @param saltSeed a value that is equal at all nodes, and unknown to clients before their login
 */
public record PgServerConfig(
    InetSocketAddress address,
    String database,
    String user,
    String password,
    int maxConnections,
    Map<String, String> engineSettings,
    InstantSource clock,
    ClientTls tls,
    long saltSeed) {
  /** Leaves room for a session's buffers and stack, and for its accounts' unreserved bytes. */
  private static final long HEAP_BYTES_PER_CONNECTION = 96 * 1024;

  private static final int DEFAULT_MAX_CONNECTIONS =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION, 4096, 16_384);

  /** Returns a configuration with the default limit, the system clock and no engine settings. */
  public static PgServerConfig of(
      InetSocketAddress address, String database, String user, String password, ClientTls tls) {
    return new PgServerConfig(
        address,
        database,
        user,
        password,
        // The rest of the share is for logins and cancel requests.
        Math.min(DEFAULT_MAX_CONNECTIONS, DescriptorShare.SQL_CONNECTIONS.computeLimit() / 16 * 15),
        Map.of(),
        InstantSource.system(),
        tls,
        new SecureRandom().nextLong());
  }

  public PgServerConfig withSaltSeed(long seed) {
    return new PgServerConfig(
        address, database, user, password, maxConnections, engineSettings, clock, tls, seed);
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return user + "@" + address + "/" + database;
  }
}
