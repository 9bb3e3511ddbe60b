package dev.muro.engine.batch;

import dev.muro.common.Clock;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.jobs.TimeSlice;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.StatementContext;
import dev.muro.pgwire.settings.Settings;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SequenceValues;
import dev.muro.types.SessionAccess;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** The session of one statement that has no client. It discards notices. */
public final class BackgroundSession implements StatementContext, SessionAccess {
  /** A chunk that waits longer releases its other rows' locks, and is tried again. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(1);

  private final Settings initialSettings;
  private final EvaluationContext evaluation;
  private final Cancellation cancellation;
  private final SequenceValues sequenceValues = new SequenceValues();
  private Settings settings;

  public BackgroundSession(Settings settings, Clock clock, @Nullable Object[] parameters) {
    this(settings, clock, parameters, createCancellation(clock));
  }

  BackgroundSession(
      Settings settings, Clock clock, @Nullable Object[] parameters, Cancellation cancellation) {
    this.cancellation = cancellation;
    this.initialSettings = settings;
    this.settings = settings;
    Instant now = Instant.EPOCH.plusNanos(clock.getWallNanos()).truncatedTo(ChronoUnit.MICROS);
    evaluation =
        new EvaluationContext(parameters, now, now, settings.getTimeZone(), settings.getValues());
  }

  /**
   * Returns a signal whose scope has the lock timeout of these sessions, and whose checks yield.
   */
  static Cancellation createCancellation(Clock clock) {
    Cancellation cancellation = new Cancellation(new TimeSlice(clock)::yieldIfExpired);
    cancellation.attachSession(() -> LOCK_TIMEOUT, () -> {});
    return cancellation;
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    return evaluation.attach(this);
  }

  @Override
  public Cancellation getCancellation() {
    return cancellation;
  }

  @Override
  public Duration getLockTimeout() {
    return LOCK_TIMEOUT;
  }

  @Override
  public void reportNotice(String sqlStateCode, String message) {}

  @Override
  public void reportStaleRead(Instant readTimestamp, String ageDetail) {
    throw new IllegalStateException(
        "a background statement got a stale snapshot at " + readTimestamp);
  }

  @Override
  public void sendNotice(String severity, String sqlStateCode, String message) {}

  @Override
  public boolean admitsSeverity(String severity) {
    return false;
  }

  @Override
  public String setVariable(String name, @Nullable String value, boolean isLocal) {
    settings =
        settings.withValue(
            name, value != null ? value : initialSettings.getValues().getOrDefault(name, ""));
    return settings.getValue(name);
  }

  @Override
  public Runnable saveSettings() {
    Settings saved = settings;
    return () -> settings = saved;
  }

  @Override
  public EvaluationContext refreshSettings(EvaluationContext context) {
    return context.withSettings(settings.getTimeZone(), settings.getValues());
  }

  @Override
  public SearchPath getSearchPath() {
    return settings.getSearchPath();
  }

  @Override
  public boolean isReadOnly() {
    return false;
  }

  @Override
  public void clearCancellation() {
    cancellation.reset();
  }

  @Override
  public SequenceValues getSequenceValues() {
    return sequenceValues;
  }

  @Override
  public @Nullable Integer findUserId(int processId) {
    return null;
  }

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    throw new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED, "signalling a session from a batch is not supported");
  }
}
