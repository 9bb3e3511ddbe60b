package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.SequenceOptions;
import dev.muro.sql.ast.SequenceOptions.Option;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns the options of sequences and identity columns into descriptors. */
final class SequenceBinder {
  private SequenceBinder() {}

  /** Returns a new sequence of {@code defaultType} unless {@code options} name another. */
  static SequenceDescriptor createSequence(
      Catalog catalog, String name, SqlType defaultType, SequenceOptions options) {
    Map<Option, OptionalLong> numbers = new HashMap<>(options.numbers());
    Stream.of(Option.MINVALUE, Option.MAXVALUE, Option.START, Option.RESTART)
        .forEach(option -> numbers.putIfAbsent(option, OptionalLong.empty()));
    return alterSequence(
        catalog,
        new SequenceDescriptor(name, 0, defaultType, 1, 1, 1, 1, 1, false, null, 0, 1, 0),
        new SequenceOptions(numbers, options.type(), options.cycles(), options.ownedBy(), null));
  }

  static SequenceDescriptor alterSequence(
      Catalog catalog, SequenceDescriptor old, SequenceOptions options) {
    SqlType type =
        options.type() == null
            ? old.type()
            : SqlType.resolveName(options.type().name(), options.type().modifiers());
    checkOption(
        type.kind().isInteger(),
        "the type of a sequence or identity column must be smallint, integer, or bigint");
    long increment = chooseNumber(options, Option.INCREMENT, old.increment(), 1);
    long oldTypeMax = getMaxValue(old.type());
    long typeMax = getMaxValue(type);
    long minValue =
        chooseNumber(
            options,
            Option.MINVALUE,
            old.minValue() == ~oldTypeMax ? ~typeMax : old.minValue(),
            increment > 0 ? 1 : ~typeMax);
    long maxValue =
        chooseNumber(
            options,
            Option.MAXVALUE,
            old.maxValue() == oldTypeMax ? typeMax : old.maxValue(),
            increment > 0 ? typeMax : -1);
    long startValue =
        chooseNumber(options, Option.START, old.startValue(), increment > 0 ? minValue : maxValue);
    long restartValue = chooseNumber(options, Option.RESTART, startValue, startValue);
    long cacheSize = chooseNumber(options, Option.CACHE, old.cacheSize(), 1);
    checkOption(cacheSize > 0, "CACHE (%d) must be greater than zero".formatted(cacheSize));
    checkOption(increment != 0, "INCREMENT must not be zero");
    checkOption(
        minValue >= ~typeMax && maxValue <= typeMax && minValue < maxValue,
        "MINVALUE (%d) and MAXVALUE (%d) must be an ascending range of type %s"
            .formatted(minValue, maxValue, type));
    for (long value : List.of(startValue, restartValue)) {
      checkOption(
          value >= minValue && value <= maxValue,
          "START or RESTART value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)"
              .formatted(value, minValue, maxValue));
    }
    SequenceDescriptor altered =
        new SequenceDescriptor(
            old.name(),
            old.counterId(),
            type,
            startValue,
            old.firstValue(),
            increment,
            minValue,
            maxValue,
            Objects.requireNonNullElse(options.cycles(), old.cycles()),
            chooseOwner(catalog, old, options.ownedBy()),
            old.originalCounterId(),
            cacheSize,
            old.revision());
    return options.numbers().containsKey(Option.RESTART)
        ? altered.restartAt(restartValue)
        : altered;
  }

  /** Returns the edit that applies {@code options} to the sequence {@code name}. */
  static CatalogEdit bindAlteration(String name, SequenceOptions options) {
    return (catalog, _) -> {
      SequenceDescriptor old = catalog.getSequence(name);
      SequenceDescriptor altered = alterSequence(catalog, old, options);
      // After any option but OWNED BY, PostgreSQL's rollback undoes the later use of the sequence.
      if (!options.numbers().isEmpty() || options.type() != null || options.cycles() != null) {
        altered = altered.withRevision(ThreadLocalRandom.current().nextLong());
      }
      return SchemaObjects.replaceObjects(catalog, old::equals, List.of(altered));
    };
  }

  private static SequenceDescriptor.@Nullable Owner chooseOwner(
      Catalog catalog, SequenceDescriptor old, @Nullable List<String> ownedBy) {
    if (ownedBy == null) {
      return old.owner();
    }
    if (old.getIdentity() != SequenceDescriptor.Identity.NONE) {
      throw SqlErrors.createUnsupported("changing the owner of an identity sequence");
    }
    if (ownedBy.isEmpty()) {
      return null;
    }
    String tableName = QualifiedName.ofColumnOwner(ownedBy).name();
    checkSameLifetime(catalog, old.name(), tableName, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    return new SequenceDescriptor.Owner(
        tableName,
        catalog.getTable(tableName).getColumnIndex(ownedBy.getLast()),
        SequenceDescriptor.Identity.NONE);
  }

  /** Fails if only one is temporary, since the end of its session would change the other. */
  static void checkSameLifetime(
      Catalog catalog, String sequenceName, String tableName, SqlState sqlState) {
    if (Schemas.isTemporary(catalog, tableName) != Schemas.isTemporary(catalog, sequenceName)) {
      throw new MuroException(sqlState, "sequence must be in same schema as table it is linked to");
    }
  }

  private static long chooseNumber(
      SequenceOptions options, Option option, long oldValue, long defaultValue) {
    return options.numbers().getOrDefault(option, OptionalLong.of(oldValue)).orElse(defaultValue);
  }

  private static long getMaxValue(SqlType type) {
    return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.kind().getLengthBytes());
  }

  private static void checkOption(boolean isValid, String message) {
    if (!isValid) {
      throw new MuroException(SqlState.INVALID_PARAMETER_VALUE, message);
    }
  }

  /** Returns the integer type of a serial column of {@code type}, or null for another type. */
  static @Nullable SqlType findSerialType(TypeName type) {
    return switch (type.schema() == null ? type.name() : "") {
      case "smallserial", "serial2" -> SqlType.INT2;
      case "serial", "serial4" -> SqlType.INT4;
      case "bigserial", "serial8" -> SqlType.INT8;
      default -> null;
    };
  }
}
