package dev.muro.server;

import dev.muro.raft.LocalWitness;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each registration as an empty file on tmpfs, which never waits for a disk. Confined to the
 * node loop.
 */
final class SharedMemoryWitness implements LocalWitness {
  private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryWitness.class);
  private static final Path ROOT = Path.of("/dev/shm");

  private final Path directory;
  private final Set<String> inheritedNames = new HashSet<>();

  private SharedMemoryWitness(Path directory) {
    this.directory = directory;
  }

  /** Takes over the registrations of the previous process with these identifiers. Blocking. */
  static LocalWitness open(long hostId, long bootId) {
    SharedMemoryWitness witness =
        new SharedMemoryWitness(ROOT.resolve("muro-%x-%x".formatted(hostId, bootId)));
    try {
      if (!Files.getFileStore(ROOT).type().equals("tmpfs")) {
        throw new IOException(ROOT + " is not a tmpfs");
      }
      if (Files.exists(witness.directory)) {
        witness.restrictDirectory();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(witness.directory)) {
          for (Path file : files) {
            witness.inheritedNames.add(String.valueOf(file.getFileName()));
            Files.delete(file);
          }
        }
        Files.delete(witness.directory);
      }
      return witness;
    } catch (IOException e) {
      LOG.warn("this machine cannot witness recovery tokens: {}", e.toString());
      return NONE;
    }
  }

  /** Fails if another user has created the directory. */
  private void restrictDirectory() throws IOException {
    if (!Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS)
        .equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new IOException(directory + " belongs to another user");
    }
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  @Override
  public boolean tryRegister(long registrationId) {
    try {
      Files.createDirectories(directory);
      restrictDirectory();
      Files.createFile(directory.resolve(Long.toHexString(registrationId)));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public boolean tryRevoke(long registrationId) {
    boolean isDeleted = directory.resolve(Long.toHexString(registrationId)).toFile().delete();
    // This succeeds only for the last registration.
    var _ = directory.toFile().delete();
    return isDeleted;
  }

  @Override
  public boolean isRegistered(long registrationId) {
    return inheritedNames.contains(Long.toHexString(registrationId));
  }
}
