package dev.muro.schema;

import dev.muro.catalog.Catalog;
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

  private final long transactionId = ThreadLocalRandom.current().nextLong() | 1;

  private final List<SequenceDescriptor> replacedDefinitions = new ArrayList<>();

  /** The catalog that other transactions had at the last change. */
  private Catalog lastCommitted = Catalog.EMPTY;

  SequenceAlterations(SequenceAllocator sequences) {
    this.sequences = sequences;
  }

  /** Makes the sequences of {@code target} continue their values. Blocks. */
  void applyChanges(Catalog committed, Catalog current, Catalog target) {
    lastCommitted = committed;
    replacedDefinitions.addAll(
        sequences.applyAlterations(committed, current, target, transactionId));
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
