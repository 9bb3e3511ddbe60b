package dev.muro.table.write;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.CheckConstraint;
import dev.muro.catalog.ColumnDescriptor;
import dev.muro.catalog.ConstraintViolationException;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SliceLocator;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.KeyCodec;
import dev.muro.types.TypeModifiers;
import dev.muro.types.format.TextFormat;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates constraint errors in PostgreSQL's words, which clients parse. */
public record ViolationFactory(Catalog catalog, ZoneId timeZone) {
  private static final int MAX_ROW_VALUE_LENGTH = 64;
  private static final int MAX_KEY_VALUE_LENGTH = 8192;

  MuroException createNotNullViolation(
      TableDescriptor table, ColumnDescriptor column, @Nullable Object[] row) {
    return new ConstraintViolationException(
            SqlState.NOT_NULL_VIOLATION,
            "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                .formatted(column.name(), table.name()),
            describeRow(table, row),
            table.name(),
            column.name())
        .setRow(row);
  }

  public MuroException createCheckViolation(
      TableDescriptor table, CheckConstraint check, @Nullable Object[] row) {
    if (TablePartition.listAll(table).stream()
        .anyMatch(partition -> partition.getName().equals(check.name()))) {
      String message =
          "new row for relation \"%s\" violates partition constraint".formatted(check.name());
      return createPartitionViolation(table, message, row);
    }
    return new ConstraintViolationException(
            SqlState.CHECK_VIOLATION,
            "new row for relation \"%s\" violates check constraint \"%s\""
                .formatted(table.name(), check.name()),
            describeRow(table, row),
            table.name(),
            check.name())
        .setRow(row);
  }

  MuroException createMissingPartitionViolation(TableDescriptor table, @Nullable Object[] row) {
    return createPartitionViolation(
        table, "no partition of relation \"%s\" found for row".formatted(table.name()), row);
  }

  private MuroException createPartitionViolation(
      TableDescriptor table, String message, @Nullable Object[] row) {
    return new ConstraintViolationException(
            SqlState.CHECK_VIOLATION, message, describeRow(table, row), table.name(), "")
        .setRow(row);
  }

  /** Returns {@code error} as the violation of a new constraint by a row that already exists. */
  public static ConstraintViolationException describeStoredRow(ConstraintViolationException error) {
    String subject =
        "\"%s\" of relation \"%s\"".formatted(error.getObjectName(), error.getTableName());
    BiFunction<String, String, ConstraintViolationException> factory =
        (message, detail) ->
            new ConstraintViolationException(
                error.getSqlState(), message, detail, error.getTableName(), error.getObjectName());
    return switch (error.getSqlState()) {
      case NOT_NULL_VIOLATION ->
          factory.apply("column " + subject + " contains null values", error.getDetail());
      case CHECK_VIOLATION ->
          factory.apply(
              "check constraint " + subject + " is violated by some row", error.getDetail());
      case UNIQUE_VIOLATION ->
          factory.apply(
              "could not create unique index \"" + error.getObjectName() + "\"",
              error.getDetail().replaceFirst("already exists\\.$", "is duplicated."));
      default -> error;
    };
  }

  /** Reports that {@code row} references a key that does not exist. */
  public MuroException createMissingKeyViolation(
      TableDescriptor table, ForeignKey key, @Nullable Object[] row) {
    return new ConstraintViolationException(
            SqlState.FOREIGN_KEY_VIOLATION,
            "insert or update on table \"%s\" violates foreign key constraint \"%s\""
                .formatted(table.name(), key.name()),
            "%s is not present in table \"%s\"."
                .formatted(
                    describeKey(table, key.listDeclaredColumns(), row),
                    Schemas.splitName(catalog, catalog.getTable(key.referencedTableId()).name())
                        .name()),
            table.name(),
            key.name())
        .setRow(row);
  }

  /** Reports that {@code source} references the key of {@code removedRow}. */
  public MuroException createReferencedKeyViolation(
      TableDescriptor source, ForeignKey key, @Nullable Object[] removedRow) {
    TableDescriptor target = catalog.getTable(key.referencedTableId());
    return new ConstraintViolationException(
        SqlState.FOREIGN_KEY_VIOLATION,
        "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
            .formatted(target.name(), key.name(), source.name()),
        "%s is still referenced from table \"%s\"."
            .formatted(
                describeKey(target, key.listDeclaredTargets(), removedRow),
                Schemas.splitName(catalog, source.name()).name()),
        source.name(),
        key.name(),
        target.name());
  }

