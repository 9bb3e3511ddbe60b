package dev.muro.pgwire.session;

import dev.muro.pgwire.engine.Engine;
import dev.muro.pgwire.engine.PreparedStatement;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.SourceStatement;
import dev.muro.types.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** A syntax tree with its bound forms, one per list of declared parameter types. Thread-safe. */
final class ParsedStatement {
  private static final int MAX_VARIANT_COUNT = 8;

  private final SourceStatement source;
  private final Engine engine;

  /** Newest first. Concurrent updates may lose a variant, which is then prepared again. */
  private volatile List<Variant> variants = List.of();

  ParsedStatement(SourceStatement source, Engine engine) {
    this.source = source;
    this.engine = engine;
  }

  Statement getSyntax() {
    return source.syntax();
  }

  SourceStatement getSource() {
    return source;
  }

  /** Returns a current bound form. The statement must not be a session statement. */
  PreparedStatement prepare(List<SqlType> declaredTypes) {
    for (Variant variant : variants) {
      if (variant.declaredTypes().equals(declaredTypes) && variant.prepared().isCurrent()) {
        return variant.prepared();
      }
    }
    PreparedStatement prepared = engine.prepare(source, declaredTypes);
    variants =
        Stream.concat(
                Stream.of(new Variant(declaredTypes, prepared)),
                variants.stream().filter(variant -> variant.prepared().isCurrent()))
            .limit(MAX_VARIANT_COUNT)
            .toList();
    return prepared;
  }

  void discardOutdatedVariants() { variants = variants.stream().filter(variant -> variant.prepared().isCurrent()).toList(); }

private record Variant(List<SqlType> declaredTypes, PreparedStatement prepared) {}
}
