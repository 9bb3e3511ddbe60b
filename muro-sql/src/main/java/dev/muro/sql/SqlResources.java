package dev.muro.sql;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Reads the SQL texts that are packaged with the classes. */
public final class SqlResources {
  private SqlResources() {}

  /** Returns the resource {@code name} in the package of {@code owner}. */
  public static String readText(Class<?> owner, String name) {
    try (InputStream input = requireNonNull(owner.getResourceAsStream(name), name)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
