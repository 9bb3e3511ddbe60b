package dev.muro.catalog;

/**
 * The form of a table that readers do not use during an online rewrite: the new one before the
 * switch, and the old one after it. Both forms have their columns at the same indexes, and may
 * share key spaces.
 *
 * @param table its foreign keys name the other tables of the rewrite by their shadows' identifiers
 * @param changesPath whether a row has different suffixes in the two forms, which then share no key
 *     space
 */
public record Shadow(long rewriteId, TableDescriptor table, boolean changesPath, Mode mode) {
  /** What a writer does to the shadow. */
  public enum Mode {
    UNMAINTAINED,
    /** Deletes the entries that its change outdates. */
    DELETE_ONLY,
    /** As {@link #WRITTEN}, and gives an added column its default where it is NULL. */
    FILLED,
    /** Also writes the new entries, and checks the shadow's constraints. */
    WRITTEN
  }

  public boolean isWritten() {
    return mode == Mode.FILLED || mode == Mode.WRITTEN;
  }

  Shadow withTable(TableDescriptor newTable) {
    return new Shadow(rewriteId, newTable, changesPath, mode);
  }
}
