package dev.muro.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import picocli.CommandLine.IVersionProvider;

/**
 * Answers {@code muro --version} from version.txt, after which bin/package also names the archive.
 */
final class VersionProvider implements IVersionProvider {
  @Override
  public String[] getVersion() throws IOException {
    try (InputStream input = requireNonNull(getClass().getResourceAsStream("version.txt"))) {
      return new String[] {"muro " + new String(input.readAllBytes(), UTF_8).strip()};
    }
  }
}
