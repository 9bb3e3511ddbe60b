package dev.muro.raft.log;

import dev.muro.common.Disk;
import java.io.IOException;

/** An empty file whose name records the number of a segment, so that the segment's loss shows. */
final class SegmentBound {

  private final Disk disk;
  private final String prefix;
  private int number;

  SegmentBound(Disk disk, String prefix) {
    this.disk = disk;
    this.prefix = prefix;
  }

  /** Returns the recorded number, or 0 without a file. */
  int readNumber() throws IOException {
    for (String name : disk.list()) {
      if (name.startsWith(prefix)) {
        number = Math.max(number, Integer.parseInt(name.substring(prefix.length())));
      }
    }
    return number;
  }

  void recordNumber(int newNumber) throws IOException {
    if (newNumber == number) {
      return;
    }
    String name = SegmentStore.formatName(prefix, newNumber);
    String previousName = SegmentStore.formatName(prefix, number);
    if (disk.list().contains(previousName)) {
      disk.rename(previousName, name);
    } else {
      disk.open(name).close();
    }
    number = newNumber;
  }
}
