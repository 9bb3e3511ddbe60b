package dev.muro.pgwire.auth;

import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.ProvisionalLogin;
import dev.muro.catalog.access.Role;
import dev.muro.catalog.access.ScramCredential;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.pgwire.engine.CachedRoles;
import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.protocol.MessageReader;
import dev.muro.pgwire.protocol.MessageWriter;
import dev.muro.types.DateTimes;
import dev.muro.types.Identifiers;
import dev.muro.types.SessionValues;
import java.net.InetAddress;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;

/** Admits a client as the configured user, which needs no catalog, or as a role. */
public record LoginHandler(
    String bootstrapUser, ScramAuthenticator authenticator, Engine engine, InstantSource clock) {
  /** Returns the settings that identify {@code user}. Fails with 28P01, 28000, 42501 or 57P03. */
  public Map<String, String> admitUser(
      String user, InetAddress client, MessageReader reader, MessageWriter writer) {
    try {
      return identifyUser(user, reader, writer);
    } catch (MuroException e) {
      engine
          .getAuditLog()
          .recordFailure(
              "login_failure",
              Map.of("user", Identifiers.truncateName(user), "client", client.getHostAddress()),
              e);
      throw e;
    }
  }

  private Map<String, String> identifyUser(
      String user, MessageReader reader, MessageWriter writer) {
    CachedRoles roles =
        user.equals(bootstrapUser) ? CachedRoles.BOOTSTRAP_ONLY : engine.awaitRoles();
    AccessControl access = roles.access();
    Optional<Role> role =
        access.findRole(user, Map.of(SessionValues.BOOTSTRAP_USER, bootstrapUser));
    long nowMicros = DateTimes.toEpochMicros(clock.instant());
    authenticator.authenticate(
        user,
        () ->
            role.filter(
                    found ->
                        found.validUntilMicros() == null || found.validUntilMicros() > nowMicros)
                .flatMap(found -> ScramCredential.parseVerifier(found.verifier())),
        reader,
        writer);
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
        SessionValues.IS_SUPERUSER,
        access.isSuperuser(roleId) ? "on" : "off");
  }
}
