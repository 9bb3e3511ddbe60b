package dev.muro.types;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The contexts in which one session has first run the statements of PL/pgSQL routines. PostgreSQL
 * reads their time literals then, and again only after a change of what the statement uses.
 */
public final class RoutineLiterals {
  /** Beyond this, the least recently run statement reads its literals again. */
  private static final int MAX_STATEMENT_COUNT = 10_000;

  private record Key(String routineKey, int statementIndex) {}

  private record Entry(long definitionHash, LiteralContext context) {}

  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  /**
   * Returns the context of a statement's literals, which is that of {@code current} at its first
   * run with {@code definitionHash}.
   */
  public LiteralContext getContext(
      String routineKey, int statementIndex, long definitionHash, EvaluationContext current) {
    Key key = new Key(routineKey, statementIndex);
    Entry entry = entries.get(key);
    if (entry == null || entry.definitionHash() != definitionHash) {
      entry = new Entry(definitionHash, LiteralContext.of(current));
      entries.put(key, entry);
      if (entries.size() > MAX_STATEMENT_COUNT) {
        entries.pollFirstEntry();
      }
    }
    return entry.context();
  }

  public void clear() {
    entries.clear();
  }
}
