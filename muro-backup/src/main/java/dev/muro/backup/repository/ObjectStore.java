package dev.muro.backup.repository;

import java.io.IOException;
import java.util.List;

/**
 * Named byte arrays. A name is a directory, a slash and a file name. Thread-safe; every method
 * blocks.
 */
interface ObjectStore extends AutoCloseable {
  /** Creates the location. All other methods fail if it is missing, and never create it. */
  default void createLocation() throws IOException {}

  /** Stores {@code content} atomically and durably. */
  void writeObject(String name, byte[] content) throws IOException;

  /** Throws {@link java.nio.file.NoSuchFileException} if the object is absent. */
  byte[] readObject(String name) throws IOException;

  boolean containsObject(String name) throws IOException;

  /**
   * Returns the sorted names in {@code directory}, which ends with a slash, whose file names are
   * above {@code afterFileName}.
   */
  List<String> listObjects(String directory, String afterFileName) throws IOException;

  /** Does nothing if the object is absent. */
  void deleteObject(String name) throws IOException;

  /** Deletes what the writes of crashed processes have left. */
  default void deletePartialObjects() throws IOException {}

  @Override
  default void close() {}
}
