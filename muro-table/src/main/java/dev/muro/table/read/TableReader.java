package dev.muro.table.read;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.Futures;
import dev.muro.common.Span;
import dev.muro.common.resource.HeapGuard;
import dev.muro.table.IndexKeys;
import dev.muro.table.OrphanPaths;
import dev.muro.table.hint.HintedParents;
import dev.muro.table.hint.KeyHints;
import dev.muro.table.hint.SiteHintLoader;
import dev.muro.table.write.ConstraintChecker;
import dev.muro.table.write.InvalidIndexScanner;
import dev.muro.table.write.ViolationFactory;
import dev.muro.txn.api.GroupUnavailableException;
import dev.muro.txn.api.KeyValue;
import dev.muro.txn.api.KvReader;
import dev.muro.txn.api.KvSnapshot;
import dev.muro.txn.api.ReadRequest;
import dev.muro.txn.api.ReadResult;
import dev.muro.types.KeyCodec;
import dev.muro.types.RowCodec;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads rows through a snapshot or a transaction, for one execution of a statement. */
public final class TableReader {
  /** A round of at most this many requests is not part of {@link #getFetchedBytes}. */
  public static final int MAX_UNCOUNTED_REQUESTS = 16;

  private static final int MAX_PARALLEL_SCANS = 64;

  /** The point reads of a round return this much, and one more row from each group. */
  public static final int ROUND_POINT_BYTES = 2 << 20;

  /** Callers can retain the rows of many rounds, and limit only their number. */
  private static final int WIDE_ROW_BYTES = 8 << 10;

  private final Catalog catalog;
  private final KvReader source;
  private final KeyHints hints;

  /** Null in a transaction, whose own writes may move or delete a row that it has read. */
  private final @Nullable RecentRows recentRows;

  private long fetchedBytes;
  private int maxPointBytes = ROUND_POINT_BYTES;

  /** Falls when reads are skipped, so that wide rows are not requested again and again. */
  private long maxRequestCount = Integer.MAX_VALUE;

  private boolean acceptsEmptyRows;
  private boolean allowsOrphans;
  private ColumnLocks columnLocks = ColumnLocks.WHOLE_ROWS;
  private LongConsumer roundListener = _ -> {};

  /** Creates a reader of the tables of {@code catalog}. */
  public TableReader(Catalog catalog, KvReader source, KeyHints hints) {
    this.catalog = catalog;
    this.source = source;
    this.hints = hints;
    this.recentRows = source instanceof KvSnapshot ? new RecentRows() : null;
  }

  /** Makes a row whose stored value is empty consist of its key columns, in place of XX001. */
  public void acceptEmptyRows() {
    acceptsEmptyRows = true;
  }

  /**
   * Treats each declared parent key as an inferred one, whose rows have {@link OrphanPaths} while
   * their parent is missing. No such row may outlast the statement.
   */
  public void allowOrphans() {
    allowsOrphans = true;
  }

  /** Sets the locks of later rounds, and returns the earlier ones. */
  public ColumnLocks replaceColumnLocks(ColumnLocks locks) {
    ColumnLocks earlier = columnLocks;
    columnLocks = locks;
    return earlier;
  }

  public boolean allowsOrphans() {
    return allowsOrphans;
  }

  public boolean mayHaveOrphans(TableDescriptor table) {
    return allowsOrphans || table.hasInferredParent();
  }

  /** Passes the bytes that each round has fetched to {@code listener}. Returns this reader. */
  public TableReader reportRoundsTo(LongConsumer listener) {
    roundListener = listener;
    return this;
  }

  /** Replaces {@link #ROUND_POINT_BYTES} with the positive {@code bytes} in later rounds. */
  public void setMaxPointBytes(int bytes) {
    maxPointBytes = bytes;
  }

