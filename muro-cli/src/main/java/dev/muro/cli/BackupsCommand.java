package dev.muro.cli;

import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.RestoreChain;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backups",
    description = "List, verify or expire the backups of a location. Needs no cluster.")
final class BackupsCommand {
  @Mixin HelpOption help = new HelpOption();

  /** The options of all subcommands. */
  static final class Source {
    @Mixin HelpOption help = new HelpOption();
    @Mixin BackupSecrets secrets = new BackupSecrets();

    @Option(
        names = "--from",
        required = true,
        paramLabel = "PATH",
        description = "A directory or an s3:// URL.")
    String path = "";

    BackupRepository openRepository() throws IOException {
      BackupRepository repository = new BackupRepository(secrets.resolveLocation(path));
      if (repository.listSnapshots().isEmpty()) {
        repository.close();
        throw new IOException(path + " has no complete backup");
      }
      return repository;
    }
  }

  @Command(name = "list", description = "Print each snapshot, and the times that it can restore.")
  void listBackups(@Mixin Source source) throws IOException {
    try (BackupRepository repository = source.openRepository()) {
      for (RestoreChain chain : repository.listChains()) {
        System.out.printf(
            Locale.ROOT,
            "%s: cluster %016x, %,d bytes%n",
            chain,
            chain.snapshot().clusterId(),
            repository.listFiles(repository.readManifest(chain.snapshot())).stream()
                .mapToLong(DataFile::byteCount)
                .sum());
      }
    }
  }

  @Command(name = "verify", description = "Read and check every file that a restore can need.")
  void verifyBackups(@Mixin Source source) throws IOException {
    try (BackupRepository repository = source.openRepository()) {
      System.out.println("All " + repository.verifyFiles() + " files are intact.");
    }
  }

  @Command(name = "expire", description = "Delete what only restores to earlier times need.")
  void expireBackups(
      @Mixin Source source,
      @Option(
              names = "--before",
              required = true,
              paramLabel = "TIMESTAMP",
              description = "ISO 8601 with an offset.")
          OffsetDateTime time)
      throws IOException {
    try (BackupRepository repository = source.openRepository()) {
      System.out.println(
          "Deleted "
              + repository.expireBackups(
                  TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time)))
              + " snapshots.");
    }
  }
}
