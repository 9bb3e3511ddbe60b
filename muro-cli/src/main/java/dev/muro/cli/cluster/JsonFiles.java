package dev.muro.cli.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Reads and writes records as JSON files with snake_case names. */
public final class JsonFiles {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT);

  private JsonFiles() {}

  /** Reads {@code file}. An unknown field is an error. */
  public static <T> T read(Path file, Class<T> type) throws IOException {
    try {
      return JSON.readValue(file.toFile(), type);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not valid: " + e.getOriginalMessage(), e);
    }
  }

  /** Replaces {@code file} atomically, with mode 0600 because it may contain a password. */
  public static void write(Path file, Object value) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporaryFile);
    Files.createFile(
        temporaryFile,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(
        temporaryFile,
        JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n",
        StandardOpenOption.WRITE,
        StandardOpenOption.SYNC);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