  /** Opens a cursor over {@code ranges} of the scan's index. */
  public TableCursor seek(TableScan scan, List<IndexRange> ranges) {
    IndexDescriptor index = scan.index();
    TableDescriptor parent = findRestrictedParent(scan, ranges);
    HintedParents hintedParents = null;
    List<@Nullable Bytes> parentSuffixes;
    if (parent == null) {
      // An unrestricted range covers all parents, whose common suffix prefix is empty.
      parentSuffixes = Collections.nCopies(ranges.size(), Bytes.EMPTY);
    } else if (recentRows == null || !HintedParents.canVerify(parent)) {
      parentSuffixes = findParentSuffixes(scan.table(), parent, ranges);
    } else {
      hintedParents = new HintedParents(parent, hints);
      parentSuffixes =
          predictParentSuffixes(
              scan.table(), parent, ranges, recentRows.collectSuffixes(parent), hintedParents);
    }
    List<TableCursor.Pending> pending = new ArrayList<>(ranges.size());
    for (int rangeIndex = 0; rangeIndex < ranges.size(); rangeIndex++) {
      addPending(
          index, rangeIndex, ranges.get(rangeIndex), parentSuffixes.get(rangeIndex), pending);
    }
    List<TableCursor.Match> matches = new ArrayList<>();
    if (scan.usesHints()) {
      pending = readHintedRows(scan, pending, matches);
      if (source instanceof KvSnapshot snapshot && snapshot.isStale()) {
        pending = resolveStaleMisses(snapshot, scan, pending, matches);
      }
    }
    return new TableCursor(this, scan, pending, matches, hintedParents);
  }

  /** Opens a cursor over the entries of the scan's index whose suffix is in {@code suffixes}. */
  public TableCursor scanSuffixes(TableScan scan, Span suffixes) {
    return scanSuffixes(scan, List.of(suffixes));
  }

  /**
   * Opens a cursor over a whole clustered index, in no order. In a transaction it reads many groups
   * in each round.
   */
  public TableCursor scanUnordered(TableScan scan) {
    List<Span> parts =
        source.partitionScan(
            StorageKeys.createSpan(scan.index().keySpaceId(), StorageKeys.ALL_SUFFIXES));
    int step = Math.ceilDiv(parts.size(), MAX_PARALLEL_SCANS);
    List<Span> suffixSpans = new ArrayList<>();
    for (int first = 0; first < parts.size(); first += step) {
      Span last = parts.get(Math.min(first + step, parts.size()) - 1);
      suffixSpans.add(StorageKeys.getSuffixes(new Span(parts.get(first).start(), last.end())));
    }
    return scanSuffixes(scan, suffixSpans).enlargeRounds();
  }

  public TableCursor scanSuffixes(TableScan scan, List<Span> suffixSpans) {
    List<TableCursor.Pending> pending = new ArrayList<>();
    for (Span suffixes : suffixSpans) {
      Span span = StorageKeys.createSpan(scan.index().keySpaceId(), suffixes);
      pending.add(new TableCursor.Pending(pending.size(), span, false));
    }
    return new TableCursor(this, scan, pending, new ArrayList<>(), null);
  }

  /** Returns the suffix of the row with each key of the unique {@code columns}, or null. */
  public List<@Nullable Bytes> findSuffixes(
      TableDescriptor table, List<Integer> columns, List<List<Object>> keys) {
    List<@Nullable Bytes> suffixes = new ArrayList<>(keys.size());
    for (@Nullable Object[] row : findRows(table, columns, keys, new BitSet())) {
      suffixes.add(row == null ? null : IndexKeys.getSuffix(row));
    }
    return suffixes;
  }

