package dev.muro.sql.ast;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The options of CREATE SEQUENCE, ALTER SEQUENCE or an identity column. Absent ones were not
 * written.
 *
 * @param numbers an empty value stands for NO MINVALUE, NO MAXVALUE or RESTART without a value
 * @param ownedBy the parts of the column's name; empty for NONE
 */
public record SequenceOptions(
    Map<Option, OptionalLong> numbers,
    @Nullable TypeName type,
    @Nullable Boolean cycles,
    @Nullable List<String> ownedBy,
    @Nullable QualifiedName sequenceName) {
  public static final SequenceOptions NONE = new SequenceOptions(Map.of(), null, null, null, null);

  /** The options that have a number. */
  public enum Option {
    INCREMENT,
    MINVALUE,
    MAXVALUE,
    START,
    RESTART,
    CACHE
  }
}
