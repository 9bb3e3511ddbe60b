package dev.muro.catalog;

import dev.muro.common.AddedField;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.CachedEncoding;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import dev.muro.types.SqlType;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A sequence. Its counter is stored outside the catalog, and is not transactional.
 *
 * @param counterId a random identifier of the counter; a restart chooses a new one
 * @param startValue the value of a plain RESTART
 * @param firstValue the first value of the counter
 * @param originalCounterId the first {@code counterId}, or 0 until a restart replaces that
 * @param cacheSize the value of CACHE. Stored formats 1 to 3 lack it, which stands for 1
 * @param revision a random identifier of the last ALTER SEQUENCE. Always 0 in protocol version 8
 */
@CachedEncoding
public record SequenceDescriptor(
    String name,
    long counterId,
    SqlType type,
    long startValue,
    long firstValue,
    long increment,
    long minValue,
    long maxValue,
    boolean cycles,
    @Nullable Owner owner,
    @AddedField long originalCounterId,
    @AddedField long cacheSize,
    @AddedField long revision)
    implements SchemaObject {
  /** The key spaces from here on hold counters, so that the allocator can place each sequence. */
  public static final int FIRST_KEY_SPACE = 0x7000_0000;

  private static final int KEY_SPACE_COUNT = 1 << 27;

  public static final Span COUNTER_KEYS =
      new Span(
          StorageKeys.createKey(FIRST_KEY_SPACE, Bytes.EMPTY),
          StorageKeys.createKey(FIRST_KEY_SPACE + KEY_SPACE_COUNT, Bytes.EMPTY));

  public SequenceDescriptor {
    cacheSize = Math.max(1, cacheSize);
  }

  /** The column with which a sequence is dropped. */
  public record Owner(String tableName, int columnIndex, Identity identity) {}

  /** Whether and how a column is an identity column. */
  public enum Identity {
    NONE,
    BY_DEFAULT,
    ALWAYS
  }

  public SequenceDescriptor withOwner(@Nullable Owner newOwner) {
    return new SequenceDescriptor(
        name,
        counterId,
        type,
        startValue,
        firstValue,
        increment,
        minValue,
        maxValue,
        cycles,
        newOwner,
        originalCounterId,
        cacheSize,
        revision);
  }

  public SequenceDescriptor withRevision(long newRevision) {
    return new SequenceDescriptor(
        name,
        counterId,
        type,
        startValue,
        firstValue,
        increment,
        minValue,
        maxValue,
        cycles,
        owner,
        originalCounterId,
        cacheSize,
        newRevision);
  }

  /** Returns this sequence with an unused counter that begins at {@code value}. */
  public SequenceDescriptor restartAt(long value) {
    return withCounter(ThreadLocalRandom.current().nextLong(), value);
  }

  /** Returns this sequence with the counter {@code newCounterId}, which begins at {@code value}. */
  public SequenceDescriptor withCounter(long newCounterId, long value) {
    return new SequenceDescriptor(
        name,
        newCounterId,
        type,
        startValue,
        value,
        increment,
        minValue,
        maxValue,
        cycles,
        owner,
        getId(),
        cacheSize,
        revision);
  }

  /** Returns an identifier that lasts from the creation of the sequence until it is dropped. */
  public long getId() {
    return originalCounterId == 0 ? counterId : originalCounterId;
  }

  /** Returns whether values follow the real-time order of the calls at all nodes. */
  public boolean isOrdered() {
    return cacheSize == 1;
  }

  /** Returns the key space of the counter. Sequences that share one are only placed together. */
  public int getKeySpaceId() {
    return FIRST_KEY_SPACE + Math.floorMod(getId(), KEY_SPACE_COUNT);
  }

  public Bytes getCounterKey() {
    BytesWriter writer = new BytesWriter().writeInt(getKeySpaceId());
    KeyCodec.writeValue(writer, counterId, false);
    return writer.toBytes();
  }

  /**
   * Returns whether {@code other} derives the same values from the same counter, in one revision.
   */
  public boolean hasSameValuesAs(SequenceDescriptor other) {
    return counterId == other.counterId
        && increment == other.increment
        && minValue == other.minValue
        && maxValue == other.maxValue
        && cycles == other.cycles
        && revision == other.revision;
  }

  public Identity getIdentity() {
    return owner == null ? Identity.NONE : owner.identity();
  }
}
