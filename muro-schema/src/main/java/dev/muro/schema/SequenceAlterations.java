package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.schema.sequence.SequenceAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The sequences that one transaction has altered. As in PostgreSQL, undoing an alteration also
 * undoes the transaction's later calls of {@code nextval} and {@code setval}.
 */
final class SequenceAlterations {
  private final SequenceAllocator sequences;

  /** Zero in protocol version 8, whose leaseholders do not tell revisions apart. */
  private final long transactionId;

  private final List<SequenceDescriptor> replacedDefinitions = new ArrayList<>();

  /** The catalog that other transactions had at the last change. */
  private Catalog lastCommitted = Catalog.EMPTY;

  SequenceAlterations(SequenceAllocator sequences, boolean hasRevisions) {
    this.sequences = sequences;
    this.transactionId = hasRevisions ? ThreadLocalRandom.current().nextLong() | 1 : 0;
  }

  /** Returns the catalog to store for {@code target}, whose sequences now continue their values. */
  Catalog applyChanges(Catalog committed, Catalog current, Catalog target) {
    if (transactionId != 0) {
      lastCommitted = committed;
      replacedDefinitions.addAll(
          sequences.applyAlterations(committed, current, target, transactionId));
      return target;
    }
    Catalog result =
        SchemaObjects.mapObjects(
            target,
            object ->
                object instanceof SequenceDescriptor sequence ? sequence.withRevision(0) : object);
    var _ = sequences.applyAlterations(committed, current, result, 0);
    return result;
  }

  /** Undoes the alterations of the definitions that {@code restored} has. Blocks. */
  void undoChanges(Catalog restored) {
    for (SequenceDescriptor replaced : List.copyOf(replacedDefinitions)) {
      if (restored.findSequence(replaced.name()).filter(replaced::hasSameValuesAs).isPresent()) {
        replacedDefinitions.remove(replaced);
        sequences.undoAlteration(replaced, lastCommitted, transactionId);
      }
    }
  }

  /** Declares that the transaction may have committed. */
  void keepChanges() {
    replacedDefinitions.clear();
  }
}