  /** Returns the row with each key of the unique {@code columns}, or null. */
  public List<@Nullable Object @Nullable []> findRows(
      TableDescriptor table, List<Integer> columns, List<List<Object>> keys, BitSet projection) {
    IndexDescriptor index = table.findUniqueIndex(columns).orElse(null);
    if (index == null) {
      return findRowsByPrimaryKey(table, columns, keys, projection);
    }
    if (!index.isValid()) {
      return new InvalidIndexScanner(this, table, index).findRows(columns, keys, projection);
    }
    Map<List<Object>, Integer> rangeIndexes = new HashMap<>();
    List<IndexRange> ranges = new ArrayList<>();
    for (List<Object> key : keys) {
      if (rangeIndexes.putIfAbsent(key, ranges.size()) == null) {
        ranges.add(
            IndexRange.of(
                index.columns().stream().map(column -> key.get(columns.indexOf(column))).toList()));
      }
    }
    @Nullable Object[] @Nullable [] found = new Object[ranges.size()][];
    TableCursor cursor = seek(new TableScan(table, index, projection, false, false), ranges);
    for (var matches = cursor.readNext(1); matches != null; matches = cursor.readNext(1)) {
      for (TableCursor.Match match : matches) {
        found[match.getRangeIndex()] = match.getRow();
      }
    }
    List<@Nullable Object @Nullable []> rows = new ArrayList<>(keys.size());
    keys.forEach(key -> rows.add(found[Objects.requireNonNull(rangeIndexes.get(key))]));
    return rows;
  }

  /**
   * As {@link #findRows}, for {@code columns} that include the primary key and have no index.
   * Releases up to 0.3.0 let a foreign key reference the columns of a former clustering path.
   */
  private List<@Nullable Object @Nullable []> findRowsByPrimaryKey(
      TableDescriptor table, List<Integer> columns, List<List<Object>> keys, BitSet projection) {
    BitSet needed = (BitSet) projection.clone();
    columns.forEach(needed::set);
    List<List<Object>> primaryKeys =
        keys.stream()
            .map(
                key ->
                    table.primaryKey().stream()
                        .map(column -> key.get(columns.indexOf(column)))
                        .toList())
            .toList();
    List<@Nullable Object @Nullable []> rows =
        findRows(table, table.primaryKey(), primaryKeys, needed);
    for (int position = 0; position < rows.size(); position++) {
      @Nullable Object[] row = rows.get(position);
      if (row != null
          && !ConstraintChecker.encodeKey(row, columns)
              .equals(KeyCodec.encode(keys.get(position).toArray()))) {
        rows.set(position, null);
      }
    }
    return rows;
  }

  /**
   * Returns the row, or null, that each of the first {@code entries} names: at least one, and all
   * unless the rows are wide. Their values are suffixes.
   *
   * @param hasIndexKeys whether their keys were read from the scan's index, and so tell the truth
   */
  List<@Nullable Object @Nullable []> readRows(
      TableScan scan, List<KeyValue> entries, boolean hasIndexKeys) {
    List<@Nullable Object @Nullable []> rows = new ArrayList<>(entries.size());
    // A transaction must also lock the rows, so only a snapshot skips them.
    if (hasIndexKeys
        && source instanceof KvSnapshot
        && scan.index().coversColumns(scan.table(), scan.projection())) {
      entries.forEach(entry -> rows.add(scan.decodeIndexEntry(entry)));
      return rows;
    }
    if (entries.isEmpty() || !scan.readsParts()) {
      List<ReadRequest> requests = new ArrayList<>(entries.size());
      entries.forEach(entry -> requests.add(new ReadRequest.Get(scan.createRowKey(entry))));
      for (ReadResult result : readFirst(requests, scan.forUpdate(), scan, 1)) {
        rows.add(result.rows().isEmpty() ? null : scan.decodeRow(result.rows().getFirst()));
      }
      return rows;
    }
    PartSelection selection = new PartSelection(scan);
    Map<Integer, PartLookup> lookups = new LinkedHashMap<>();
    for (KeyValue entry : entries) {
      int slice =
          hasIndexKeys
              ? PartLookup.findSlice(scan.table(), scan.index(), entry.key())
              : PartLookup.UNKNOWN_SLICE;
      lookups.put(rows.size(), new PartLookup(selection, entry.value(), slice));
      rows.add(null);
    }
    while (!lookups.isEmpty()) {
      List<ReadRequest> requests = new ArrayList<>();
      Map<Integer, Integer> endsByPosition = new LinkedHashMap<>();
      lookups.forEach(
          (position, lookup) -> {
            lookup.appendRequests(requests, 1, 1);
            endsByPosition.put(position, requests.size());
          });
      List<ReadResult> fetched =
          readFirst(
              requests,
              scan.forUpdate(),
              scan,
              Math.max(1, endsByPosition.values().iterator().next()));
      endsByPosition.forEach(
          (position, end) -> {
            if (end > fetched.size()) {
              lookups.remove(position);
              rows.subList(Math.min(position, rows.size()), rows.size()).clear();
            }
          });
      Iterator<ReadResult> results = fetched.iterator();
      lookups.forEach(
          (position, lookup) -> lookup.consumeResults(results, row -> rows.set(position, row)));
      lookups.values().removeIf(PartLookup::isDone);
    }
    return rows;
  }

