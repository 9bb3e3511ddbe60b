package dev.muro.catalog;

import dev.muro.common.Bytes;
import dev.muro.common.Span;
import dev.muro.types.KeyCodec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The range partitions of a table. They name runs of its slices, whose column is the partition key,
 * and the table accepts only the rows that belong to one of them.
 */
public record Partitioning(List<Partition> partitions) {
  /** The start of a range from MINVALUE. */
  public static final Bytes MIN_VALUE = Bytes.EMPTY;

  /** The end of a range to MAXVALUE. NULL is above all values, and in no range. */
  public static final Bytes MAX_VALUE = KeyCodec.encode(new Object[] {null});

  /**
   * One partition.
   *
   * @param values in the key format; null for the default partition, which has all other values
   */
  public record Partition(String name, @Nullable Span values) {
    /** Returns the bounds that the slices need for this partition. */
    Stream<Bytes> streamBounds() {
      return values == null
          ? Stream.empty()
          : Stream.of(values.start(), values.end()).filter(bound -> !bound.isEmpty());
    }
  }

  /** Returns the partition of {@code encodedValue}, which is in the key format, or null. */
  public @Nullable Partition findOwner(Bytes encodedValue) {
    Partition fallback = null;
    for (Partition partition : partitions.reversed()) {
      if (partition.values() == null) {
        fallback = partition;
      } else if (partition.values().contains(encodedValue)) {
        return partition;
      }
    }
    return fallback;
  }

  public Optional<Partition> findPartition(String name) {
    return partitions.stream().filter(partition -> partition.name().equals(name)).findFirst();
  }

  public Optional<Partition> findDefault() {
    return partitions.stream().filter(partition -> partition.values() == null).findFirst();
  }

  Partitioning addPartition(Partition partition) {
    return new Partitioning(Stream.concat(partitions.stream(), Stream.of(partition)).toList());
  }

  Partitioning removePartition(Partition partition) {
    return new Partitioning(partitions.stream().filter(other -> !other.equals(partition)).toList());
  }
}
