package dev.muro.common;

import java.io.IOException;
import java.util.List;

/**
 * A flat directory of files. Calls block, so after start-up they belong in {@link
 * EventLoop#offload}. Creating, renaming and deleting are durable on return; content is durable
 * after {@link DiskFile#sync}.
 */
public interface Disk {
  /** Opens a file for reading and writing, and creates it if it is absent. */
  DiskFile open(String name) throws IOException;

  /** Returns the file names in ascending order. */
  List<String> list() throws IOException;

  /** Deletes the file if it exists. */
  void delete(String name) throws IOException;

  /** Renames atomically, and replaces a file named {@code targetName}. */
  void rename(String sourceName, String targetName) throws IOException;

  /** Measures the space that is left on the file system. */
  DiskSpace measureSpace() throws IOException;

  /** Returns whether so much is free that optional data may stay without the space becoming low. */
  default boolean hasSpareSpace() throws IOException {
    return measureSpareBytes() >= 0;
  }

  /** Measures {@link DiskSpace#computeSpareBytes}. */
  long measureSpareBytes() throws IOException;
}
