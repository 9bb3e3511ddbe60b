package dev.muro.server.console;

import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.ScramCredential;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.auth.LoginHandler;
import dev.muro.pgwire.auth.ScramAuthenticator;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.pgwire.engine.CachedRoles;
import dev.muro.types.CurrentRole;
import dev.muro.types.SessionValues;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * The console's logins at this node. Each request repeats the checks of an SQL login, so a changed
 * role loses its rights at once. Thread-safe.
 */
public final class ConsoleLogins {
  private static final Duration TOKEN_LIFETIME = Duration.ofHours(12);
  private static final int MAX_TOKENS_PER_USER = 32;
  private static final int TOKEN_BYTES = 32;

  /**
   * A password check takes milliseconds of CPU time, and needs no login. This bounds their rate.
   */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  private static final Duration MAX_CHECK_DELAY = Duration.ofSeconds(2);

  /** The role behind a request. */
  record Viewer(String user, int roleId, boolean isSuperuser, InetAddress client) {}

  /** {@code verifier} is the role's at the login, and empty for the bootstrap user. */
  private record Token(String user, int roleId, String verifier, Instant expiry) {}

  private final LoginHandler handler;
  private final SecureRandom random = new SecureRandom();

  /** Oldest first. Guarded by this object, like {@link #nextCheckNanos}. */
  private final Map<String, Token> tokens = new LinkedHashMap<>();

  private long nextCheckNanos = System.nanoTime();

  public ConsoleLogins(
      String bootstrapUser,
      String bootstrapPassword,
      Supplier<CachedRoles> roleSource,
      AuditLog auditLog) {
    handler =
        new LoginHandler(
            bootstrapUser,
            new ScramAuthenticator(bootstrapUser, bootstrapPassword, random.nextLong(), random),
            roleSource,
            auditLog,
            InstantSource.system());
  }

  /** Returns a new token. Fails as {@link LoginHandler#admitUser} does, or with 53300. */
  String createToken(String user, String password, InetAddress client) {
    LockSupport.parkNanos(reservePasswordCheck());
    StringBuilder verifier = new StringBuilder();
    Viewer viewer =
        admitUser(
            user,
            client,
            credential -> {
              handler.authenticator().checkPassword(user, credential, password);
              verifier.append(formatVerifier(credential));
            });
    byte[] secret = new byte[TOKEN_BYTES];
    random.nextBytes(secret);
    String text = HexFormat.of().formatHex(secret);
    storeToken(
        text,
        new Token(
            user,
            viewer.roleId(),
            verifier.toString(),
            handler.clock().instant().plus(TOKEN_LIFETIME)));
    recordEvent("console_login", viewer, Map.of());
    return text;
  }

  /**
   * Fails with class 28 or 42501 unless {@code tokenText} is valid and its role could still log in
   * with the same password.
   */
  Viewer authenticateToken(String tokenText, InetAddress client) {
    Token token = findToken(tokenText).orElseThrow(ConsoleLogins::createExpiryError);
    try {
      Viewer viewer =
          admitUser(
              token.user(),
              client,
              credential -> {
                if (!formatVerifier(credential).equals(token.verifier())) {
                  throw createExpiryError();
                }
              });
      if (viewer.roleId() != token.roleId()) {
        throw createExpiryError();
      }
      return viewer;
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.CANNOT_CONNECT_NOW) {
        revokeToken(tokenText);
      }
      throw e;
    }
  }

  synchronized void revokeToken(String tokenText) {
    tokens.remove(tokenText);
  }

  /** Returns the test of whether {@code viewer} may see and signal the sessions of a user. */
  IntPredicate findControlledUsers(Viewer viewer) {
    if (viewer.isSuperuser()) {
      return _ -> true;
    }
    AccessControl access = handler.roleSource().get().access();
    return userId -> access.controlsSessionsOf(viewer.roleId(), userId);
  }

  void recordEvent(String event, Viewer viewer, Map<String, String> details) {
    Map<String, String> fields = new HashMap<>(details);
    fields.put("user", viewer.user());
    fields.put("client", viewer.client().getHostAddress());
    handler.auditLog().recordEvent(event, fields);
  }

  private Viewer admitUser(
      String user,
      InetAddress client,
      Consumer<Supplier<Optional<ScramCredential>>> authentication) {
    Map<String, String> identity = handler.admitUser(user, client, authentication);
    return new Viewer(
        user,
        CurrentRole.parseId(identity, SessionValues.USER_ID),
        "on".equals(identity.get(SessionValues.IS_SUPERUSER)),
        client);
  }

  /** Returns the nanoseconds until the caller may check a password. */
  private synchronized long reservePasswordCheck() {
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(0, nextCheckNanos - nowNanos);
    if (delayNanos > MAX_CHECK_DELAY.toNanos()) {
      throw new MuroException(
          SqlState.TOO_MANY_CONNECTIONS, "too many login attempts at this node; try again");
    }
    nextCheckNanos = nowNanos + delayNanos + CHECK_INTERVAL.toNanos();
    return delayNanos;
  }

  private synchronized void storeToken(String text, Token token) {
    tokens.values().removeIf(this::isExpired);
    List<String> ownTexts =
        tokens.entrySet().stream()
            .filter(entry -> entry.getValue().roleId() == token.roleId())
            .map(Map.Entry::getKey)
            .toList();
    if (ownTexts.size() >= MAX_TOKENS_PER_USER) {
      tokens.remove(ownTexts.getFirst());
    }
    tokens.put(text, token);
  }

  private synchronized Optional<Token> findToken(String text) {
    return Optional.ofNullable(tokens.get(text)).filter(token -> !isExpired(token));
  }

  private boolean isExpired(Token token) {
    return handler.clock().instant().isAfter(token.expiry());
  }

  private static String formatVerifier(Supplier<Optional<ScramCredential>> credential) {
    return credential.get().map(ScramCredential::formatVerifier).orElse("");
  }

  private static MuroException createExpiryError() {
    return new MuroException(
        SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "the login is missing or has expired");
  }
}
