package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.protocol.FrontendMessage;
import dev.muro.pgwire.protocol.SessionMemory;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.QueryShape;
import dev.muro.sql.parser.ShapeFinder;
import dev.muro.sql.parser.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Parsed statements by SQL text, shared by all sessions of a node. It keeps two generations: a hit
 * in the current one writes nothing, and a text that is unused for a whole generation is evicted.
 * Texts that differ only in their literals share a {@link QueryTemplate} instead.
 */
public final class StatementCache {

  /** The weight of an entry is the length of its text, but at least this, for its plan. */
  private static final int MIN_ENTRY_WEIGHT = 512;

  private static final int MAX_GENERATION_WEIGHT = 1024 * MIN_ENTRY_WEIGHT;

  /** A view or a wide table can make a plan far larger than its text. */
  private static final long MAX_GENERATION_PLAN_BYTES = 32 << 20;

  private final Engine engine;
  private final ShapeFinder shapes = new ShapeFinder();

  /** The entry of a text, or with a {@code template} that of the key of a shape. */
  private record Entry(List<ParsedStatement> statements, @Nullable QueryTemplate template) {}

  private volatile Map<String, Entry> currentGeneration = new ConcurrentHashMap<>();
  private volatile Map<String, Entry> previousGeneration = Map.of();
  private int currentWeight;
  private long currentPlanBytes;
  private long schemaVersion;

  public StatementCache(Engine engine) {
    this.engine = engine;
  }

  /** Returns the statements of {@code sql}, which are none for an empty query. */
  List<ParsedStatement> parse(String sql) {
    return parse(sql, /* mayUseTemplate= */ false);
  }

  /** As {@link #parse}, for statements that the client does not keep under a name. */
  List<ParsedStatement> parseUnnamed(String sql) {
    return parse(sql, /* mayUseTemplate= */ true);
  }

  List<ParsedStatement> parseMessage(FrontendMessage.Parse message) {
    return parse(
        message.sql(), message.statementName().isEmpty() && message.parameterOids().isEmpty());
  }

  private List<ParsedStatement> parse(String sql, boolean mayUseTemplate) {
    if (sql.length() > SessionMemory.MAX_SHARED_SQL_LENGTH) {
      return parseUncached(sql, _ -> {});
    }
    Entry entry = findEntry(sql);
    if (entry != null) {
      return entry.statements();
    }
    QueryShape shape = mayUseTemplate ? shapes.findShape(sql) : null;
    Entry shapeEntry = shape == null ? null : findEntry(shape.key());
    QueryTemplate template = shapeEntry == null ? null : shapeEntry.template();
    boolean isMatched = shape != null && template != null && template.matches(shape);
    if (shape != null && template != null && isMatched && !template.isUseless()) {
      return template.instantiate(shape, engine);
    }
    List<ParsedStatement> statements = parseUncached(sql, this::addPlanBytes);
    // Each new entry after a schema change visits all others, and a migration repeats no text.
    if (statements.size() != 1
        || !(statements.getFirst().getSyntax() instanceof Statement.SchemaStatement)) {
      addEntry(sql, new Entry(statements, null));
    }
    if (shape != null && !isMatched && shape.statements().size() == statements.size()) {
      template =
          template == null
              ? QueryTemplate.of(shape)
              : template.generalize(shape, statements, engine, this::addPlanBytes);
      addEntry(shape.key(), new Entry(template.listStatements(), template));
    }
    return statements;
  }

  private @Nullable Entry findEntry(String key) {
    Entry entry = currentGeneration.get(key);
    if (entry == null) {
      entry = previousGeneration.get(key);
      if (entry != null) {
        addEntry(key, entry);
      }
    }
    return entry;
  }

  private List<ParsedStatement> parseUncached(String sql, LongConsumer growthListener) {
    return SqlParser.parseWithText(sql).stream()
        .map(statement -> new ParsedStatement(statement, engine, growthListener))
        .toList();
  }

  private synchronized void addEntry(String key, Entry entry) {
    if (schemaVersion != engine.getSchemaVersion()) {
      schemaVersion = engine.getSchemaVersion();
      // A bound form retains the whole catalog of its version.
      for (Map<String, Entry> generation : List.of(currentGeneration, previousGeneration)) {
        generation.forEach(
            (_, other) -> other.statements().forEach(ParsedStatement::discardOutdatedVariants));
      }
    }
    if (currentWeight >= MAX_GENERATION_WEIGHT) {
      startGeneration();
    }
    addPlanBytes(
        entry.statements().stream().mapToLong(ParsedStatement::estimateVariantBytes).sum());
    currentGeneration.put(key, entry);
    currentWeight += Math.max(key.length(), MIN_ENTRY_WEIGHT);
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
