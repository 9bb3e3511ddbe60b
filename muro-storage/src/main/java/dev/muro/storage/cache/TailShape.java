package dev.muro.storage.cache;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import dev.muro.storage.StoreKeys;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Defines the <em>tail</em> of each parent: its first {@code rowCount} rows in one order, such as
 * the newest ones. A parent is a key prefix, and its rows are the keys under it.
 *
 * @param sources the key spaces of the rows. All rows of one precede those of the next
 * @param parentDepth the number of {@link KeyCodec} values between a key's key space and the end of
 *     its parent
 * @param sortColumns order the rows, and the rest of their keys breaks ties
 * @param reverse whether the tail has the last rows of that order, the last one first
 * @param columns a bit for each column that the tail keeps, including the sort columns. The others
 *     read as NULL. {@link #WHOLE_VALUES} keeps values as they are, and needs no sort column
 */
public record TailShape(
    List<Source> sources,
    int parentDepth,
    List<SortColumn> sortColumns,
    boolean reverse,
    int rowCount,
    long columns) {
  public static final long WHOLE_VALUES = -1;
  public static final int NO_INDEX = 0;
  public static final int MAX_ROW_COUNT = Byte.MAX_VALUE;

  private static final int SUFFIX_OFFSET = StoreKeys.PARTITION_PREFIX_LENGTH;
  private static final AtomicReferenceArray<@Nullable List<Source>> RECENT_SOURCES =
      new AtomicReferenceArray<>(64);
  private static final int TYPICAL_SORT_KEY_BYTES = 24;
  private static final Bytes NULL_VALUE = RowCodec.encodeValue(null);

  /**
   * A key space of rows.
   *
   * @param indexKeySpaceId an index of exactly these rows, whose keys are the parent, the sort
   *     columns and possibly the rest of the row's key; or {@link #NO_INDEX}
   * @param minSortKey the source has the sort keys from this one up to that of the next higher
   *     source. Its other rows are copies that a rewrite of the slices has made, and are ignored
   */
  public record Source(int keySpaceId, int indexKeySpaceId, Bytes minSortKey) {
    /** Creates the source of the lowest sort keys. */
    public Source(int keySpaceId, int indexKeySpaceId) {
      this(keySpaceId, indexKeySpaceId, Bytes.EMPTY);
    }
  }

  /** The index of a value in a {@link RowCodec} row, and its direction. */
  public record SortColumn(int column, boolean descending) {}

  /** Rejects a shape whose tails could not be maintained. */
  public TailShape {
    sortColumns = List.copyOf(sortColumns);
    if (sources.isEmpty() || parentDepth < 1 || rowCount < 1 || rowCount > MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "invalid tail: sources=%s, parentDepth=%d, rowCount=%d"
              .formatted(sources, parentDepth, rowCount));
    }
    sources = internSources(sources);
  }

  /** Each read compares its shape with a cache's, which is quick for the same list. */
  private static List<Source> internSources(List<Source> sources) {
    int index = Math.floorMod(sources.getFirst().keySpaceId(), RECENT_SOURCES.length());
    List<Source> recent = RECENT_SOURCES.get(index);
    if (recent == null || !recent.equals(sources)) {
      recent = List.copyOf(sources);
      RECENT_SOURCES.set(index, recent);
    }
    return recent;
  }

  public TailShape withRowCount(int count) {
    return new TailShape(sources, parentDepth, sortColumns, reverse, count, columns);
  }

  /** Returns whether a row with {@code sortKey} belongs to the source at {@code sourceIndex}. */
  boolean containsSortKey(int sourceIndex, Bytes sortKey) {
    int higherIndex = reverse ? sourceIndex - 1 : sourceIndex + 1;
    return sortKey.compareTo(sources.get(sourceIndex).minSortKey()) >= 0
        && (higherIndex < 0
            || higherIndex == sources.size()
            || sortKey.compareTo(sources.get(higherIndex).minSortKey()) < 0);
  }

  /** Returns the key spaces of the rows and of their indexes. */
  List<Integer> listKeySpaceIds() {
    List<Integer> ids = new ArrayList<>(2 * sources.size());
    for (Source source : sources) {
      ids.add(source.keySpaceId());
      if (source.indexKeySpaceId() != NO_INDEX) {
        ids.add(source.indexKeySpaceId());
      }
    }
    return ids;
  }

  /** Returns whether {@code keySpaceId} holds its rows or their index. */
  public boolean usesKeySpace(int keySpaceId) {
    for (Source source : sources) {
      if (source.keySpaceId() == keySpaceId
          || (source.indexKeySpaceId() == keySpaceId && keySpaceId != NO_INDEX)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the store keys that decide the tails of the parents in {@code parentKeys}. */
  public List<Span> listStoreRanges(Span parentKeys) {
    return listKeySpaceIds().stream().map(id -> translateRange(parentKeys, id)).toList();
  }

  /** Returns the user keys that decide the tail of the parent whose user key is {@code prefix}. */
  public List<Span> listParentSpans(Bytes prefix) {
    List<Span> spans = new ArrayList<>(2 * sources.size());
    for (int keySpaceId : listKeySpaceIds()) {
      byte[] key = prefix.toByteArray();
      ByteBuffer.wrap(key).putInt(keySpaceId);
      spans.add(Span.ofPrefix(Bytes.wrap(key)));
    }
    return spans;
  }

  /** Returns whether a tail of this shape has all rows and columns of one of {@code other}. */
  boolean subsumes(TailShape other) {
    return rowCount >= other.rowCount
        && (other.columns & ~columns) == 0
        && reverse == other.reverse
        && parentDepth == other.parentDepth
        && sources.equals(other.sources)
        && sortColumns.equals(other.sortColumns);
  }

  /** Returns the key space under which caches store the tails. */
  int getHomeKeySpaceId() {
    return sources.getFirst().keySpaceId();
  }

  /** Returns the key of the tail for the user key {@code prefix}, a parent in any key space. */
  Bytes encodeParentKey(Bytes prefix) {
    return createStoreKey(getHomeKeySpaceId(), prefix, Integer.BYTES, prefix.length());
  }

  /**
   * Returns the key of the tail of the row or index entry {@code storeKey}, or null if it is short.
   */
  @Nullable Bytes findParentKey(Bytes storeKey) {
    int end = findParentEnd(storeKey);
    return end < 0 ? null : createStoreKey(getHomeKeySpaceId(), storeKey, SUFFIX_OFFSET, end);
  }

  /** Returns the length of {@link #findParentKey}, or a negative number if that is null. */
  int findParentEnd(Bytes storeKey) {
    int end = SUFFIX_OFFSET;
    for (int count = 0; count < parentDepth && end >= 0; count++) {
      end = KeyCodec.skipValue(storeKey, end);
    }
    return end;
  }

  /** Shortens {@code parentKeys} by a parent that has keys beyond it. */
  Span alignRange(Span parentKeys) {
    Bytes cut = findParentKey(parentKeys.end());
    return cut != null && parentKeys.end().startsWith(cut)
        ? new Span(parentKeys.start(), Bytes.max(parentKeys.start(), cut))
        : parentKeys;
  }

  /** Returns the values of the sort columns in {@code row}, encoded as in an index. */
  BytesWriter encodeSortValues(Bytes row) {
    BytesWriter writer = new BytesWriter(TYPICAL_SORT_KEY_BYTES);
    for (SortColumn sortColumn : sortColumns) {
      BytesReader reader = new BytesReader(row);
      boolean isStored = sortColumn.column() < RowCodec.readValueCount(reader);
      for (int column = 0; isStored && column < sortColumn.column(); column++) {
        RowCodec.skipValue(reader);
      }
      KeyCodec.writeValue(
          writer, isStored ? RowCodec.readValue(reader) : null, sortColumn.descending());
    }
    return writer;
  }

  /** Returns {@code row} with only {@link #columns}. An empty value stays empty. */
  Bytes projectRow(Bytes row) {
    if (columns == WHOLE_VALUES || row.isEmpty()) {
      return row;
    }
    BytesReader reader = new BytesReader(row);
    int count =
        Math.min(RowCodec.readValueCount(reader), Long.SIZE - Long.numberOfLeadingZeros(columns));
    BytesWriter writer = new BytesWriter().writeVarInt(count);
    for (int column = 0; column < count; column++) {
      int start = reader.position();
      RowCodec.skipValue(reader);
      if ((columns >>> column & 1) == 0) {
        writer.writeRaw(NULL_VALUE);
      } else {
        writer.writeRaw(reader.unwrap(), start, reader.position() - start);
      }
    }
    return writer.toBytes();
  }

  static int getKeySpaceId(Bytes storeKey) {
    BytesReader reader = new BytesReader(storeKey);
    reader.skip(1);
    return reader.readInt();
  }

  /** Returns all store keys of the key space {@code keySpaceId}. */
  static Span getKeySpaceRange(int keySpaceId) {
    return new Span(
        createStoreKey(keySpaceId, Bytes.EMPTY, 0, 0),
        createStoreKey(keySpaceId + 1, Bytes.EMPTY, 0, 0));
  }

  /** Returns the store key that has the suffix of {@code storeKey} in another key space. */
  static Bytes translateKey(Bytes storeKey, int keySpaceId) {
    return createStoreKey(keySpaceId, storeKey, SUFFIX_OFFSET, storeKey.length());
  }

  /**
   * As {@link #translateKey}, for a {@code range} that lies in one key space and may end with it.
   */
  static Span translateRange(Span range, int keySpaceId) {
    boolean endsInside =
        range.end().length() >= SUFFIX_OFFSET
            && Arrays.equals(
                range.start().unwrap(), 0, SUFFIX_OFFSET, range.end().unwrap(), 0, SUFFIX_OFFSET);
    return new Span(
        translateKey(range.start(), keySpaceId),
        endsInside ? translateKey(range.end(), keySpaceId) : getKeySpaceRange(keySpaceId).end());
  }

  /**
   * Returns the store key whose suffix is the bytes [{@code start}, {@code end}) of {@code source}.
   */
  static Bytes createStoreKey(int keySpaceId, Bytes source, int start, int end) {
    byte[] key = new byte[SUFFIX_OFFSET + end - start];
    key[0] = StoreKeys.NEWEST_VERSION_SECTION;
    for (int index = 1; index < SUFFIX_OFFSET; index++) {
      key[index] = (byte) (keySpaceId >>> ((SUFFIX_OFFSET - 1 - index) * Byte.SIZE));
    }
    System.arraycopy(source.unwrap(), start, key, SUFFIX_OFFSET, end - start);
    return Bytes.wrap(key);
  }
}
