package dev.muro.testpg;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An empty PostgreSQL server on a loopback port, with the locale C.UTF-8, UTC, and a user and a
 * database named {@code muro} that need no password. Closing it deletes its data.
 */
public final class PostgresServer implements AutoCloseable {

  private static final String HOST = "127.0.0.1";
  private static final String UNPRIVILEGED_USER = "nobody";
  private static final boolean IS_ROOT = System.getProperty("user.name").equals("root");
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final int port;

  private PostgresServer(Path directory, int port) {
    this.directory = directory;
    this.port = port;
  }

  /** Returns the path of a program such as {@code psql} or {@code pgbench}. */
  public static Path locateProgram(String name) {
    return findBinDirectory()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "PostgreSQL not found: run bin/test, or set MURO_POSTGRES_BIN to the directory of initdb"))
        .resolve(name);
  }

  /** Creates and starts a server. It accepts connections on return. */
  public static PostgresServer start() throws IOException {
    Path directory = Files.createTempDirectory("muro-postgres");
    if (IS_ROOT) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName(UNPRIVILEGED_USER));
    }
    PostgresServer server = new PostgresServer(directory, findFreePort());
    server.runProgram(
        "initdb",
        "--username=muro",
        "--auth=trust",
        "--locale=C.UTF-8",
        "--encoding=UTF8",
        "--no-sync");
    String options =
        "-p %d -h %s -k '' -c wal_level=logical -c fsync=off -c timezone=UTC -c jit=off"
            .formatted(server.port, HOST);
    server.runProgram("pg_ctl", "start", "--wait", "--log=server.log", "--options=" + options);
    server.runProgram(
        "createdb", "--host=" + HOST, "--port=" + server.port, "--username=muro", "muro");
    return server;
  }

  public int getPort() {
    return port;
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + HOST + ":" + port + "/muro", "muro", "");
  }

  @Override
  public void close() throws IOException {
    runProgram("pg_ctl", "stop", "--wait", "--mode=immediate");
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  /** {@code bin/test} sets the variable; Debian's directories serve a plain Maven run. */
  private static Optional<Path> findBinDirectory() {
    return Stream.concat(
            Stream.ofNullable(System.getenv("MURO_POSTGRES_BIN")),
            IntStream.range(15, 30).mapToObj(version -> "/usr/lib/postgresql/" + version + "/bin"))
        .map(Path::of)
        .filter(candidate -> Files.isExecutable(candidate.resolve("initdb")))
        .findFirst();
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      return socket.getLocalPort();
    }
  }

  private void runProgram(String name, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (IS_ROOT) {
      // PostgreSQL refuses to run as root.
      command.addAll(
          List.of("setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=65534", "--clear-groups"));
    }
    command.add(locateProgram(name).toString());
    command.addAll(List.of(arguments));
    Path log = directory.resolve(name + ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().put("PGDATA", directory.resolve("data").toString());
    Process process = builder.start();
    try {
      if (!process.waitFor(COMMAND_TIMEOUT) || process.exitValue() != 0) {
        process.destroy();
        throw new IOException(command + " failed: " + Files.readString(log));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for " + command, e);
    }
  }
}
