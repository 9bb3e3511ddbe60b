package dev.muro.server;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.MemoryLedger;
import dev.muro.common.resource.Metrics;
import dev.muro.common.resource.ResourceControls;
import dev.muro.pgwire.PgServer;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.EngineTransaction;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.SessionDirectory;
import dev.muro.pgwire.engine.TransactionOptions;
import dev.muro.server.http.HttpEndpoints;
import dev.muro.server.membership.NodeIdentity;
import dev.muro.server.tls.ServerCredentials;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a node's start until its data directory belongs to a cluster. Meanwhile the SQL port
 * refuses logins with 57P03, and {@code /ready} fails, both with the reason.
 */
final class StartGate implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StartGate.class);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** An empty node usually finds its cluster sooner, and then opens its ports only once. */
  private static final Duration REPORT_DELAY = Duration.ofSeconds(3);

  private final NodeConfig config;
  private final ServerCredentials credentials;
  private final NodeIdentity identity;
  private final Executor executor;
  private final List<Closeable> ports = new ArrayList<>();

  StartGate(
      NodeConfig config, ServerCredentials credentials, NodeIdentity identity, Executor executor) {
    this.config = config;
    this.credentials = credentials;
    this.identity = identity;
    this.executor = executor;
  }

  void waitUntilReady(BooleanSupplier isCancelled) throws IOException {
    for (long pollCount = 0; !identity.isReady() && !isCancelled.getAsBoolean(); pollCount++) {
      if (pollCount == REPORT_DELAY.dividedBy(POLL_INTERVAL)) {
        LOG.warn("{}", describeWait());
        openPorts();
      }
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while " + describeWait());
      }
    }
  }

  private String describeWait() {
    return "node %s does not serve yet: %s"
        .formatted(config.name(), identity.getState().describeWait(identity.isFrozen()));
  }

  private void openPorts() throws IOException {
    ports.add(
        HttpEndpoints.serveWaitingNode(
            config.createHttpPort(credentials), executor, this::describeWait));

    ports.add(
        PgServer.start(
                config.createSqlPortConfig(credentials),
                new RefusingEngine(),
                ResourceControls.create(
                    Metrics.NONE, MemoryLedger.createForHeap(), System::nanoTime))
            ::close);
  }

  /** Frees the ports for the node's services. */
  void closePorts() throws IOException {
    while (!ports.isEmpty()) {
      ports.removeLast().close();
    }
  }

  @Override
  public void close() throws IOException {
    closePorts();
  }

  private final class RefusingEngine implements Engine {
    @Override
    public SessionDirectory getSessionDirectory() {
      throw createRefusal();
    }

    @Override
    public PreparedStatement prepare(
        SourceStatement statement, List<SqlType> declaredParameterTypes, SearchPath searchPath) {
      throw createRefusal();
    }

    @Override
    public EngineTransaction begin(TransactionOptions options) {
      throw createRefusal();
    }

    private MuroException createRefusal() {
      return new MuroException(SqlState.CANNOT_CONNECT_NOW, describeWait());
    }
  }
}
