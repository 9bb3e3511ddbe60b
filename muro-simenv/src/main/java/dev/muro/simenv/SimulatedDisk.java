package dev.muro.simenv;

import dev.muro.common.Bytes;
import dev.muro.common.Disk;
import dev.muro.common.DiskFile;
import dev.muro.common.DiskFullException;
import dev.muro.common.DiskSpace;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A disk in memory that knows which writes are synced. */
public final class SimulatedDisk implements Disk {
  /** The synced content of every file at one moment. */
  public record Snapshot(Map<String, Bytes> files) {}

  private sealed interface Change {}

  private record Write(int position, Bytes data) implements Change {}

  private record Truncation(int size) implements Change {}

  private final RandomGenerator random;
  private final Map<String, SimulatedFile> files = new TreeMap<>();
  private boolean powerFailing;
  private boolean powerLost;
  private DiskSpace reportedSpace = DiskSpace.AVAILABLE;
  private long spareBytes = 1L << 40;
  private boolean full;
  private int syncCountUntilFailure;

  SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  @Override
  public DiskFile open(String name) throws IOException {
    checkPower();
    return files.computeIfAbsent(name, _ -> new SimulatedFile(Bytes.EMPTY));
  }

  @Override
  public List<String> list() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void delete(String name) throws IOException {
    checkPower();
    files.remove(name);
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    checkPower();
    SimulatedFile file = files.remove(sourceName);
    if (file == null) {
      throw new NoSuchFileException(sourceName);
    }
    files.put(targetName, file);
  }

  @Override
  public DiskSpace measureSpace() {
    return reportedSpace;
  }

  @Override
  public long measureSpareBytes() {
    return reportedSpace == DiskSpace.AVAILABLE ? spareBytes : -1;
  }

  /** Sets the result of {@link #measureSpareBytes} while the reported space is available. */
  public void setSpareBytes(long byteCount) {
    spareBytes = byteCount;
  }

  /** Sets the result of {@link #measureSpace}. It does not affect writes. */
  public void setReportedSpace(DiskSpace space) {
    reportedSpace = space;
  }

  /** While {@code full}, a write stores half of its bytes and throws {@link DiskFullException}. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /**
   * Makes the sync after the next {@code successCount} fail. As on Linux, its writes stay readable,
   * and no later sync makes them durable.
   */
  public void failSyncAfter(int successCount) {
    syncCountUntilFailure = successCount + 1;
  }

  public Snapshot takeSnapshot() {
    Map<String, Bytes> contents = new TreeMap<>();
    files.forEach((name, file) -> contents.put(name, file.durable.toBytes()));
    return new Snapshot(contents);
  }

  /** Rolls the disk back. The node must be stopped. */
  public void restoreSnapshot(Snapshot snapshot) {
    files.clear();
    snapshot.files().forEach((name, content) -> files.put(name, new SimulatedFile(content)));
  }

  /** Loses power before {@code work}, or at one of its syncs, or just after it. */
  void crashDuring(Runnable work) {
    powerFailing = true;
    if (random.nextBoolean()) {
      work.run();
    }
    powerFailing = false;
    powerLost = false;
    files.replaceAll((_, file) -> new SimulatedFile(file.drawContentAfterCrash()));
  }

  private void checkPower() throws IOException {
    if (powerLost) {
      throw new IOException("the simulated disk lost power");
    }
  }

  private static final class Content {
    /** Zero from {@code size} on. */
    private byte[] data;

    private int size;

    Content(Bytes initial) {
      data = initial.toByteArray();
      size = data.length;
    }

    void applyChange(Change change) {
      switch (change) {
        case Write(int position, Bytes written) -> {
          size = Math.max(size, position + written.length());
          if (size > data.length) {
            data = Arrays.copyOf(data, Math.max(size, data.length * 2));
          }
          System.arraycopy(written.unwrap(), 0, data, position, written.length());
        }
        case Truncation(int newSize) -> {
          if (newSize < size) {
            Arrays.fill(data, newSize, size, (byte) 0);
            size = newSize;
          }
        }
      }
    }

    Bytes toBytes() {
      return Bytes.wrap(Arrays.copyOf(data, size));
    }
  }

  private final class SimulatedFile implements DiskFile {
    private final Content visible;
    private final Content durable;
    private final List<Change> unsyncedChanges = new ArrayList<>();

    SimulatedFile(Bytes content) {
      visible = new Content(content);
      durable = new Content(content);
    }

    @Override
    public long size() {
      return visible.size;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      if (!target.hasRemaining()) {
        return;
      }
      if (position + target.remaining() > visible.size) {
        throw new EOFException(
            target.remaining() + " bytes at " + position + " exceed the size " + visible.size);
      }
      target.put(visible.data, (int) position, target.remaining());
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      byte[] data = new byte[full ? source.remaining() / 2 : source.remaining()];
      source.get(data);
      addChange(new Write(Math.toIntExact(position), Bytes.wrap(data)));
      if (full) {
        throw new DiskFullException("the simulated disk is full");
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      addChange(new Truncation(Math.toIntExact(size)));
    }

    private void addChange(Change change) throws IOException {
      checkPower();
      visible.applyChange(change);
      unsyncedChanges.add(change);
    }

    @Override
    public void sync() throws IOException {
      powerLost |= powerFailing && random.nextInt(4) > 0;
      checkPower();
      if (syncCountUntilFailure > 0 && --syncCountUntilFailure == 0) {
        unsyncedChanges.clear();
        throw new IOException("the simulated sync failed");
      }
      unsyncedChanges.forEach(durable::applyChange);
      unsyncedChanges.clear();
    }

    @Override
    public void close() {}

    /**
     * Each unsynced change is kept, dropped or torn by itself, as a disk that reorders writes
     * allows.
     */
    Bytes drawContentAfterCrash() {
      for (Change change : unsyncedChanges) {
        int outcome = random.nextInt(3);
        if (outcome == 0) {
          durable.applyChange(change);
        } else if (outcome == 1 && change instanceof Write(int position, Bytes data)) {
          int cut = random.nextInt(data.length() + 1);
          durable.applyChange(
              random.nextBoolean()
                  ? new Write(position, data.slice(0, cut))
                  : new Write(position + cut, data.slice(cut, data.length())));
        }
      }
      return durable.toBytes();
    }
  }
}
