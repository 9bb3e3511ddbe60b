package dev.muro.pgwire;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.WarmUpState;
import dev.muro.pgwire.session.Session;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The running sessions by the key of a CancelRequest. Enforces the connection limit. */
final class SessionRegistry {
  private final int maxSessionCount;
  private final WarmUpState warmUp;
  private final SecureRandom random;
  private final Map<BackendKey, Session> sessions = new HashMap<>();

  /** Identifies a session; only its own client knows {@code secretKey}. */
  record BackendKey(int processId, int secretKey) {}

  SessionRegistry(int maxSessionCount, WarmUpState warmUp, SecureRandom random) {
    this.warmUp = warmUp;
    this.maxSessionCount = maxSessionCount;
    this.random = random;
  }

  static MuroException createTooManyConnectionsError() {
    return new MuroException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
  }

  BackendKey createKey(int processId) {
    return new BackendKey(processId, random.nextInt());
  }

  /** Throws if the node is too cold for another session. */
  synchronized void checkWarmUpLimit() {
    if (warmUp.refusesSession(sessions.size())) {
      throw new MuroException(SqlState.CANNOT_CONNECT_NOW, WarmUpState.SESSION_REFUSAL);
    }
  }

  synchronized void addSession(BackendKey key, Session session) {
    checkWarmUpLimit();
    if (sessions.size() >= maxSessionCount) {
      throw createTooManyConnectionsError();
    }
    sessions.put(key, session);
  }

  synchronized void removeSession(BackendKey key) {
    sessions.remove(key);
  }

  synchronized Optional<Session> findSession(BackendKey key) {
    return Optional.ofNullable(sessions.get(key));
  }

  synchronized List<Session> getSessions() {
    return List.copyOf(sessions.values());
  }
}
