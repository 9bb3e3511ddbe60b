package dev.muro.txn.protocol;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.txn.api.FieldLock;
import org.jspecify.annotations.Nullable;

/**
 * The decoded {@link ObservedRead#filter}: the changes that leave a read valid.
 *
 * @param fields a mask of the fields that were read. Only protocol 9 has one that is not all
 * @param scanFilter as in {@link dev.muro.txn.api.ReadRequest.Scan}
 */
public record ReadFilter(long fields, @Nullable Bytes scanFilter) {
  /** Precedes the mask, and begins no scan's filter. */
  private static final Bytes MASK_PREFIX = Bytes.of(0xff, 0xfe);

  public static ReadFilter decode(Bytes encoded) {
    if (!encoded.startsWith(MASK_PREFIX)) {
      return new ReadFilter(FieldLock.ALL_FIELDS, encoded);
    }
    int end = MASK_PREFIX.length() + Long.BYTES;
    return new ReadFilter(
        new BytesReader(encoded.slice(MASK_PREFIX.length(), end)).readLong(),
        end == encoded.length() ? null : encoded.slice(end, encoded.length()));
  }

  /** Returns null if any change makes the read invalid. */
  public @Nullable Bytes encode() {
    return fields == FieldLock.ALL_FIELDS
        ? scanFilter
        : new BytesWriter()
            .writeRaw(MASK_PREFIX)
            .writeLong(fields)
            .writeRaw(scanFilter == null ? Bytes.EMPTY : scanFilter)
            .toBytes();
  }
}
