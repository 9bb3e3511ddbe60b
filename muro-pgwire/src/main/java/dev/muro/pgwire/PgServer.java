package dev.muro.pgwire;

import dev.muro.common.MuroException;
import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.NodeShutdownException;
import dev.muro.pgwire.io.SocketListener;
import dev.muro.pgwire.session.SessionServices;
import dev.muro.pgwire.session.StatementCache;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** A node's SQL port. Each connection is served by one virtual thread. */
public final class PgServer implements AutoCloseable {
  /** Connections beyond the session limit that may be starting up or carrying a CancelRequest. */
  private static final int MAX_STARTING_CONNECTION_COUNT = 1024;

  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("sql-timer").daemon().factory());
  private final SessionRegistry registry;
  private final SocketListener listener;

  private PgServer(PgServerConfig config, Engine engine, ResourceControls controls) {
    SecureRandom random = new SecureRandom();
    SessionServices services =
        new SessionServices(engine, new StatementCache(engine), config.clock(), timer, controls);
    timer.setRemoveOnCancelPolicy(true);
    registry = new SessionRegistry(config.maxConnections(), controls.warmUp(), random);
    ConnectionHandler handler = new ConnectionHandler(config, services, registry, random);
    listener =
        new SocketListener(
            config.address(),
            config.maxConnections() + MAX_STARTING_CONNECTION_COUNT,
            controls,
            handler::serveConnection,
            connection ->
                ConnectionHandler.sendFatalError(
                    connection, SessionRegistry.createTooManyConnectionsError()));
  }

  /** Binds the port and starts to serve clients. */
  public static PgServer start(PgServerConfig config, Engine engine, ResourceControls controls) {
    return new PgServer(config, engine, controls);
  }

  /** Returns the bound address. */
  public InetSocketAddress getAddress() {
    return listener.getAddress();
  }

  /** Returns the number of authenticated connections. */
  public int getSessionCount() {
    return registry.getSessions().size();
  }

  /** Closes the port and all connections. Their threads then roll back any open transactions. */
  @Override
  public void close() {
    listener.close();
    MuroException cause = new NodeShutdownException();
    registry.getSessions().forEach(session -> session.cancel(cause));
    timer.shutdownNow();
  }
}
