package dev.muro.types;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.CancellationScope;
import dev.muro.common.Codec;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything besides the row that an expression can read. It is constant during one execution of a
 * statement; evaluators cache row-independent results by the context's identity.
 */
public final class EvaluationContext {
  /** No parameters, the epoch and UTC: sufficient for immutable expressions. */
  public static final EvaluationContext EMPTY =
      new EvaluationContext(new Object[0], Instant.EPOCH, Instant.EPOCH, ZoneOffset.UTC, Map.of());

  /** The index of a binding that holds an attachment. Those of parameters are negative. */
  private static final int ATTACHMENT_INDEX = 0;

  private static final Codec<Encoded> CODEC = Codec.of(Encoded.class);

  private final @Nullable Object[] parameters;
  private final Instant transactionTime;
  private final Instant statementTime;
  private final ZoneId timeZone;
  private final Map<String, String> settings;

  /** Null if this context also interprets the literals. */
  private final @Nullable LiteralContext literalContext;

  /** The innermost value that an operator has bound for its subplan. It never leaves the node. */
  private final @Nullable Binding binding;

  /** Set only while a copy is created. */
  private @Nullable Cancellation cancellation;

  /** Creates a context. The caller must not modify {@code parameters} or {@code settings}. */
  public EvaluationContext(
      @Nullable Object[] parameters,
      Instant transactionTime,
      Instant statementTime,
      ZoneId timeZone,
      Map<String, String> settings) {
    this(parameters, transactionTime, statementTime, timeZone, settings, null, null);
  }

  private EvaluationContext(
      @Nullable Object[] parameters,
      Instant transactionTime,
      Instant statementTime,
      ZoneId timeZone,
      Map<String, String> settings,
      @Nullable LiteralContext literalContext,
      @Nullable Binding binding) {
    this.literalContext = literalContext;
    this.binding = binding;
    this.parameters = parameters;
    this.transactionTime = transactionTime;
    this.statementTime = statementTime;
    this.timeZone = timeZone;
    this.settings = settings;
  }

  /** Decodes the result of {@link #encode}. */
  public static EvaluationContext decode(Bytes bytes) {
    Encoded encoded = CODEC.decode(bytes);
    return restoreContext(encoded.session(), encoded.literalContext());
  }

  /** Decodes the result of {@link #encode} in any release, without its literal context. */
  public static EvaluationContext decodeStored(Bytes bytes) {
    return restoreContext(Stored.CODEC.read(new BytesReader(bytes)), null);
  }

  private static EvaluationContext restoreContext(
      Stored encoded, @Nullable LiteralContext literalContext) {
    return new EvaluationContext(
        RowCodec.decode(encoded.parameters()),
        DateTimes.toInstant(encoded.transactionTimeMicros()),
        DateTimes.toInstant(encoded.statementTimeMicros()),
        ZoneHistories.getZone(encoded.timeZone()),
        encoded.settings(),
        literalContext,
        null);
  }

  /** Encodes the context for a task on another node. */
  public Bytes encode() {
    return CODEC.encode(
        new Encoded(
            new Stored(
                RowCodec.encode(parameters),
                DateTimes.toEpochMicros(transactionTime),
                DateTimes.toEpochMicros(statementTime),
                ZoneHistories.getName(timeZone),
                settings),
            literalContext));
  }

  /** Returns a copy whose parameter values are {@code newParameters}. */
  public EvaluationContext withParameters(@Nullable Object[] newParameters) {
    return new EvaluationContext(
        newParameters, transactionTime, statementTime, timeZone, settings, literalContext, binding);
  }

  /** Returns a copy whose time literals are interpreted in {@code newLiteralContext}. */
  public EvaluationContext withLiteralContext(LiteralContext newLiteralContext) {
    EvaluationContext copy =
        new EvaluationContext(
            parameters,
            transactionTime,
            statementTime,
            timeZone,
            settings,
            newLiteralContext,
            binding);
    copy.cancellation = cancellation;
    return copy;
  }

  /** Returns the context that interprets the time literals. */
  public EvaluationContext getContextOfLiterals() {
    return literalContext == null ? this : literalContext.toEvaluationContext();
  }

  /** Returns a copy whose {@link #checkCancellation} asks {@code newCancellation}. */
  public EvaluationContext withCancellation(Cancellation newCancellation) {
    EvaluationContext copy = withParameters(parameters);
    copy.cancellation = newCancellation;
    return copy;
  }

