package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.pgwire.engine.SpilledText;
import dev.muro.pgwire.protocol.SessionMemory;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.sql.parser.SqlParser;
import dev.muro.types.SearchPath;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A syntax tree with its bound forms, one per search path and list of parameter types. Thread-safe.
 */
final class ParsedStatement {
  private static final int MAX_VARIANT_COUNT = 32;

  /** Empty while it is in {@link #spilledSql}. */
  private String sql;

  private @Nullable SpilledText spilledSql;

  /** Set by {@link #discardTree}. */
  private @Nullable SessionMemory ownerMemory;

  /** Computed at its first use. */
  private volatile long treeHeapBytes;

  /** Identifies the first session that has named this statement. */
  private volatile @Nullable Object payer;

  private final int sqlLength;
  private final Engine engine;
  private final LongConsumer growthListener;

  /** Null after {@link #discardTree}, and with {@link #arguments} until it is needed. */
  private @Nullable SourceStatement source;

  /** Present if a statement of a template can run in place of this one. */
  private final QueryTemplate.@Nullable Arguments arguments;

  /** Newest first. Concurrent updates may lose a variant, which is then prepared again. */
  private volatile List<Variant> variants = List.of();

  /** Creates a statement that passes the heap of each new bound form to {@code growthListener}. */
  ParsedStatement(SourceStatement source, Engine engine, LongConsumer growthListener) {
    this.growthListener = growthListener;
    this.source = source;
    this.sql = source.text().sql();
    this.sqlLength = sql.length();
    this.engine = engine;
    this.arguments = null;
  }

  /** Creates a statement of one session, which has the shape of a template. */
  ParsedStatement(String sql, QueryTemplate.Arguments arguments, Engine engine) {
    this.growthListener = _ -> {};
    this.sql = sql;
    this.sqlLength = sql.length();
    this.engine = engine;
    this.arguments = arguments;
  }

  /** Returns null unless a template may run in place of this statement. */
  QueryTemplate.@Nullable Arguments findArguments() {
    return arguments == null || arguments.member().isRejected ? null : arguments;
  }

  /** Returns the syntax tree, which for a query or a write may have parameters for its literals. */
  Statement getSyntax() {
    return arguments == null ? getSource().syntax() : arguments.member().parsed.getSyntax();
  }

  String getText() {
    return arguments == null ? getSource().text().sql() : sql;
  }

  List<String> listTruncatedIdentifiers() {
    return arguments == null ? getSource().truncatedIdentifiers() : List.of();
  }

  SourceStatement getSource() {
    if (source == null) {
      String text =
          arguments != null
              ? sql
              : Objects.requireNonNull(ownerMemory).reloadStatement(sqlLength, this::restoreText);
      source = SqlParser.parseWithText(text).getFirst();
    }
    return source;
  }

  private String restoreText() {
    if (spilledSql != null) {
      sql = spilledSql.readText();
      deleteSpilledText();
    }
    return sql;
  }

  /** Returns whether the text is too long for the cache, so that only one session has it. */
  boolean isLarge() {
    return sql.length() > SessionMemory.MAX_SHARED_SQL_LENGTH;
  }

  /**
   * Returns whether this shared statement counts towards the memory of {@code session}, as it does
   * for the first one that asks.
   */
  boolean tryChargeTo(Object session) {
    if (payer == null) {
      payer = session;
    }
    return session.equals(payer);
  }

  /** Keeps only the text of this large statement, until it is used again. */
  void discardTree(SessionMemory memory) {
    ownerMemory = memory;
    source = null;
    variants = List.of();
  }

  /**
   * Tries to move the text out of the heap, if the tree was discarded. The caller must later call
   * {@link #deleteSpilledText}.
   */
  void spillText() {
    if (source == null && spilledSql == null) {
      spilledSql = engine.trySpillText(sql);
      sql = spilledSql == null ? sql : "";
    }
  }

  void deleteSpilledText() {
    if (spilledSql != null) {
      spilledSql.close();
      spilledSql = null;
    }
  }

  long estimateHeapBytes() {
    if (source == null) {
      return sql.length();
    }
    if (treeHeapBytes == 0) {
      treeHeapBytes = SessionMemory.estimateStatementBytes(sql);
    }
    return treeHeapBytes;
  }

  /** Returns a current bound form. The statement must not be a session statement. */
  PreparedStatement prepare(List<SqlType> declaredTypes, SearchPath searchPath) {
    for (Variant variant : variants) {
      if (variant.declaredTypes().equals(declaredTypes)
          && variant.searchPath().equals(searchPath)
          && variant.prepared().isCurrent()) {
        return variant.prepared();
      }
    }
    PreparedStatement prepared = engine.prepare(getSource(), declaredTypes, searchPath);
    variants =
        Stream.concat(
                Stream.of(new Variant(declaredTypes, searchPath, prepared)),
                variants.stream().filter(variant -> variant.prepared().isCurrent()))
            .limit(MAX_VARIANT_COUNT)
            .toList();
    growthListener.accept(prepared.estimateHeapBytes());
    return prepared;
  }

  long estimateVariantBytes() {
    return variants.stream().mapToLong(variant -> variant.prepared().estimateHeapBytes()).sum();
  }

  void discardOutdatedVariants() {
    if (!variants.isEmpty()) {
      variants = variants.stream().filter(variant -> variant.prepared().isCurrent()).toList();
    }
  }

  private record Variant(
      List<SqlType> declaredTypes, SearchPath searchPath, PreparedStatement prepared) {}
}
