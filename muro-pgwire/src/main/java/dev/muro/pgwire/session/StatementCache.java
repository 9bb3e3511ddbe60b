package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.protocol.SessionMemory;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/**
 * Parsed statements by SQL text, shared by all sessions of a node. It keeps two generations: a hit
 * in the current one writes nothing, and a text that is unused for a whole generation is evicted.
 */
public final class StatementCache {

  /** The weight of an entry is the length of its text, but at least this, for its plan. */
  private static final int MIN_ENTRY_WEIGHT = 512;

  private static final int MAX_GENERATION_WEIGHT = 1024 * MIN_ENTRY_WEIGHT;

  /** A view or a wide table can make a plan far larger than its text. */
  private static final long MAX_GENERATION_PLAN_BYTES = 32 << 20;

  private final Engine engine;
  private volatile Map<String, List<ParsedStatement>> currentGeneration = new ConcurrentHashMap<>();
  private volatile Map<String, List<ParsedStatement>> previousGeneration = Map.of();
  private int currentWeight;
  private long currentPlanBytes;
  private long schemaVersion;

  public StatementCache(Engine engine) {
    this.engine = engine;
  }

  /** Returns the statements of {@code sql}, which are none for an empty query. */
  List<ParsedStatement> parse(String sql) {
    if (sql.length() > SessionMemory.MAX_SHARED_SQL_LENGTH) {
      return parseUncached(sql, _ -> {});
    }
    List<ParsedStatement> statements = currentGeneration.get(sql);
    if (statements == null) {
      statements = previousGeneration.get(sql);
      if (statements == null) {
        statements = parseUncached(sql, this::addPlanBytes);
        // Each new entry after a schema change visits all others, and a migration repeats no text.
        if (statements.size() == 1
            && statements.getFirst().getSource().syntax() instanceof Statement.SchemaStatement) {
          return statements;
        }
      }
      addEntry(sql, statements);
    }
    return statements;
  }

  private List<ParsedStatement> parseUncached(String sql, LongConsumer growthListener) {
    return SqlParser.parseWithText(sql).stream()
        .map(statement -> new ParsedStatement(statement, engine, growthListener))
        .toList();
  }

  private synchronized void addEntry(String sql, List<ParsedStatement> statements) {
    if (schemaVersion != engine.getSchemaVersion()) {
      schemaVersion = engine.getSchemaVersion();
      // A bound form retains the whole catalog of its version.
      for (Map<String, List<ParsedStatement>> generation :
          List.of(currentGeneration, previousGeneration)) {
        generation.forEach((_, entry) -> entry.forEach(ParsedStatement::discardOutdatedVariants));
      }
    }
    if (currentWeight >= MAX_GENERATION_WEIGHT) {
      startGeneration();
    }
    addPlanBytes(statements.stream().mapToLong(ParsedStatement::estimateVariantBytes).sum());
    currentGeneration.put(sql, statements);
    currentWeight += Math.max(sql.length(), MIN_ENTRY_WEIGHT);
  }

  private synchronized void addPlanBytes(long byteCount) {
    if (currentPlanBytes >= MAX_GENERATION_PLAN_BYTES) {
      startGeneration();
    }
    currentPlanBytes += byteCount;
  }

  private void startGeneration() {
    previousGeneration = currentGeneration;
    currentGeneration = new ConcurrentHashMap<>();
    currentWeight = 0;
    currentPlanBytes = 0;
  }
}
