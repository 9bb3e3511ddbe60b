package dev.muro.types;

/** The keys of {@link EvaluationContext#getSettings} that describe the session itself. */
public final class SessionValues {
  public static final String USER = "session_authorization";
  public static final String DATE_STYLE = "datestyle";
  public static final String DATABASE = "muro.database";
  public static final String PROCESS_ID = "muro.process_id";

  /** The PostgreSQL version whose behavior Muro follows. Clients choose features by it. */
  public static final String SERVER_VERSION = "15.0";

  private SessionValues() {}
}