  /** Reports that {@code storedKey}, of an index or of its part in a slice, is a duplicate. */
  public MuroException createUniqueViolation(Bytes storedKey) {
    Bytes key = SliceLocator.toLogicalKey(catalog, storedKey);
    IndexDescriptor index = catalog.findIndex(StorageKeys.getKeySpaceId(key)).orElseThrow();
    TableDescriptor table = catalog.getOwner(index);
    Map<Integer, @Nullable Object> values =
        decodeKey(table, index, KeyCodec.decode(StorageKeys.getSuffix(key)).iterator());
    // Equal clustered keys imply equal primary keys, whichever index enforces those.
    boolean isPrimaryKey = index.kind() == IndexDescriptor.Kind.CLUSTERED;
    String name =
        isPrimaryKey
            ? table.findUniqueIndex(table.primaryKey()).orElseThrow().name()
            : index.name();
    List<Integer> columns = isPrimaryKey ? table.primaryKey() : index.columns();
    List<ColumnDescriptor> keys = index.describeKeys(table);
    return new ConstraintViolationException(
        SqlState.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"" + name + "\"",
        describeKey(columns, column -> keys.get(index.columns().indexOf(column)), values::get)
            + " already exists.",
        table.name(),
        name);
  }

  /**
   * Returns the XX001 error for the row of {@code table} whose stored value at {@code key} is
   * empty.
   */
  public MuroException createEmptyRowError(TableDescriptor table, Bytes key) {
    return new MuroException(
        SqlState.DATA_CORRUPTED,
        "a stored row of table \"%s\" is empty: %s"
            .formatted(
                table.name(),
                describeKey(table, table.primaryKey(), decodeKeyColumns(table, key))));
  }

  /** Returns the row with the storage key {@code key}, whose columns outside that key are NULL. */
  public @Nullable Object[] decodeKeyColumns(TableDescriptor table, Bytes key) {
    @Nullable Object[] row = new Object[table.columns().size()];
    decodeKey(
            table,
            table.getClusteredIndex(),
            KeyCodec.decode(StorageKeys.getSuffix(key)).iterator())
        .forEach((column, value) -> row[column] = value);
    return row;
  }

  /**
   * Returns the value of each of the columns of {@code index}, from the {@code values} of a suffix.
   */
  private Map<Integer, @Nullable Object> decodeKey(
      TableDescriptor table, IndexDescriptor index, Iterator<@Nullable Object> values) {
    Map<Integer, @Nullable Object> row = new HashMap<>();
    ForeignKey parentKey = table.parentKey();
    if (parentKey != null && index.requiredEqualityColumns() > 0) {
      TableDescriptor parent = catalog.getTable(parentKey.referencedTableId());
      Map<Integer, @Nullable Object> parentRow =
          decodeKey(parent, parent.getClusteredIndex(), values);
      for (int position = 0; position < parentKey.columns().size(); position++) {
        row.put(
            parentKey.columns().get(position),
            parentRow.get(parentKey.referencedColumns().get(position)));
      }
    }
    List<ColumnDescriptor> keys = index.describeKeys(table);
    for (int position = index.requiredEqualityColumns(); position < keys.size(); position++) {
      Object value = values.next();
      // A key has neither the scale of a numeric nor the padding of a char.
      row.put(
          index.columns().get(position),
          value == null ? null : TypeModifiers.apply(value, keys.get(position).type(), false));
    }
    return row;
  }

  private String describeRow(TableDescriptor table, @Nullable Object[] row) {
    return IntStream.range(0, table.columns().size())
        .filter(column -> !table.columns().get(column).hidden())
        .mapToObj(column -> formatValue(row[column], MAX_ROW_VALUE_LENGTH))
        .collect(Collectors.joining(", ", "Failing row contains (", ")."));
  }

  private String describeKey(TableDescriptor table, List<Integer> columns, @Nullable Object[] row) {
    return describeKey(columns, table.columns()::get, column -> row[column]);
  }

  private String describeKey(
      List<Integer> columns,
      IntFunction<ColumnDescriptor> descriptors,
      IntFunction<@Nullable Object> values) {
    return "Key (%s)=(%s)"
        .formatted(
            String.join(
                ", ", columns.stream().map(column -> descriptors.apply(column).name()).toList()),
            String.join(
                ", ",
                columns.stream()
                    .map(column -> formatValue(values.apply(column), MAX_KEY_VALUE_LENGTH))
                    .toList()));
  }

  private String formatValue(@Nullable Object value, int maxLength) {
    String text = value == null ? "null" : TextFormat.format(value, timeZone);
    return text.codePointCount(0, text.length()) > maxLength
        ? text.substring(0, text.offsetByCodePoints(0, maxLength)) + "..."
        : text;
  }
}
