package dev.muro.types;

/** The keys of {@link EvaluationContext#getSettings} that describe the session itself. */
public final class SessionValues {
  public static final String USER = "session_authorization";

  /** The argument of SET ROLE, or {@link #NO_ROLE}. */
  public static final String ROLE = "role";

  public static final String NO_ROLE = "none";
  public static final String IS_SUPERUSER = "is_superuser";

  /** The identifier of {@link #USER}, which has logged in unless {@link #LOGIN_USER} is set. */
  public static final String USER_ID = "muro.user_id";

  /** After SET SESSION AUTHORIZATION, the superuser that has logged in; otherwise empty. */
  public static final String LOGIN_USER = "muro.login_user";

  /** The identifier of {@link #LOGIN_USER}, or empty. */
  public static final String LOGIN_USER_ID = "muro.login_user_id";

  /** The identifier of the role whose privileges apply. */
  public static final String ROLE_ID = "muro.role_id";

  /** The digest of the credentials of a login at a cut-off site, and otherwise empty. */
  public static final String PROVISIONAL_LOGIN = "muro.provisional_login";

  /** The name of the user in the node's configuration. */
  public static final String BOOTSTRAP_USER = "muro.bootstrap_user";

  /** Present only while a subscription applies changes. A client can set no name without a dot. */
  public static final String SUBSCRIPTION = "applied subscription";

  public static final String DATE_STYLE = "datestyle";
  public static final String DATABASE = "muro.database";
  public static final String PROCESS_ID = "muro.process_id";

  /** The PostgreSQL version whose behavior Muro follows. Clients choose features by it. */
  public static final String SERVER_VERSION = "15.0";

  private SessionValues() {}
}
