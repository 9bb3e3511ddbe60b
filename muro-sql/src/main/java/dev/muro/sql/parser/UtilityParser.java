package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Parses COPY and EXPLAIN, which share the syntax of their option lists. */
public final class UtilityParser {
  private final TokenStream tokens;

  UtilityParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  Statement parseExplain(Supplier<Statement> targetParser) {
    Map<String, String> options = new LinkedHashMap<>();
    if (tokens.isAt("(") && !tokens.isAtParenthesizedQuery()) {
      parseOptionList(options);
    } else {
      options.put("analyze", String.valueOf(tokens.acceptAny("analyze", "analyse")));
      tokens.accept("verbose");
    }
    options.forEach(
        (name, value) -> {
          // EXPLAIN always prints its one verbose text format.
          boolean supported =
              switch (name) {
                case "analyze" -> true;
                case "format" -> value.equalsIgnoreCase("text");
                case "verbose", "costs", "timing", "summary" -> parseBoolean(name, value);
                default -> false;
              };
          if (!supported) {
            throw SqlErrors.createUnsupported("EXPLAIN option " + name + " " + value);
          }
        });
    boolean analyze = parseBoolean("analyze", options.getOrDefault("analyze", "false"));
    return new Statement.Explain(analyze, targetParser.get());
  }

  /** Parses VACUUM or ANALYZE. Their options only tune PostgreSQL's storage. */
  Statement parseMaintenance(String commandTag) {
    if (tokens.isAt("(")) {
      parseOptionList(new LinkedHashMap<>());
    }
    List.of("full", "freeze", "verbose", "analyze", "analyse").forEach(tokens::accept);
    List<QualifiedName> names =
        tokens.isAtStatementEnd() ? List.of() : tokens.parseList(tokens::parseQualifiedName);
    if (tokens.isAt("(")) {
      throw SqlErrors.createUnsupported(commandTag + " with a column list");
    }
    return new Statement.Maintenance(commandTag, names);
  }

  Statement parseCopy(Supplier<Statement> sourceParser) {
    if (tokens.accept("(")) {
      Statement source = sourceParser.get();
      tokens.expect(")", "to");
      return new Statement.CopyTo(
          source, new CopyOptionParser(tokens).parseCopyOptions("stdout"), null);
    }
    QualifiedName table = tokens.parseQualifiedName();
    List<String> columns = tokens.parseOptionalColumnList();
    if (tokens.accept("from")) {
      return new Statement.CopyFrom(
          table, columns, new CopyOptionParser(tokens).parseCopyOptions("stdin"));
    }
    tokens.expect("to");
    return new Statement.CopyTo(
        Statement.CopyTo.selectColumns(table, columns),
        new CopyOptionParser(tokens).parseCopyOptions("stdout"),
        columns.isEmpty() ? table : null);
  }

  private void parseOptionList(Map<String, String> options) {
    tokens.expect("(");
    do {
      parseOptionValue(tokens, tokens.parseLabel(), options);
    } while (tokens.accept(","));
    tokens.expect(")");
  }

  static void parseOptionValue(TokenStream tokens, String name, Map<String, String> options) {
    if (tokens.isAt("(")) {
      throw SqlErrors.createUnsupported("option " + name);
    }
    boolean hasValue = !tokens.isAt(",") && !tokens.isAt(")");
    addOption(options, name, hasValue ? tokens.next().text() : "true");
  }

  static <T> void addOption(Map<String, T> options, String name, T value) {
    if (options.put(name, value) != null) {
      throw SqlErrors.createSyntaxError("conflicting or redundant options");
    }
  }

  public static boolean parseBoolean(String name, String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default -> throw SqlErrors.createSyntaxError(name + " requires a Boolean value");
    };
  }
}