  /** Locks {@code keys} exclusively, and returns the entries that exist. */
  public List<KeyValue> lockEntries(Collection<Bytes> keys) {
    List<KeyValue> entries = new ArrayList<>();
    visitLockedEntries(keys, (key, value) -> entries.add(new KeyValue(key, value)));
    return entries;
  }

  /** As {@link #lockEntries}, without retaining the values. */
  public List<Bytes> lockStoredKeys(Collection<Bytes> keys) {
    return SlicedKeys.lockStoredKeys(catalog, this, keys);
  }

  boolean readsSnapshot() {
    return recentRows != null;
  }

  /** As {@link #lockEntries}, but holds the values of only one round at a time. */
  public void visitLockedEntries(Collection<Bytes> keys, BiConsumer<Bytes, Bytes> visitor) {
    List<Bytes> orderedKeys = List.copyOf(keys);
    List<ReadRequest> requests =
        orderedKeys.stream().<ReadRequest>map(ReadRequest.Get::new).toList();
    int index = 0;
    while (index < requests.size()) {
      for (ReadResult result : readFirst(requests.subList(index, requests.size()), true, null, 1)) {
        Bytes key = orderedKeys.get(index++);
        result.rows().forEach(entry -> visitor.accept(key, entry.value()));
      }
    }
  }

  public List<ReadResult> read(List<ReadRequest> requests, boolean forUpdate) {
    return readFirst(requests, forUpdate, null, requests.size());
  }

