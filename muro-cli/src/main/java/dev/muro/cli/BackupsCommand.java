package dev.muro.cli;

import dev.muro.backup.repository.BackupIndex;
import dev.muro.backup.repository.BackupLocation;
import dev.muro.backup.repository.BackupRepository;
import dev.muro.backup.repository.DataFile;
import dev.muro.backup.repository.Manifest;
import dev.muro.backup.repository.RestoreChain;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
      BackupIndex index = repository.readIndex();
      Set<String> problems = new LinkedHashSet<>();
      for (RestoreChain chain : index.listChains()) {
        try {
          repository.runUnlessExpired(chain.snapshot(), () -> printChain(repository, chain));
        } catch (MuroException e) {
          if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
            throw e;
          }
          problems.add(e.getMessage());
        }
      }
      index.listGaps().forEach(gap -> problems.add(gap.description()));
      if (!problems.isEmpty()) {
        throw new IOException("some times cannot be restored:\n  " + String.join("\n  ", problems));
      }
    }
  }

  private static void printChain(BackupRepository repository, RestoreChain chain) {
    Manifest snapshot = repository.readManifest(chain.snapshot());
    repository.checkPresent(snapshot);
    System.out.printf(
        Locale.ROOT,
        "%s: cluster %016x, %,d bytes%n",
        chain,
        snapshot.clusterId(),
        repository.listFiles(snapshot).stream().mapToLong(DataFile::byteCount).sum());
  }

  @Command(name = "verify", description = "Read and check every file that a restore can need.")
  void verifyBackups(@Mixin Source source) throws IOException {
    try (BackupRepository repository = source.openRepository()) {
      repository
          .listForeignObjects()
          .forEach(name -> System.err.println("warning: " + name + " belongs to no backup"));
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
          OffsetDateTime time,
      @Option(
              names = "--retired-cluster",
              paramLabel = "ID",
              description = "Also delete this cluster's newest snapshot. Can be repeated.")
          @Nullable List<String> retiredClusters)
      throws IOException {
    Set<Long> retiredClusterIds =
        Stream.ofNullable(retiredClusters)
            .flatMap(List::stream)
            .map(BackupLocation::parseClusterId)
            .collect(Collectors.toSet());
    try (BackupRepository repository = source.openRepository()) {
      System.out.println(
          "Deleted "
              + repository.expireBackups(
                  TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time)),
                  retiredClusterIds)
              + " snapshots.");
    }
  }
}
