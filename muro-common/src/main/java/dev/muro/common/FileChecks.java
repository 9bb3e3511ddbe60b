package dev.muro.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.Predicate;

/**
 * Predicates on paths that throw unless the answer is known. Those of {@link Files} return false
 * after any error, so an unreadable file counts as absent.
 */
public final class FileChecks {
  private FileChecks() {}

  public static boolean exists(Path path) throws IOException {
    return testAttributes(path, _ -> true);
  }

  public static boolean isDirectory(Path path) throws IOException {
    return testAttributes(path, BasicFileAttributes::isDirectory);
  }

  public static boolean isRegularFile(Path path) throws IOException {
    return testAttributes(path, BasicFileAttributes::isRegularFile);
  }

  private static boolean testAttributes(Path path, Predicate<BasicFileAttributes> predicate)
      throws IOException {
    try {
      return predicate.test(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
