package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.PartitionStatement;
import dev.muro.sql.ast.QualifiedName;
import org.jspecify.annotations.Nullable;

/** Parses the clauses about partitions. */
record PartitionParser(TokenStream tokens, ExpressionParser expressions) {
  /** Parses what follows PARTITION BY, and returns the key's column. */
  String parseKey() {
    if (tokens.isAt("list") || tokens.isAt("hash")) {
      throw SqlErrors.createUnsupported("PARTITION BY other than RANGE");
    }
    tokens.expect("range", "(");
    if (!tokens.peek(1).is(")")) {
      throw SqlErrors.createUnsupported("a partition key other than one column");
    }
    String column = tokens.parseIdentifier();
    tokens.expect(")");
    return column;
  }

  /** Parses what follows PARTITION OF. */
  PartitionStatement parseCreation(QualifiedName name, boolean ifNotExists) {
    QualifiedName parent = tokens.parseQualifiedName();
    if (tokens.isAt("(")) {
      throw SqlErrors.createUnsupported("a partition with constraints or defaults of its own");
    }
    PartitionStatement.Range range = parseRange();
    tokens.rejectUnsupported("partition", "by");
    return new PartitionStatement.Create(parent, name, range, ifNotExists);
  }

  /** Parses ATTACH or DETACH PARTITION after ALTER TABLE, or returns null for another clause. */
  @Nullable PartitionStatement parseAlteration(QualifiedName parent) {
    if (tokens.accept("attach", "partition")) {
      return new PartitionStatement.Attach(parent, tokens.parseQualifiedName(), parseRange());
    }
    if (!tokens.accept("detach", "partition")) {
      return null;
    }
    QualifiedName name = tokens.parseQualifiedName();
    tokens.rejectUnsupported("finalize");
    tokens.accept("concurrently");
    return new PartitionStatement.Detach(parent, name);
  }

  private PartitionStatement.@Nullable Range parseRange() {
    if (tokens.accept("default")) {
      return null;
    }
    tokens.rejectUnsupported("for", "values", "in");
    tokens.rejectUnsupported("for", "values", "with");
    tokens.expect("for", "values", "from");
    PartitionStatement.Bound lower = parseBound();
    tokens.expect("to");
    return new PartitionStatement.Range(lower, parseBound());
  }

  private PartitionStatement.Bound parseBound() {
    tokens.expect("(");
    boolean isMax = tokens.accept("maxvalue");
    PartitionStatement.Bound bound =
        new PartitionStatement.Bound(
            isMax || tokens.accept("minvalue") ? null : expressions.parseExpression(), isMax);
    tokens.expect(")");
    return bound;
  }
}