  /** Returns the results of the first {@code requests}, as many as one round has room for. */
  private List<ReadResult> readRound(
      List<ReadRequest> requests, boolean forUpdate, @Nullable TableScan scan) {
    List<ReadRequest> limited = requests;
    if (requests.size() > 1) {
      limited = new ArrayList<>(requests.subList(0, getRoundSize(requests.size())));
      limited.replaceAll(request -> request.limitPointRead(maxPointBytes));
    }
    List<ReadResult> results =
        Futures.await(columnLocks.readRound(source, limited, forUpdate, scan));
    if (scan != null) {
      columnLocks.lockFixedSizeGroups(source, results, forUpdate, scan);
    }
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index).resumeSpan() != null
          && limited.get(index) instanceof ReadRequest.Get) {
        maxRequestCount = index + 1L;
        return results.subList(0, index);
      }
    }
    maxRequestCount = Math.max(maxRequestCount, 4L * results.size());
    return results;
  }

  private int getRoundSize(int requestCount) {
    return (int) Math.min(requestCount, maxRequestCount);
  }

  /**
   * Returns the results of the first {@code requests}: at least {@code minCount}, and all unless
   * the rows are wide.
   */
  List<ReadResult> readFirst(
      List<ReadRequest> requests, boolean forUpdate, @Nullable TableScan scan, int minCount) {
    List<ReadResult> results = new ArrayList<>(requests.size());
    long roundBytes = 0;
    boolean hasEmptyRow = false;
    while (results.size() < Math.min(minCount, requests.size())) {
      long earlierBytes = roundBytes;
      long rowCount = 0;
      for (ReadResult result :
          readRound(
              results.isEmpty() ? requests : requests.subList(results.size(), requests.size()),
              forUpdate,
              scan)) {
        results.add(result);
        rowCount += result.rows().size();
        for (KeyValue row : result.rows()) {
          roundBytes += row.key().length() + row.value().length();
          hasEmptyRow |= row.value().isEmpty();
        }
      }
      roundListener.accept(roundBytes);
      if (requests.size() > 1 && roundBytes - earlierBytes > rowCount * WIDE_ROW_BYTES) {
        HeapGuard.PROCESS.checkRoomFor(roundBytes - earlierBytes);
      }
    }
    if (hasEmptyRow) {
      results =
          results.stream()
              .map(
                  result ->
                      new ReadResult(
                          result.rows().stream().map(this::replaceEmptyRow).toList(),
                          result.resumeSpan()))
              .toList();
    }
    if (requests.size() > MAX_UNCOUNTED_REQUESTS) {
      fetchedBytes += roundBytes;
    }
    if (recentRows != null) {
      recentRows.addResults(results);
    }
    return results;
  }

  private KeyValue replaceEmptyRow(KeyValue entry) {
    TableDescriptor table = catalog.tables().get(StorageKeys.getKeySpaceId(entry.key()));
    if (table == null || !entry.value().isEmpty()) {
      return entry;
    }
    ViolationFactory violations = new ViolationFactory(catalog, ZoneOffset.UTC);
    if (!acceptsEmptyRows) {
      throw violations.createEmptyRowError(table, entry.key());
    }
    return new KeyValue(
        entry.key(), RowCodec.encode(violations.decodeKeyColumns(table, entry.key())));
  }

  /** Returns the keys of {@code rangesByIndex}, under verified parent suffixes. */
  List<TableCursor.Pending> resolveRanges(
      TableScan scan, SortedMap<Integer, IndexRange> rangesByIndex) {
    TableDescriptor parent = Objects.requireNonNull(catalog.findParent(scan.table()), "parent");
    List<@Nullable Bytes> suffixes =
        findParentSuffixes(scan.table(), parent, List.copyOf(rangesByIndex.values()));
    List<TableCursor.Pending> pending = new ArrayList<>();
    int position = 0;
    for (Map.Entry<Integer, IndexRange> entry : rangesByIndex.entrySet()) {
      addPending(scan.index(), entry.getKey(), entry.getValue(), suffixes.get(position++), pending);
    }
    return pending;
  }

  public KeyHints getHints() {
    return hints;
  }

  private static void addPending(
      IndexDescriptor index,
      int rangeIndex,
      IndexRange range,
      @Nullable Bytes parentSuffix,
      List<TableCursor.Pending> pending) {
    Span span = parentSuffix == null ? null : IndexKeys.encodeRange(index, parentSuffix, range);
    if (span != null) {
      boolean isPoint = index.unique() && range.values().size() == index.columns().size();
      pending.add(new TableCursor.Pending(rangeIndex, span, isPoint));
    }
  }

  /** Returns the parent table if each of {@code ranges} begins with its primary key, or null. */
  private @Nullable TableDescriptor findRestrictedParent(TableScan scan, List<IndexRange> ranges) {
    boolean hasValues = !ranges.isEmpty() && !ranges.getFirst().values().isEmpty();
    boolean isRestricted = hasValues && scan.index().requiredEqualityColumns() > 0;
    return isRestricted ? catalog.findParent(scan.table()) : null;
  }

  /** Returns the suffix of each range's parent row, or null if that row is known to be absent. */
  private List<@Nullable Bytes> findParentSuffixes(
      TableDescriptor table, TableDescriptor parent, List<IndexRange> ranges) {
    List<List<Object>> keys =
        ranges.stream()
            .map(range -> range.values().subList(0, parent.primaryKey().size()))
            .toList();
    if (parent.isKeyedByPrimaryKey()) {
      return keys.stream().map(key -> KeyCodec.encode(key.toArray())).toList();
    }
    List<@Nullable Bytes> suffixes = findSuffixes(parent, parent.primaryKey(), keys);
    for (int index = 0; mayHaveOrphans(table) && index < keys.size(); index++) {
      if (suffixes.get(index) == null) {
        suffixes.set(index, OrphanPaths.encodeSuffix(catalog, parent, keys.get(index)));
      }
    }
    return suffixes;
  }

  /**
   * Looks up the keys in {@code ranges} that had no right hint. If the index is unreachable, the
   * rows in this site supply the hints; they cannot prove that a key is absent.
   */
  private List<TableCursor.Pending> resolveStaleMisses(
      KvSnapshot snapshot,
      TableScan scan,
      List<TableCursor.Pending> ranges,
      List<TableCursor.Match> matches) {
    if (ranges.isEmpty() || !ranges.stream().allMatch(TableCursor.Pending::isPoint)) {
      return ranges;
    }
    List<ReadResult> entries;
    try {
      entries =
          read(
              ranges.stream()
                  .<ReadRequest>map(range -> new ReadRequest.Get(range.span().start()))
                  .toList(),
              false);
    } catch (GroupUnavailableException unavailable) {
      hints.loadFromRows(
          scan.index().keySpaceId(),
          new SiteHintLoader(this, snapshot, scan.table(), scan.index())::scanRows);
      if (!readHintedRows(scan, ranges, matches).isEmpty()) {
        throw unavailable;
      }
      return List.of();
    }
    List<TableCursor.Pending> present = new ArrayList<>();
    for (int position = 0; position < entries.size(); position++) {
      for (KeyValue entry : entries.get(position).rows()) {
        hints.recordSuffix(entry.key(), entry.value());
        present.add(ranges.get(position));
      }
    }
    return readHintedRows(scan, present, matches);
  }

  /** As {@link #findParentSuffixes}, but reads only the parents that are not known or hinted. */
  private List<@Nullable Bytes> predictParentSuffixes(
      TableDescriptor table,
      TableDescriptor parent,
      List<IndexRange> ranges,
      Map<Bytes, Bytes> knownSuffixes,
      HintedParents hintedParents) {
    List<@Nullable Bytes> suffixes = new ArrayList<>(ranges.size());
    List<Integer> unknownIndexes = new ArrayList<>();
    for (int rangeIndex = 0; rangeIndex < ranges.size(); rangeIndex++) {
      IndexRange range = ranges.get(rangeIndex);
      List<Object> key = range.values().subList(0, parent.primaryKey().size());
      Bytes known = knownSuffixes.get(KeyCodec.encode(key.toArray()));
      Bytes suffix = known == null ? hintedParents.predictSuffix(rangeIndex, range) : known;
      suffixes.add(suffix);
      if (suffix == null) {
        unknownIndexes.add(rangeIndex);
      }
    }
    if (!unknownIndexes.isEmpty()) {
      List<@Nullable Bytes> found =
          findParentSuffixes(table, parent, unknownIndexes.stream().map(ranges::get).toList());
      for (int position = 0; position < found.size(); position++) {
        suffixes.set(unknownIndexes.get(position), found.get(position));
      }
    }
    return suffixes;
  }

  /** Adds the rows whose hints are right to {@code matches}, and returns the other ranges. */
  private List<TableCursor.Pending> readHintedRows(
      TableScan scan, List<TableCursor.Pending> ranges, List<TableCursor.Match> matches) {
    List<TableCursor.Pending> unresolved = new ArrayList<>();
    List<TableCursor.Pending> hinted = new ArrayList<>();
    List<KeyValue> entries = new ArrayList<>();
    Iterator<@Nullable Bytes> suffixes =
        hints.resolveSuffixes(TableCursor.listPointKeys(ranges)).iterator();
    for (TableCursor.Pending range : ranges) {
      Bytes suffix = range.isPoint() ? suffixes.next() : null;
      if (suffix == null) {
        unresolved.add(range);
      } else {
        hinted.add(range);
        entries.add(new KeyValue(range.span().start(), suffix));
      }
    }
    List<@Nullable Object @Nullable []> rows = readRows(scan.withKeyColumns(), entries, false);
    for (int position = 0; position < hinted.size(); position++) {
      TableCursor.Pending range = hinted.get(position);
      @Nullable Object[] row = position < rows.size() ? rows.get(position) : null;
      if (row != null && scan.hasGlobalKey(row, range.span().start())) {
        matches.add(new TableCursor.Match(range.rangeIndex(), row));
      } else {
        unresolved.add(range);
      }
    }
    return unresolved;
  }

  /** Returns the stored bytes that the large rounds of this reader have returned. */
  public long getFetchedBytes() {
    return fetchedBytes;
  }
}
