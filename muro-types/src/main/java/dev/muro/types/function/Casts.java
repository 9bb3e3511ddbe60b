package dev.muro.types.function;

import static java.util.Objects.requireNonNull;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.DateTimes;
import dev.muro.types.EvaluationContext;
import dev.muro.types.Infinities;
import dev.muro.types.Interval;
import dev.muro.types.NamedOid;
import dev.muro.types.NetworkAddress;
import dev.muro.types.Numerics;
import dev.muro.types.PaddedString;
import dev.muro.types.RowType;
import dev.muro.types.SqlArray;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.TypeModifiers;
import dev.muro.types.Values;
import dev.muro.types.format.NetworkText;
import dev.muro.types.format.TextFormat;
import dev.muro.types.json.Json;
import dev.muro.types.json.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Decides which casts exist and converts values between types. */
public final class Casts {
  /** The digits that a double precision value keeps when it becomes a numeric. */
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  private Casts() {}

  /** Returns whether {@code source} converts to {@code target} in {@code context}. */
  public static boolean canCast(TypeKind source, TypeKind target, CastContext context) {
    CastContext required = findRequiredContext(source, target);
    return required != null && required.compareTo(context) <= 0;
  }

  /**
   * Returns whether {@code common} stays the type of a CASE or UNION that also has {@code other}.
   * PostgreSQL casts {@code name} implicitly only to {@code text}.
   */
  public static boolean keepsCommonType(TypeKind common, TypeKind other) {
    if (common.isArray() && other.isArray() && !common.isVector()) {
      return keepsCommonType(common.getElementKind(), other.getElementKind());
    }
    return canCast(other, common, CastContext.IMPLICIT)
        && !(other == TypeKind.NAME && (common == TypeKind.CHAR || common == TypeKind.VARCHAR));
  }

  /** Returns STABLE if the cast depends on the session's time zone or the transaction's time. */
  public static Volatility getVolatility(SqlType source, SqlType target) {
    if (target.rowType() != null && source.rowType() == null && source.kind() != TypeKind.RECORD) {
      return target
          .streamNestedTypes()
          .map(field -> getVolatility(TypeKind.TEXT, field.kind()))
          .reduce(Volatility.IMMUTABLE, Volatility::combine);
    }
    if (source.rowType() != null && target.rowType() == null) {
      return source
          .streamNestedTypes()
          .map(
              field ->
                  field.kind() == TypeKind.ANY
                      ? Volatility.STABLE
                      : getVolatility(field.kind(), TypeKind.TEXT))
          .reduce(Volatility.IMMUTABLE, Volatility::combine);
    }
    return getVolatility(source.kind(), target.kind());
  }

  private static Volatility getVolatility(TypeKind source, TypeKind target) {
    if (source != target && (source.isArray() || target.isArray())) {
      return getVolatility(
          source.isArray() ? source.getElementKind() : source,
          target.isArray() ? target.getElementKind() : target);
    }
    boolean readsContext =
        (target == TypeKind.TIME && source != TypeKind.TIMESTAMP)
            || source == TypeKind.TIMESTAMPTZ
            || target == TypeKind.TIMESTAMPTZ
            || (target.isDateTime() && !source.isDateTime());
    return source != target && readsContext ? Volatility.STABLE : Volatility.IMMUTABLE;
  }

  /**
   * Converts {@code value} of type {@code source} to {@code target} and applies its modifiers. The
   * time of an infinite timestamp is NULL.
   *
   * @param explicit whether a long string is truncated instead of rejected
   */
  public static @Nullable Object castValue(
      Object value, TypeKind source, SqlType target, boolean explicit, EvaluationContext context) {
    if (target.rowType() != null) {
      return convertComposite(
          value, target, source.hasRowType() && target.rowType().isAnonymous(), explicit, context);
    }
    if (source == TypeKind.UNKNOWN && target.kind() == TypeKind.INTERVAL) {
      // Only a literal takes its default unit from the field restriction.
      return TextFormat.parse((String) value, target, context);
    }
    if (source == TypeKind.BYTE_CHAR && target.kind() == TypeKind.INT4) {
      return (long) ((String) value).chars().findFirst().orElse(0);
    }
    if (source == TypeKind.INT4 && target.kind() == TypeKind.BYTE_CHAR) {
      long code = (Long) value;
      if (code != (byte) code) {
        throw Values.createOutOfRangeError(TypeKind.BYTE_CHAR);
      }
      return convert("\\%03o".formatted(code & 0xff), TypeKind.BYTE_CHAR, context);
    }
    Object converted =
        source == target.kind() ? value : convertOrNull(value, target.kind(), context);
    return converted == null ? null : TypeModifiers.apply(converted, target, explicit);
  }

