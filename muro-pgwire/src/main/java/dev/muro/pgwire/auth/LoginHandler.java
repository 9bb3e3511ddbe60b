package dev.muro.pgwire.auth;

import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.ProvisionalLogin;
import dev.muro.catalog.access.Role;
import dev.muro.catalog.access.ScramCredential;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.SessionPriority;
import dev.muro.pgwire.engine.AuditLog;
import dev.muro.pgwire.engine.CachedRoles;
import dev.muro.pgwire.protocol.MessageReader;
import dev.muro.pgwire.protocol.MessageWriter;
import dev.muro.types.DateTimes;
import dev.muro.types.Identifiers;
import dev.muro.types.SessionValues;
import java.net.InetAddress;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Admits a client as the configured user, which needs no catalog, or as a role. */
public record LoginHandler(
    String bootstrapUser,
    ScramAuthenticator authenticator,
    Supplier<CachedRoles> roleSource,
    AuditLog auditLog,
    InstantSource clock) {
  private static final Set<SqlState> REFUSALS =
      Set.of(
          SqlState.INVALID_PASSWORD,
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          SqlState.INSUFFICIENT_PRIVILEGE);

  /** Returns the settings that identify {@code user}. Fails with 28P01, 28000, 42501 or 57P03. */
  public Map<String, String> admitUser(
      String user, InetAddress client, MessageReader reader, MessageWriter writer) {
    return admitUser(
        user, client, credential -> authenticator.authenticate(user, credential, reader, writer));
  }

  /**
   * As the other overload. {@code authentication} gets the role's current credential, and throws
   * unless the client has proven it.
   */
  public Map<String, String> admitUser(
      String user,
      InetAddress client,
      Consumer<Supplier<Optional<ScramCredential>>> authentication) {
    try {
      return identifyUser(user, authentication);
    } catch (MuroException e) {
      auditLog.recordFailure(
          "login_failure",
          Map.of("user", Identifiers.truncateName(user), "client", client.getHostAddress()),
          e);
      throw e;
    }
  }

  private Map<String, String> identifyUser(
      String user, Consumer<Supplier<Optional<ScramCredential>>> authentication) {
    CachedRoles roles = user.equals(bootstrapUser) ? CachedRoles.BOOTSTRAP_ONLY : roleSource.get();
    try {
      return checkRole(user, roles, authentication);
    } catch (MuroException e) {
      // All refusals get one code, so that it does not show whether the role exists.
      if (roles.isCurrent() || !REFUSALS.contains(e.getSqlState())) {
        throw e;
      }
      throw new MuroException(
          SqlState.CANNOT_CONNECT_NOW,
          e.getMessage() + "; cannot reach a majority for the catalog, which may have newer roles",
          e);
    }
  }

  private Map<String, String> checkRole(
      String user,
      CachedRoles roles,
      Consumer<Supplier<Optional<ScramCredential>>> authentication) {
    AccessControl access = roles.access();
    Optional<Role> role =
        access.findRole(user, Map.of(SessionValues.BOOTSTRAP_USER, bootstrapUser));
    long nowMicros = DateTimes.toEpochMicros(clock.instant());
    authentication.accept(
        () ->
            role.filter(
                    found ->
                        found.validUntilMicros() == null || found.validUntilMicros() > nowMicros)
                .flatMap(found -> ScramCredential.parseVerifier(found.verifier())));
    int roleId = role.orElseThrow().id();
    if (!access.hasAttribute(roleId, Role.Attribute.LOGIN)) {
      throw new MuroException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"" + user + "\" is not permitted to log in");
    }
    access.checkPrivilege(roleId, SecuredObject.DATABASE, Privilege.CONNECT);
    return Map.of(
        SessionValues.BOOTSTRAP_USER,
        bootstrapUser,
        SessionValues.USER,
        user,
        SessionValues.USER_ID,
        Integer.toString(roleId),
        SessionValues.ROLE_ID,
        Integer.toString(roleId),
        SessionValues.PROVISIONAL_LOGIN,
        roles.isCurrent() ? "" : ProvisionalLogin.computeDigest(access, roleId),
        SessionPriority.SETTING_NAME,
        Objects.requireNonNullElse(role.orElseThrow().priority(), SessionPriority.NORMAL)
            .formatSetting(),
        SessionValues.IS_SUPERUSER,
        access.isSuperuser(roleId) ? "on" : "off");
  }
}
