package dev.muro.pgwire;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.MemoryOwner;
import dev.muro.pgwire.auth.LoginHandler;
import dev.muro.pgwire.auth.ScramAuthenticator;
import dev.muro.pgwire.engine.SessionDirectory;
import dev.muro.pgwire.protocol.ClientConnection;
import dev.muro.pgwire.protocol.ClientOutput;
import dev.muro.pgwire.protocol.ConnectionClosedException;
import dev.muro.pgwire.protocol.MessageBody;
import dev.muro.pgwire.protocol.MessageReader;
import dev.muro.pgwire.protocol.MessageWriter;
import dev.muro.pgwire.protocol.SessionMemory;
import dev.muro.pgwire.session.Session;
import dev.muro.pgwire.session.SessionServices;
import dev.muro.pgwire.settings.Settings;
import dev.muro.types.SessionValues;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes connections through negotiation and authentication, and then runs their sessions. */
final class ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);
  private static final int PROTOCOL_VERSION_3_0 = 3 << 16;
  private static final int CANCEL_REQUEST_CODE = 80_877_102;
  private static final int SSL_REQUEST_CODE = 80_877_103;
  private static final int GSS_REQUEST_CODE = 80_877_104;
  private static final int MAX_ENCRYPTION_REQUEST_COUNT = 2;
  private static final int STARTUP_TIMEOUT_SECONDS = 60;
  private static final byte[] ENCRYPTION_REFUSAL = {'N'};
  private static final byte[] TLS_ACCEPTANCE = {'S'};

  private final PgServerConfig config;
  private final SessionServices services;
  private final SessionRegistry registry;
  private final LoginHandler logins;

  /** An authenticated client, with the settings of its {@code identity}. */
  private record Login(StartupParameters parameters, Map<String, String> identity) {}

  ConnectionHandler(
      PgServerConfig config,
      SessionServices services,
      SessionRegistry registry,
      SecureRandom random) {
    this.config = config;
    this.services = services;
    this.registry = registry;
    this.logins =
        new LoginHandler(
            config.user(),
            new ScramAuthenticator(config.user(), config.password(), config.saltSeed(), random),
            services.engine()::awaitRoles,
            services.engine().getAuditLog(),
            config.clock());
  }

  /** Serves {@code socket} until it ends. The caller closes it. */
  void serveConnection(ClientConnection socket) {
    SSLEngine tls = config.tls().createEngine(socket.getClientAddress());
    if (tls == null) {
      serveClient(socket);
      return;
    }
    try {
      serveClient(new TlsConnection(socket, tls));
    } finally {
      config.tls().releaseEngine(tls);
    }
  }

  private void serveClient(ClientConnection connection) {
    SessionMemory memory = new SessionMemory(services.controls().memory());
    MessageReader reader = new MessageReader(connection, memory);
    MessageWriter writer = new MessageWriter(connection);
    try (memory) {
      startUp(connection, reader, writer)
          .ifPresent(login -> runSession(connection, login, reader, writer));
    } catch (ConnectionClosedException exception) {
      exception.getFatalError().ifPresent(error -> sendFatalError(connection, error));
    } catch (MuroException error) {
      // The client expects AuthenticationOk before an error about its database or settings.
      sendFatalError(writer, error);
    } catch (RuntimeException | OutOfMemoryError failure) {
      LOGGER.error("Session failed", failure);
      sendFatalError(
          connection, new MuroException(SqlState.INTERNAL_ERROR, "internal error: " + failure));
    }
  }

  /** Sends only {@code error}: a session's buffered output may be of an aborted transaction. */
  static void sendFatalError(ClientOutput connection, MuroException error) {
    sendFatalError(new MessageWriter(connection), error);
  }

  private static void sendFatalError(MessageWriter writer, MuroException error) {
    try {
      writer.writeError("FATAL", error, null);
      writer.flush();
    } catch (ConnectionClosedException _) {
      LOGGER.debug("Client disconnected before the fatal error \"{}\"", error.getMessage());
    }
  }

  /** Returns an authenticated client, or empty after a CancelRequest. */
  private Optional<Login> startUp(
      ClientConnection connection, MessageReader reader, MessageWriter writer) {
    Future<?> timeout =
        services.timer().schedule(connection::close, STARTUP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    try {
      MessageBody body = reader.readStartupMessage();
      int code = body.readInt();
      for (int count = 0;
          count < MAX_ENCRYPTION_REQUEST_COUNT
              && (code == SSL_REQUEST_CODE || code == GSS_REQUEST_CODE);
          count++) {
        answerEncryptionRequest(connection, reader, code);
        body = reader.readStartupMessage();
        code = body.readInt();
      }
      if (code == CANCEL_REQUEST_CODE) {

        registry
            .findSession(new SessionRegistry.BackendKey(body.readInt(), body.readInt()))
            .ifPresent(Session::cancelByRequest);
        return Optional.empty();
      }
      // Most drivers send a CancelRequest without TLS, so this check follows it.
      if (connection instanceof TlsConnection tls && !tls.isEncrypted()) {
        throw new MuroException(
            SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
            "client %s must use TLS: set sslmode to require or verify-ca"
                .formatted(connection.getClientAddress().getHostAddress()));
      }
      if (code >>> 16 != PROTOCOL_VERSION_3_0 >>> 16) {
        throw new MuroException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "unsupported frontend protocol %d.%d: server supports 3.0"
                .formatted(code >>> 16, code & 0xffff));
      }
      StartupParameters parameters = StartupParameters.readFrom(body);
      if (code != PROTOCOL_VERSION_3_0 || !parameters.protocolOptions().isEmpty()) {
        writer.writeProtocolVersion(PROTOCOL_VERSION_3_0, parameters.protocolOptions());
      }
      // Before the password exchange, which costs the most.
      registry.checkWarmUpLimit();
      return Optional.of(
          new Login(
              parameters,
              logins.admitUser(parameters.user(), connection.getClientAddress(), reader, writer)));
    } finally {
      timeout.cancel(false);
    }
  }

  private static void answerEncryptionRequest(
      ClientConnection connection, MessageReader reader, int code) {
    if (code != SSL_REQUEST_CODE
        || !(connection instanceof TlsConnection tls)
        || tls.isEncrypted()) {
      connection.write(ENCRYPTION_REFUSAL, ENCRYPTION_REFUSAL.length);
    } else if (reader.hasBufferedBytes()) {
      // The reader would treat these bytes as if they had been encrypted.
      throw new MuroException(
          SqlState.PROTOCOL_VIOLATION, "received unencrypted data after SSL request");
    } else {
      connection.write(TLS_ACCEPTANCE, TLS_ACCEPTANCE.length);
      tls.startTls();
    }
  }

  private void runSession(
      ClientConnection connection, Login login, MessageReader reader, MessageWriter writer) {
    StartupParameters parameters = login.parameters();
    if (!parameters.database().equals(config.database())) {
      throw new MuroException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"" + parameters.database() + "\" does not exist");
    }
    SessionDirectory directory = services.engine().getSessionDirectory();
    SessionRegistry.BackendKey key = registry.createKey(directory.allocateProcessId());
    Settings settings;
    Session session;
    try {
      settings = createSettings(login, key.processId());
      session = new Session(services, reader, writer, settings);
      if (parameters.isReplication()) {
        session.enableReplication(services);
      }
    } catch (MuroException e) {
      services
          .engine()
          .getAuditLog()
          .recordFailure(
              "login_failure",
              Map.of(
                  "user",
                  parameters.user(),
                  "client",
                  connection.getClientAddress().getHostAddress()),
              e);
      throw e;
    }
    services
        .engine()
        .getAuditLog()
        .recordEvent(
            "login",
            Map.of(
                "user",
                parameters.user(),
                "client",
                connection.getClientAddress().getHostAddress(),
                "pid",
                Integer.toString(key.processId())));
    connection.setPriority(settings.getPriority());
    connection.setDisconnectListener(session::handleDisconnect);
    connection.setBacklogListener(session::requestConnectionCheck);
    registry.addSession(key, session);
    ConnectedSession connected = new ConnectedSession(session, connection, services.timer());
    directory.addSession(key.processId(), connected);
    reader
        .getMemory()
        .attachClient(
            new MemoryOwner.Client(
                connection::getIdleNanos,
                error -> {
                  LOGGER.warn("Ending session {}: {}", key.processId(), error.getMessage());
                  connected.terminateWithError(error);
                }));
    try {
      writer.writeBackendKeyData(key.processId(), key.secretKey());
      session.run();
    } finally {
      directory.removeSession(key.processId());
      registry.removeSession(key);
    }
  }

  private Settings createSettings(Login login, int processId) {
    StartupParameters parameters = login.parameters();
    Map<String, String> overrides = new HashMap<>(config.engineSettings());
    overrides.putAll(login.identity());
    overrides.put(SessionValues.DATABASE, parameters.database());
    overrides.put(SessionValues.PROCESS_ID, Integer.toString(processId));
    Settings settings = Settings.createDefaults(overrides);
    for (Map.Entry<String, String> setting : parameters.settings().entrySet()) {
      settings =
          setting.getKey().equals(SessionValues.ROLE)
              ? settings.withRole(setting.getValue(), services.engine()::awaitRoles)
              : settings.withValue(setting.getKey(), setting.getValue());
    }
    return settings;
  }
}