  /**
   * Converts a string, the fields of a record, or an array of either. With {@code keepsNames}, a
   * record keeps the names of its fields.
   */
  private static Object convertComposite(
      Object value,
      SqlType target,
      boolean keepsNames,
      boolean explicit,
      EvaluationContext context) {
    if (!(value instanceof SqlArray source)) {
      return TextFormat.parse(value.toString(), target, context);
    }
    if (target.kind().isArray()) {
      return source.mapElements(
          element ->
              convertComposite(element, target.getElementType(), keepsNames, explicit, context));
    }
    List<@Nullable Object> values = new ArrayList<>(source.size());
    for (RowType.Field field : target.getFields()) {
      Object fieldValue = source.get(values.size());
      if (fieldValue instanceof Long integer && field.type().kind() == TypeKind.NUMERIC) {
        fieldValue = BigDecimal.valueOf(integer);
      }
      values.add(
          fieldValue == null
              ? null
              : castValue(fieldValue, field.type().kind(), field.type(), explicit, context));
    }
    return SqlArray.of(
        keepsNames && source.isComposite()
            ? source.getFieldNames()
            : requireNonNull(target.rowType()).listFieldNames(),
        values);
  }

  private static @Nullable Object convertOrNull(
      Object value, TypeKind target, EvaluationContext context) {
    return target == TypeKind.TIME && Infinities.isInfinite(value)
        ? null
        : convert(value, target, context);
  }

  private static @Nullable CastContext findRequiredContext(TypeKind source, TypeKind target) {
    if (source == target || source == TypeKind.UNKNOWN) {
      return CastContext.IMPLICIT;
    }
    if (target.isPseudoType()) {
      boolean accepts =
          target == TypeKind.ANY
              || target == (source.isArray() ? TypeKind.ANY_ARRAY : TypeKind.ANY_ELEMENT);
      return accepts ? CastContext.IMPLICIT : null;
    }
    if (source.isArray() && target.isArray()) {
      return target.isVector()
          ? null
          : findRequiredContext(source.getElementKind(), target.getElementKind());
    }
    if ((target == TypeKind.OID || target.isNamedOid())
        && (source.isInteger() || source == TypeKind.OID)) {
      return CastContext.IMPLICIT;
    }
    if (source.isNamedOid() && target == TypeKind.OID) {
      return CastContext.IMPLICIT;
    }
    boolean isAssignment =
        ((source == TypeKind.OID || source.isNamedOid())
                && (target == TypeKind.INT4 || target == TypeKind.INT8))
            || (source == TypeKind.INET && target == TypeKind.CIDR)
            || (source.isJson() && target.isJson())
            || (target == TypeKind.TIME
                && (source == TypeKind.TIMESTAMP
                    || source == TypeKind.TIMESTAMPTZ
                    || source == TypeKind.INTERVAL))
            || (target == TypeKind.BYTE_CHAR && source.isCharacter());
    if (isAssignment) {
      return CastContext.ASSIGNMENT;
    }
    if ((source == TypeKind.TIME && target == TypeKind.INTERVAL)
        || (source == TypeKind.CIDR && target == TypeKind.INET)) {
      return CastContext.IMPLICIT;
    }
    if ((source.isNumber() && target.isNumber()) || (source.isDateTime() && target.isDateTime())) {
      // TypeKind lists each of these categories from the narrowest type to the widest.
      return source.compareTo(target) < 0 ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
    }
    if (target.isCharacter()) {
      return source.isCharacter() ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
    }
    boolean isExplicit =
        (source.isCharacter() && target != TypeKind.UNKNOWN)
            || (source == TypeKind.INT4 && target == TypeKind.BOOLEAN)
            || (source == TypeKind.JSONB && (target.isNumber() || target == TypeKind.BOOLEAN))
            || (source == TypeKind.BOOLEAN && target == TypeKind.INT4);
    return isExplicit ? CastContext.EXPLICIT : null;
  }

