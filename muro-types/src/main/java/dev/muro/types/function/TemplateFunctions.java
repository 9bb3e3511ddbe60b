package dev.muro.types.function;

import static dev.muro.types.TypeKind.DATE;
import static dev.muro.types.TypeKind.FLOAT8;
import static dev.muro.types.TypeKind.INT4;
import static dev.muro.types.TypeKind.INT8;
import static dev.muro.types.TypeKind.INTERVAL;
import static dev.muro.types.TypeKind.NUMERIC;
import static dev.muro.types.TypeKind.TEXT;
import static dev.muro.types.TypeKind.TIMESTAMP;
import static dev.muro.types.TypeKind.TIMESTAMPTZ;

import dev.muro.types.EvaluationContext;
import dev.muro.types.Infinities;
import dev.muro.types.TypeKind;
import dev.muro.types.format.DateTimeScanner;
import dev.muro.types.format.DateTimeTemplate;
import dev.muro.types.format.NumberTemplate;
import dev.muro.types.format.ZoneNames;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions that format and parse values by a template, in the C locale. */
final class TemplateFunctions {
  private static final Set<String> ZONE_IDS = ZoneId.getAvailableZoneIds();

  private TemplateFunctions() {}

  /** Returns the abbreviation in a setting such as EST, UTC+3 or {@code <+03>-03}. */
  private static @Nullable String findOffsetName(EvaluationContext context) {
    // A context outside any session has UTC and no settings.
    boolean isDefault =
        context.getTimeZone().equals(ZoneOffset.UTC)
            && !context.getSettings().containsKey("timezone");
    if (!(context.getTimeZone() instanceof ZoneOffset) || isDefault) {
      return null;
    }
    String setting = SystemFunctions.getSetting("timezone", context);
    return ZONE_IDS.contains(setting)
        ? ZoneNames.getAbbreviation(Instant.EPOCH.atZone(ZoneId.of(setting)))
        : setting.replaceFirst("^(?:<([^>]*)>|([A-Z]*)).*", "$1$2");
  }

  static void register(FunctionList functions) {
    for (TypeKind kind : List.of(TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      functions.addStable(
          "to_char",
          List.of(kind, TEXT),
          TEXT,
          (values, context) ->
              values[1].equals("") || Infinities.isInfinite(values[0])
                  ? null
                  : DateTimeTemplate.parse((String) values[1])
                      .formatValue(
                          values[0], context.getTimeZone(), () -> findOffsetName(context)));
    }
    for (TypeKind kind : List.of(INT4, INT8, NUMERIC, TypeKind.FLOAT4, FLOAT8)) {
      functions.addImmutable(
          "to_char",
          List.of(kind, TEXT),
          TEXT,
          (values, _) -> new NumberTemplate((String) values[1]).formatNumber((Number) values[0]));
    }
    functions.addImmutable(
        "to_number",
        List.of(TEXT, TEXT),
        NUMERIC,
        (values, _) ->
            values[1].equals("")
                ? null
                : new NumberTemplate((String) values[1]).parseNumber((String) values[0]));
    functions.addBinary(
        "to_date",
        TEXT,
        TEXT,
        DATE,
        (text, template) ->
            DateTimeScanner.scanText((String) text, DateTimeTemplate.parse((String) template))
                .toTimestamp()
                .toLocalDate());
    functions.addStable(
        "to_timestamp",
        List.of(TEXT, TEXT),
        TIMESTAMPTZ,
        (values, context) ->
            DateTimeScanner.scanText((String) values[0], DateTimeTemplate.parse((String) values[1]))
                .toInstant(context.getTimeZone()));
  }
}
