package dev.muro.txn.api;

import java.util.BitSet;

/**
 * The fields of the values that a locked read concerns, as masks. A shared lock conflicts only with
 * the changes of its fields, which {@link ValueTransformer#findChangedFields} determines.
 *
 * @param fields those that a shared read uses; the caller must ignore the others. For an exclusive
 *     read, those that its writes will probably change. Its commit waits for the readers of others
 * @param awaitedFields those of {@code fields} for whose open writers a shared read waits. The
 *     commits of the other writers wait for the reader instead
 * @param locksKey whether an explicit exclusive lock on a single key also excludes {@link
 *     KvTransaction#lockPresence}
 */
public record FieldLock(long fields, long awaitedFields, boolean locksKey) {
  /** The mask that conflicts with any other, also with an empty one. */
  public static final long ALL_FIELDS = -1;

  public static final FieldLock WHOLE = new FieldLock(ALL_FIELDS, ALL_FIELDS);
  public static final FieldLock WHOLE_WITH_KEY = new FieldLock(ALL_FIELDS, ALL_FIELDS, true);

  public FieldLock(long fields, long awaitedFields) {
    this(fields, awaitedFields, false);
  }

  /** Returns the mask of the field at {@code index}. Distant fields share a bit. */
  public static long toMask(int index) {
    return 1L << (index % (Long.SIZE - 1));
  }

  public static long toMask(BitSet indexes) {
    return indexes.stream().mapToLong(FieldLock::toMask).reduce(0, (left, right) -> left | right);
  }

  /** Returns whether a change of {@code changedFields} concerns a read of {@code readFields}. */
  public static boolean intersects(long changedFields, long readFields) {
    return changedFields == ALL_FIELDS
        || readFields == ALL_FIELDS
        || (changedFields & readFields) != 0;
  }
}