  private static Object convert(Object value, TypeKind target, EvaluationContext context) {
    if (value instanceof String text) {
      return TextFormat.parse(text, SqlType.of(target), context);
    }
    if (value instanceof PaddedString padded) {
      return convert(padded.text(), target, context);
    }
    if (value instanceof SqlArray array && target.isArray()) {
      return array.mapElements(element -> convertOrNull(element, target.getElementKind(), context));
    }
    if (value instanceof NamedOid named && !target.isCharacter()) {
      return convert(named.oid(), target, context);
    }
    if (value instanceof NetworkAddress address) {
      return switch (target) {
        case INET -> address.toInet();
        case CIDR -> address.toCidr();
        default -> convert(NetworkText.formatWithPrefixLength(address), target, context);
      };
    }
    if (value instanceof Json json) {
      return convert(
          target.isNumber() || target == TypeKind.BOOLEAN ? readScalar(json, target) : json.text(),
          target,
          context);
    }
    if (target.isDateTime() && Infinities.isInfinite(value)) {
      return Infinities.convertValue(value, target);
    }
    ZoneId zone = context.getTimeZone();
    return switch (target) {
      case CHAR -> PaddedString.of((String) convert(value, TypeKind.TEXT, context));
      case TEXT, VARCHAR ->
          value instanceof Boolean flag ? flag.toString() : TextFormat.format(value, zone);
      case INT2, INT4, INT8 -> Values.checkIntegerRange(toLong(value, target), target);
      case NAME, BYTE_CHAR -> convert(convert(value, TypeKind.TEXT, context), target, context);
      case NUMERIC -> toNumeric((Number) value);
      case FLOAT8 -> toDouble((Number) value);
      case FLOAT4 -> toFloat((Number) value);
      case BOOLEAN -> value instanceof Boolean flag ? flag : (Long) value != 0;
      case OID -> Values.checkOidRange((Long) value);
      case REGCLASS, REGTYPE, REGPROC, REGNAMESPACE ->
          NamedOid.of(Values.checkOidRange((Long) value), target);
      case TIME ->
          value instanceof Interval interval
              ? DateTimes.toTime(interval.getRemainderMicros())
              : DateTimes.toLocalDateTime(value, zone).toLocalTime();
      case INTERVAL -> new Interval(0, 0, DateTimes.toMicros((LocalTime) value));
      case DATE -> DateTimes.toLocalDateTime(value, zone).toLocalDate();
      case TIMESTAMP -> DateTimes.checkRange(DateTimes.toLocalDateTime(value, zone));
      case TIMESTAMPTZ -> DateTimes.toInstant(DateTimes.toLocalDateTime(value, zone), zone);
      default ->
          throw new IllegalArgumentException("no cast from " + value.getClass() + " to " + target);
    };
  }

  private static long toLong(Object value, TypeKind target) {
    try {
      return switch (value) {
        case Long number -> number;
        case Boolean flag -> flag ? 1 : 0;
        case BigDecimal number -> number.setScale(0, RoundingMode.HALF_UP).longValueExact();
        default -> new BigDecimal(Math.rint(((Number) value).doubleValue())).longValueExact();
      };
    } catch (ArithmeticException | NumberFormatException _) {
      throw Values.createOutOfRangeError(target);
    }
  }

  private static Object readScalar(Json json, TypeKind target) {
    JsonNode node = json.parseTree();
    if (node.kind() != (target.isNumber() ? JsonNode.Kind.NUMBER : JsonNode.Kind.BOOLEAN)) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot cast jsonb "
              + node.kind().name().toLowerCase(Locale.ROOT)
              + " to type "
              + target.getSqlName());
    }
    return target.isNumber() ? node.toNumber() : Boolean.valueOf(json.text());
  }

  /** Rounds {@code value} to a real, or fails with 22003 on overflow or underflow. */
  static float toFloat(Number value) {
    float result = value.floatValue();
    boolean isOverflow =
        Float.isInfinite(result) && !(value instanceof Double wide && wide.isInfinite());
    if (isOverflow || (result == 0 && !isZero(value))) {
      throw Values.createOutOfRangeError(TypeKind.FLOAT4);
    }
    return result;
  }

  private static boolean isZero(Number value) {
    return value instanceof BigDecimal decimal ? decimal.signum() == 0 : value.doubleValue() == 0;
  }

  private static BigDecimal toNumeric(Number number) {
    if (number instanceof Long integer) {
      return BigDecimal.valueOf(integer);
    }
    if (number instanceof BigDecimal decimal) {
      return decimal;
    }
    double value = number.doubleValue();
    if (!Double.isFinite(value)) {
      throw Numerics.createNonFiniteError();
    }
    return Numerics.normalize(
        new BigDecimal(value, number instanceof Float ? REAL_DIGITS : DOUBLE_DIGITS)
            .stripTrailingZeros());
  }

  private static double toDouble(Number value) {
    double result = value.doubleValue();
    if ((Double.isInfinite(result) && value instanceof BigDecimal)
        || (result == 0 && !isZero(value))) {
      throw Values.createOutOfRangeError(TypeKind.FLOAT8);
    }
    return result;
  }
}
