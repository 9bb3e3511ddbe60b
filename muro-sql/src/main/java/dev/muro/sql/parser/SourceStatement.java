package dev.muro.sql.parser;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.LongNames;
import dev.muro.sql.ast.Statement;
import java.util.List;

/** A syntax tree and the text that it was parsed from. */
public record SourceStatement(
    Statement syntax, StatementText text, List<String> truncatedIdentifiers) {
  /** Returns the syntax tree with the long names of {@code catalog} intact. */
  public Statement resolveSyntax(Catalog catalog) {
    return truncatedIdentifiers.isEmpty()
        ? syntax
        : SqlParser.parseForCatalog(text.sql(), new LongNames(catalog));
  }
}
