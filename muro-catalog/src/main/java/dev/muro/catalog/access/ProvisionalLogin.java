package dev.muro.catalog.access;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.CurrentRole;
import dev.muro.types.ParsedSettings;
import dev.muro.types.SessionValues;
import java.util.Map;
import java.util.Objects;

/**
 * A login that outdated grants may have admitted, at a cut-off site. Its session has rights only
 * while the credentials that it has used are unchanged.
 */
public final class ProvisionalLogin {
  private ProvisionalLogin() {}

  /** Returns a digest of everything in {@code access} that decides a login of {@code userId}. */
  public static String computeDigest(AccessControl access, int userId) {
    Role user = access.roles().get(userId);
    return user == null
            || !user.hasAttribute(Role.Attribute.LOGIN)
            || !access.hasPrivilege(userId, SecuredObject.DATABASE, Privilege.CONNECT)
        ? "refused"
        : Integer.toHexString(Objects.hash(user.verifier(), user.validUntilMicros()));
  }

  /**
   * Fails with 28000 if {@code settings} have the digest of changed credentials. Other sessions do
   * not call {@code authorizer}.
   */
  public static void checkSession(Map<String, String> settings, Authorizer authorizer) {
    if (ParsedSettings.hasProvisionalLogin(settings)
        && !Objects.equals(
            settings.get(SessionValues.PROVISIONAL_LOGIN),
            computeDigest(
                AccessControl.of(authorizer.awaitPrivilegeCatalog()),
                CurrentRole.getLogin(settings).id()))) {
      throw new MuroException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "the session logged in during an outage with credentials that have changed; connect again");
    }
  }
}