  /** Called by functions whose time can be far above the size of their arguments. */
  public void checkCancellation() {
    if (cancellation != null) {
      cancellation.checkCancellation();
    } else {
      CancellationScope.checkCancellation();
    }
  }

  /** Returns a copy without the session's settings, except DateStyle, on which casts depend. */
  public EvaluationContext withoutSettings() {
    return withOnlyDateStyle(settings.get(SessionValues.DATE_STYLE));
  }

  /** Returns a copy whose only setting is {@code dateStyle}. */
  public EvaluationContext withOnlyDateStyle(@Nullable String dateStyle) {
    return new EvaluationContext(
        parameters,
        transactionTime,
        statementTime,
        timeZone,
        dateStyle == null ? Map.of() : Map.of(SessionValues.DATE_STYLE, dateStyle),
        literalContext,
        null);
  }

  /** Returns whether {@code other} has equal parameter values. */
  public boolean hasSameParameters(EvaluationContext other) {
    return Arrays.equals(parameters, other.parameters);
  }

  /** Returns a copy in which the parameter with the negative {@code index} has {@code value}. */
  public EvaluationContext bindParameter(int index, @Nullable Object value) {
    EvaluationContext copy =
        new EvaluationContext(
            parameters,
            transactionTime,
            statementTime,
            timeZone,
            settings,
            literalContext,
            new Binding(index, value, binding));
    copy.cancellation = cancellation;
    return copy;
  }

  /**
   * Returns a copy in which {@link #getAttachment} finds {@code service}. It never leaves the node.
   */
  public EvaluationContext attach(Object service) {
    return bindParameter(ATTACHMENT_INDEX, service);
  }

  /** Returns the service of {@code type} that was attached last. */
  public <T> @Nullable T findAttachment(Class<T> type) {
    for (Binding current = binding; current != null; current = current.previous()) {
      if (current.index() == ATTACHMENT_INDEX && type.isInstance(current.value())) {
        return type.cast(current.value());
      }
    }
    return null;
  }

  /** As {@link #findAttachment}, but fails with 0A000 if there is none. */
  public <T> T getAttachment(Class<T> type) {
    T service = findAttachment(type);
    if (service == null) {
      // The planner gets here when it tries to fold a call, and then leaves it as it is.
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a function that needs " + type.getSimpleName() + " is not supported here");
    }
    return service;
  }

  /** Returns a copy without attachments and bound parameters, which a cached plan may keep. */
  public EvaluationContext withoutBindings() {
    return new EvaluationContext(
        parameters, transactionTime, statementTime, timeZone, settings, literalContext, null);
  }

  /** Returns a copy with other session settings, which also apply to its literals. */
  public EvaluationContext withSettings(ZoneId newTimeZone, Map<String, String> newSettings) {
    return new EvaluationContext(
        parameters, transactionTime, statementTime, newTimeZone, newSettings, null, binding);
  }

  /** Returns a statement's parameter by its zero-based {@code index}, or a bound one. */
  public @Nullable Object getParameter(int index) {
    return index >= 0 ? parameters[index] : getBoundParameter(index);
  }

  private @Nullable Object getBoundParameter(int index) {
    for (Binding current = binding; current != null; current = current.previous()) {
      if (current.index() == index) {
        return current.value();
      }
    }
    // The planner gets here when it tries to fold an outer reference, and then leaves it as it is.
    throw new MuroException(SqlState.INTERNAL_ERROR, "parameter " + index + " is not bound");
  }

  public int getParameterCount() {
    return parameters.length;
  }

  public Instant getTransactionTime() {
    return transactionTime;
  }

  public Instant getStatementTime() {
    return statementTime;
  }

  public ZoneId getTimeZone() {
    return timeZone;
  }

  /** Returns the session's settings by lower-case name. */
  public Map<String, String> getSettings() {
    return settings;
  }

  private record Binding(int index, @Nullable Object value, @Nullable Binding previous) {}

  record Encoded(Stored session, @Nullable LiteralContext literalContext) {}

  /** The start of {@link Encoded}, which a rewrite keeps across restarts and upgrades. */
  record Stored(
      Bytes parameters,
      long transactionTimeMicros,
      long statementTimeMicros,
      String timeZone,
      Map<String, String> settings) {
    static final Codec<Stored> CODEC = Codec.ofStored(Stored.class);
  }
}
