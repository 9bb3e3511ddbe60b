package dev.muro.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/** Runs other programs to their end. */
public final class Programs {
  private Programs() {}

  /** Returns the output of {@code command}, and fails with that output unless it exits with 0. */
  public static String runProgram(List<String> command, Map<String, String> environment)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectInput(new File("/dev/null")).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(
          "%s exited with status %d:%n%s"
              .formatted(String.join(" ", command), process.exitValue(), output));
    }
    return output;
  }
}
