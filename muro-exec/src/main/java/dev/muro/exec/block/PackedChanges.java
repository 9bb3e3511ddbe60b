package dev.muro.exec.block;

import dev.muro.common.Bytes;
import dev.muro.common.BytesReader;
import dev.muro.common.BytesWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of one block, in the order in which they were added. They wait for many seconds, so
 * they share one array: as objects, they were two thirds of a busy leader's old generation. Not
 * thread-safe.
 */
final class PackedChanges {
  private BytesWriter encoded = new BytesWriter(0);
  private int changeCount;

  void addChange(Change change) {
    Bytes entry = change.storedEntry();
    encoded.writeVarLong(change.sequence()).writeBytes(change.key()).writeBoolean(entry != null);
    if (entry != null) {
      encoded.writeBytes(entry);
    }
    changeCount++;
  }

  int size() {
    return changeCount;
  }

  List<Change> copyChanges() {
    List<Change> changes = new ArrayList<>(changeCount);
    BytesReader reader = new BytesReader(Bytes.wrap(encoded.getBuffer()));
    while (changes.size() < changeCount) {
      long sequence = reader.readVarLong();
      Bytes key = reader.readBytes();
      changes.add(new Change(key, reader.readBoolean() ? reader.readBytes() : null, sequence));
    }
    return changes;
  }

  /** Appends all changes to {@code target}, and removes them here. */
  void moveChanges(ChangeList target) {
    copyChanges().forEach(target::addChange);
    encoded = new BytesWriter(0);
    changeCount = 0;
  }
}
