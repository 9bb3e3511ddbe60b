package dev.muro.sql.parser;

import dev.muro.sql.ast.Statement;

/** A syntax tree and the text that it was parsed from. */
public record SourceStatement(Statement syntax, StatementText text) {}
