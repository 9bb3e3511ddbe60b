package dev.muro.backup.repository;

import dev.muro.catalog.Catalog;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.schema.store.StoredCatalog;
import dev.muro.schema.store.SystemKeys;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the backups of a location as a restore would, and collects what it finds missing. */
final class BackupVerifier {
  private static final int MAX_REPORTED_PROBLEMS = 20;

  private final BackupRepository repository;
  private final LocationObjects objects;
  private final Set<String> intactFileNames = new HashSet<>();
  private final Set<String> problems = new LinkedHashSet<>();

  BackupVerifier(BackupRepository repository, LocationObjects objects) {
    this.repository = repository;
    this.objects = objects;
  }

  /** Returns the number of files, or fails with XX001. */
  int verifyLocation() {
    BackupIndex index = repository.readIndex();
    index.listGaps().forEach(gap -> problems.add(gap.description()));
    Stream.concat(index.snapshots().stream(), index.changes().stream())
        .forEach(this::verifyManifest);
    reportProblems("the backups in " + objects.getLocation() + " are incomplete");
    return intactFileNames.size();
  }

  /** Fails with XX001 unless {@code snapshot} can be restored. */
  void verifySnapshot(ManifestName snapshot) {
    verifyManifest(snapshot);
    reportProblems(
        "the snapshot of %s, which would replace the older ones, cannot be restored"
            .formatted(snapshot.getTime()));
  }

  private void verifyManifest(ManifestName name) {
    collectProblem(
        name,
        () -> {
          for (DataFile file : repository.listFiles(repository.readManifest(name))) {
            if (!intactFileNames.contains(file.name())) {
              collectProblem(name, () -> verifyFile(name, file));
            }
          }
        });
  }

  private void verifyFile(ManifestName manifest, DataFile file) {
    repository.readVersions(
        file,
        version -> {
          if (manifest.isSnapshot()
              && version.key().equals(SystemKeys.CATALOG)
              && version.value() != null
              && StoredCatalog.decode(version.value()).catalog().nextKeySpaceId()
                  == Catalog.RESTORING_KEY_SPACE) {
            throw new MuroException(
                SqlState.DATA_CORRUPTED,
                "the snapshot " + manifest + " was taken during a restore, and has no tables");
          }
        });
    intactFileNames.add(file.name());
  }

  private void collectProblem(ManifestName manifest, Runnable check) {
    try {
      repository.runUnlessExpired(manifest, check);
    } catch (MuroException e) {
      if (e.getSqlState() != SqlState.DATA_CORRUPTED) {
        throw e;
      }
      problems.add(e.getMessage());
    }
  }

  private void reportProblems(String summary) {
    if (!problems.isEmpty()) {
      int omittedCount = problems.size() - MAX_REPORTED_PROBLEMS;
      throw new MuroException(
          SqlState.DATA_CORRUPTED,
          problems.stream()
              .limit(MAX_REPORTED_PROBLEMS)
              .collect(
                  Collectors.joining(
                      "\n  ",
                      summary + ":\n  ",
                      omittedCount > 0 ? "\n  and " + omittedCount + " more" : "")));
    }
  }

  /** Returns the objects beside the manifests and files whose names no backup writes. */
  static List<String> listForeignObjects(LocationObjects objects) {
    return Stream.of(
            ManifestName.SNAPSHOT_DIRECTORY,
            ManifestName.CHANGE_DIRECTORY,
            BackupRepository.DATA_DIRECTORY,
            BackupRepository.VERSION_DIRECTORY)
        .flatMap(directory -> objects.listObjects(directory).stream())
        .filter(
            name ->
                ManifestName.parseName(name).map(ManifestName::toString).stream()
                        .noneMatch(name::equals)
                    && !BackupRepository.isSharedName(name)
                    && !BackupRepository.isVersionName(name))
        .toList();
  }
}
