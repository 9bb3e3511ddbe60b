package dev.muro.types;

import java.time.Instant;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of the session at a statement's Parse, which gives its time literals their values. */
public record LiteralContext(
    long transactionTimeMicros, String timeZone, @Nullable String dateStyle) {
  public static LiteralContext of(EvaluationContext context) {
    return new LiteralContext(
        DateTimes.toEpochMicros(context.getTransactionTime()),
        ZoneHistories.getName(context.getTimeZone()),
        context.getSettings().get(SessionValues.DATE_STYLE));
  }

  EvaluationContext toEvaluationContext() {
    Instant time = DateTimes.toInstant(transactionTimeMicros);
    return new EvaluationContext(
            new Object[0], time, time, ZoneHistories.getZone(timeZone), Map.of())
        .withOnlyDateStyle(dateStyle);
  }
}
