package dev.muro.pgwire.session;

import static java.util.Objects.requireNonNull;

import dev.muro.pgwire.engine.ClientSession;
import dev.muro.pgwire.settings.Settings;
import dev.muro.types.CurrentRole;
import dev.muro.types.DateTimes;
import dev.muro.types.SessionValues;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Publishes what a session does to other threads. */
final class ActivityTracker {
  /** PostgreSQL's default for {@code track_activity_query_size}. */
  private static final int MAX_QUERY_LENGTH = 1024;

  /** The text after a match is hidden, since a connection string can contain a password. */
  private static final Pattern CONNECTION_CLAUSE =
      Pattern.compile("(?is)\\b(create|alter)\\b.*?\\bsubscription\\b.*?\\bconnection\\b");

  private record Sample(
      SessionState state,
      boolean isActive,
      @Nullable Instant transactionStart,
      @Nullable Instant queryStart,
      String query) {}

  private final Instant startTime;
  private final AtomicReference<Sample> sample;

  ActivityTracker(SessionState state, Instant startTime) {
    this.startTime = startTime;
    sample = new AtomicReference<>(new Sample(state, false, null, null, ""));
  }

  void recordStatement(
      SessionState state, Instant transactionStart, Instant queryStart, String query) {
    sample.setRelease(new Sample(state, true, transactionStart, queryStart, query));
  }

  void recordIdle(SessionState state) {
    Sample last = requireNonNull(sample.get());
    sample.setRelease(
        new Sample(
            state,
            false,
            state.status() == SessionState.Status.NO_BLOCK ? null : last.transactionStart(),
            last.queryStart(),
            truncateText(last.query())));
  }

  /** Thread-safe. */
  ClientSession.Activity getActivity(String clientAddress) {
    Sample last = requireNonNull(sample.get());
    Settings settings = last.state().settings();
    return new ClientSession.Activity(
        Integer.parseInt(settings.getValue(SessionValues.PROCESS_ID)),
        settings.getValue(SessionValues.DATABASE),
        CurrentRole.getLogin(settings.getValues()).name(),
        CurrentRole.getLogin(settings.getValues()).id(),
        truncateText(settings.getValue("application_name")),
        clientAddress,
        last.isActive()
            ? "active"
            : switch (last.state().status()) {
              case NO_BLOCK -> "idle";
              case IN_BLOCK -> "idle in transaction";
              case FAILED_BLOCK -> "idle in transaction (aborted)";
            },
        DateTimes.toEpochMicros(startTime),
        toEpochMicros(last.transactionStart()),
        toEpochMicros(last.queryStart()),
        hideConnection(truncateText(last.query())));
  }

  private static @Nullable Long toEpochMicros(@Nullable Instant time) {
    return time == null ? null : DateTimes.toEpochMicros(time);
  }

  private static String truncateText(String text) {
    return text.length() <= MAX_QUERY_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(MAX_QUERY_LENGTH, -1));
  }

  private static String hideConnection(String text) {
    Matcher clause = CONNECTION_CLAUSE.matcher(text);
    return clause.find() ? text.substring(0, clause.end()) + " ..." : text;
  }
}
