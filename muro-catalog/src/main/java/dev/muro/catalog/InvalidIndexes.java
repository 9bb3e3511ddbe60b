package dev.muro.catalog;

import java.util.ArrayList;
import java.util.List;

/** Finds and replaces the indexes that are not {@link IndexDescriptor#isValid valid}. */
public final class InvalidIndexes {
  private InvalidIndexes() {}

  public static List<IndexDescriptor> listIndexes(TableDescriptor table) {
    return table.indexes().stream().filter(index -> !index.isValid()).toList();
  }

  /** Gives {@code indexes} of {@code table} new key spaces, which a rewrite must fill. */
  public static Catalog replaceIndexes(
      Catalog catalog, TableDescriptor table, List<IndexDescriptor> indexes) {
    List<IndexDescriptor> result = new ArrayList<>();
    int keySpaceId = catalog.nextKeySpaceId();
    for (IndexDescriptor index : table.indexes()) {
      result.add(indexes.contains(index) ? index.withKeySpace(keySpaceId++) : index);
    }
    return catalog.putTable(table.withIndexes(result));
  }
}
