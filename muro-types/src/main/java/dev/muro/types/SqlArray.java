package dev.muro.types;

import static java.util.Objects.requireNonNull;

import dev.muro.common.CancellationScope;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.common.resource.HeapGuard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable one-dimensional array, or the fields of a record or of a composite value. */
public final class SqlArray implements Comparable<SqlArray> {
  public static final SqlArray EMPTY = of(List.of());

  /** Bounds the heap that one array can take. */
  public static final int MAX_LENGTH = 4 * 1024 * 1024;

  private static final long ELEMENT_HEAP_BYTES = 32;

  /** The encoded elements, a buffer that doubles, and the result. */
  private static final int ENCODING_COPY_COUNT = 4;

  private static final int MAX_LINEAR_SEARCH_LENGTH = 8;

  private final List<@Nullable Object> elements;
  private final boolean isVector;
  private final boolean isZeroBased;

  /** Present in a {@link TypeKind#COMPOSITE} value, whose output formats need no type. */
  private final @Nullable List<String> fieldNames;

  /** Built on demand. Threads race benignly, because every thread builds an equal set. */
  private volatile @Nullable Set<@Nullable Object> equalityKeys;

  private SqlArray(
      Collection<? extends @Nullable Object> elements,
      boolean isVector,
      boolean isZeroBased,
      @Nullable List<String> fieldNames) {
    this.fieldNames = fieldNames;
    checkLength(elements.size());
    HeapGuard.PROCESS.checkRoomFor(elements.size() * ELEMENT_HEAP_BYTES);
    this.elements = Collections.unmodifiableList(new ArrayList<@Nullable Object>(elements));
    this.isVector = isVector;
    this.isZeroBased = isZeroBased;
  }

  /** Returns an array of a copy of {@code elements}. */
  public static SqlArray of(Collection<? extends @Nullable Object> elements) {
    return new SqlArray(elements, false, false, null);
  }

  /** Returns the composite value with {@code fieldNames} and a copy of {@code values}. */
  public static SqlArray of(
      List<String> fieldNames, Collection<? extends @Nullable Object> values) {
    return new SqlArray(values, false, false, fieldNames);
  }

  /** Returns an int2vector or oidvector if {@code isVector}, and otherwise an array. */
  public static SqlArray of(Collection<? extends @Nullable Object> elements, boolean isVector) {
    return new SqlArray(elements, isVector, false, null);
  }

  /** Returns an array whose first subscript is {@code lowerBound}, which is 0 or 1. */
  public static SqlArray ofLowerBound(
      int lowerBound, Collection<? extends @Nullable Object> elements) {
    return new SqlArray(elements, false, lowerBound == 0 && !elements.isEmpty(), null);
  }

  /** Fails with 54000 if {@code length} exceeds {@link #MAX_LENGTH}. */
  public static void checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "array size exceeds the maximum allowed (" + MAX_LENGTH + ")");
    }
  }

  /** Appends to the {@code elements} of a future array, or fails with 54000 or 53200. */
  public static <T extends @Nullable Object> void addElement(
      List<T> elements, @Nullable T element) {
    CancellationScope.checkCancellation();
    elements.add(element);
    checkLength(elements.size());
    HeapGuard.PROCESS.checkGrowth(elements.size());
    HeapGuard.PROCESS.checkRoomFor(Values.estimateHeapBytes(element));
  }

  /**
   * Fails with 53200 unless the heap has room to encode this array. Its elements can share one
   * value, which an encoding repeats.
   */
  public void checkRoomToEncode() {
    long contentBytes = 0;
    for (Object element : elements) {
      contentBytes += Math.max(Long.BYTES, Values.estimateHeapBytes(element) - ELEMENT_HEAP_BYTES);
    }
    HeapGuard.PROCESS.checkRoomFor(ENCODING_COPY_COUNT * contentBytes);
  }

  /** Creates the error 0A000 for an array of arrays. */
  public static MuroException createMultidimensionalError() {
    return new MuroException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "multidimensional arrays and lower bounds other than 0 and 1 are not supported");
  }

  public List<@Nullable Object> getElements() {
    return elements;
  }

  public boolean isComposite() {
    return fieldNames != null;
  }

  /** Returns the field names of this composite value. */
  public List<String> getFieldNames() {
    return requireNonNull(fieldNames, "fieldNames");
  }

  public int size() {
    return elements.size();
  }

  /** Returns the element at the zero-based {@code index}. */
  public @Nullable Object get(int index) {
    return elements.get(index);
  }

  public boolean isVector() {
    return isVector;
  }

  /** Returns whether this is no vector but starts at 0, as the cast of a vector does. */
  public boolean isZeroBased() {
    return isZeroBased;
  }

  /** Returns the SQL subscript of the first element. */
  public int getLowerBound() {
    return (isVector || isZeroBased) ? 0 : 1;
  }

  /** Applies {@code mapper} to the elements that are not NULL, and keeps the lower bound. */
  public SqlArray mapElements(Function<Object, @Nullable Object> mapper) {
    List<@Nullable Object> mapped = new ArrayList<>(size());
    for (Object element : elements) {
      SqlArray.addElement(mapped, element == null ? null : mapper.apply(element));
    }
    return ofLowerBound(getLowerBound(), mapped);
  }

  /** Returns whether an element is not distinct from {@code value}. */
  public boolean contains(@Nullable Object value) {
    if (size() <= MAX_LINEAR_SEARCH_LENGTH) {
      return elements.stream().anyMatch(element -> Values.areEqual(value, element));
    }
    Set<@Nullable Object> keys = equalityKeys;
    if (keys == null) {
      keys = new HashSet<>(mapElements(Values::toEqualityKey).elements);
      equalityKeys = keys;
    }
    return keys.contains(Values.toEqualityKey(value));
  }

  @Override
  public int compareTo(SqlArray other) {
    for (int index = 0; index < Math.min(size(), other.size()); index++) {
      int order = Values.compare(get(index), other.get(index));
      if (order != 0) {
        return order;
      }
    }
    return size() == other.size()
        ? Boolean.compare(other.isZeroBased, isZeroBased)
        : Integer.compare(size(), other.size());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SqlArray array
        && isVector == array.isVector
        && isZeroBased == array.isZeroBased
        && Objects.equals(fieldNames, array.fieldNames)
        && elements.equals(array.elements);
  }

  @Override
  public int hashCode() {
    return elements.hashCode();
  }

  @Override
  public String toString() {
    return elements.toString();
  }
}
