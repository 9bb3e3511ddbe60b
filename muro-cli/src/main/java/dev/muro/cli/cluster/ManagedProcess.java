package dev.muro.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A background process, {@code muro <subcommand> --config <directory>/config.json}. Its pid file
 * and log are in {@code directory} too.
 */
record ManagedProcess(String name, Path directory, String subcommand) {
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
  private static final int LOG_TAIL_LINE_COUNT = 20;

  Path getConfigFile() {
    return directory.resolve("config.json");
  }

  Path getLogFile() {
    return directory.resolve(subcommand + ".log");
  }

  /** Holds the cores that the process is pinned to, if it exists. */
  Path getCoresFile() {
    return directory.resolve("cores");
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  /** Returns the pid of the most recent start, or 0. */
  long readPid() {
    try {
      String text = Files.exists(getPidFile()) ? Files.readString(getPidFile()).strip() : "";
      return text.isEmpty() ? 0 : Long.parseLong(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the live process. The command line is checked because a pid may have been reused. */
  private Optional<ProcessHandle> findHandle() {
    String configFile = getConfigFile().toString();
    return ProcessHandle.of(readPid())
        .filter(handle -> handle.info().commandLine().orElse("").endsWith(configFile));
  }

  ProcessState getState() {
    return findHandle()
        .map(handle -> isPaused(handle.pid()) ? ProcessState.PAUSED : ProcessState.RUNNING)
        .orElse(ProcessState.STOPPED);
  }

  private static boolean isPaused(long pid) {
    try {
      return Files.readString(Path.of("/proc", Long.toString(pid), "status")).contains("State:\tT");
    } catch (IOException _) {
      // The process has just ended, or this system has no /proc.
      return false;
    }
  }

  /**
   * Starts the JVM.
   *
   * @param detached whether it gets its own session, so that the terminal's signals do not reach it
   */
  Process start(List<String> jvmOptions, Path classPathArgumentFile, boolean detached)
      throws IOException {
    Process process = spawnProcess(jvmOptions, classPathArgumentFile, detached);
    Files.writeString(getPidFile(), process.pid() + "\n");
    return process;
  }

  /** Starts a JVM that writes its pid file itself, in case this process is killed at once. */
  Process spawnProcess(List<String> jvmOptions, Path classPathArgumentFile, boolean detached)
      throws IOException {
    // RocksDB and Netty unpack native libraries, which a killed process leaves behind.
    Path temporaryDirectory = directory.resolve("tmp");
    ClusterDirectory.deleteRecursively(temporaryDirectory);
    Files.createDirectories(temporaryDirectory);
    List<String> command = new ArrayList<>();
    if (detached && isOnSearchPath("setsid")) {
      command.add("setsid");
    }
    command.addAll(List.of("sh", "-c", "echo $$ > pid.new && mv pid.new pid && exec \"$@\"", "sh"));
    if (Files.exists(getCoresFile())) {
      command.addAll(List.of("taskset", "-c", Files.readString(getCoresFile())));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // bin/muro has chosen a directory from which native libraries can be loaded.
    command.add("-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"));
    command.addAll(jvmOptions);
    command.add("-Djava.io.tmpdir=" + temporaryDirectory);
    command.add("@" + classPathArgumentFile);
    command.addAll(
        List.of("dev.muro.cli.Main", subcommand, "--config", getConfigFile().toString()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    // By default glibc keeps 8 arenas per core of the machine, each holding freed memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    // Huge pages for RocksDB's block cache and memtables (glibc 2.35).
    builder.environment().putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
    return builder.start();
  }

  /** Fails if {@code process}, the result of {@link #start}, has exited. */
  void requireAlive(Process process) throws IOException {
    if (!process.isAlive()) {
      throw createFailure("exited with status " + process.exitValue());
    }
  }

  private static boolean isOnSearchPath(String program) {
    return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
        .anyMatch(entry -> Files.isExecutable(Path.of(entry, program)));
  }

  /** Sends {@code signal}, such as STOP, and returns false if the process is not running. */
  boolean sendSignal(String signal) throws IOException, InterruptedException {
    Optional<ProcessHandle> handle = findHandle();
    return handle.isPresent()
        && new ProcessBuilder("sh", "-c", "kill -" + signal + " " + handle.get().pid())
                .start()
                .waitFor()
            == 0;
  }

  /** Sends SIGTERM, without waiting. */
  void requestStop() throws IOException, InterruptedException {
    if (getState() == ProcessState.PAUSED) {
      sendSignal("CONT");
    }
    findHandle().ifPresent(ProcessHandle::destroy);
  }

  /** Kills {@code processes} at once with SIGKILL and waits until they have ended. */
  static void killAll(List<ManagedProcess> processes) throws IOException, InterruptedException {
    processes.forEach(process -> process.findHandle().ifPresent(ProcessHandle::destroyForcibly));
    if (!waitForExit(processes, KILL_TIMEOUT)) {
      throw new IOException(
          "a process is still running " + KILL_TIMEOUT.toSeconds() + " s after SIGKILL");
    }
  }

  static boolean waitForExit(List<ManagedProcess> processes, Duration timeout)
      throws IOException, InterruptedException {
    return Deadline.after(timeout)
        .waitUntil(() -> processes.stream().allMatch(process -> process.findHandle().isEmpty()));
  }

  /** Returns an error that has {@code problem}, the log's path and its last lines. */
  IOException createFailure(String problem) throws IOException {
    List<String> lines =
        new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
    List<String> tail =
        lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
    return new IOException(
        "%s %s. End of %s:%n%s".formatted(name, problem, getLogFile(), String.join("\n", tail)));
  }
}
