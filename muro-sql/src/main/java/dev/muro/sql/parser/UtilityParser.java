package dev.muro.sql.parser;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.sql.ast.Expr;
import dev.muro.sql.ast.FromItem;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Query;
import dev.muro.sql.ast.SelectItem;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.parser.Token.Kind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Parses COPY and EXPLAIN, which share the syntax of their option lists. */
final class UtilityParser {
  private static final Set<String> COPY_OPTIONS =
      Set.of("format", "delimiter", "null", "header", "quote", "escape", "freeze", "encoding");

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
      return new Statement.CopyTo(source, parseCopyOptions("stdout"));
    }
    QualifiedName table = tokens.parseQualifiedName();
    List<String> columns = tokens.parseOptionalColumnList();
    if (tokens.accept("from")) {
      return new Statement.CopyFrom(table, columns, parseCopyOptions("stdin"));
    }
    tokens.expect("to");
    List<SelectItem> items =
        columns.isEmpty()
            ? List.of(new SelectItem.Star(null))
            : columns.stream()
                .<SelectItem>map(name -> new SelectItem.Value(new Expr.Column(null, name), null))
                .toList();
    Query query =
        Query.of(
            new Query.SelectBlock(
                false,
                List.of(),
                items,
                List.of(new FromItem.Table(table, null)),
                null,
                List.of(),
                false,
                null,
                Map.of()));
    return new Statement.CopyTo(new Statement.Select(query), parseCopyOptions("stdout"));
  }

  private CopyOptions parseCopyOptions(String streamName) {
    if (tokens.peek().kind() == Kind.STRING || tokens.isAt("program")) {
      throw SqlErrors.createUnsupported("COPY with a server file or program");
    }
    tokens.expect(streamName);
    tokens.accept("with");
    Map<String, String> options = new LinkedHashMap<>();
    if (tokens.isAt("(")) {
      parseOptionList(options);
    } else {
      parseLegacyCopyOptions(options);
    }
    if (tokens.isAt("where")) {
      throw SqlErrors.createUnsupported("COPY ... WHERE");
    }
    return createCopyOptions(options);
  }

  private void parseOptionList(Map<String, String> options) {
    tokens.expect("(");
    do {
      String name = tokens.parseLabel();
      if (tokens.isAt("(")) {
        throw SqlErrors.createUnsupported("option " + name);
      }
      boolean hasValue = !tokens.isAt(",") && !tokens.isAt(")");
      addOption(options, name, hasValue ? tokens.next().text() : "true");
    } while (tokens.accept(","));
    tokens.expect(")");
  }

  private void parseLegacyCopyOptions(Map<String, String> options) {
    while (!tokens.isAtStatementEnd() && !tokens.isAt("where")) {
      tokens.rejectUnsupported("force");
      String word = tokens.peek().text();
      if (tokens.acceptAny("csv", "binary")) {
        addOption(options, "format", word);
      } else if (tokens.acceptAny("header", "freeze")) {
        addOption(options, word, "true");
      } else if (tokens.acceptAny("delimiter", "null", "quote", "escape", "encoding")) {
        tokens.accept("as");
        addOption(options, word, tokens.expectKind(Kind.STRING));
      } else {
        throw tokens.createSyntaxError();
      }
    }
  }

  private static void addOption(Map<String, String> options, String name, String value) {
    if (options.put(name, value) != null) {
      throw SqlErrors.createSyntaxError("conflicting or redundant options");
    }
  }

  private static CopyOptions createCopyOptions(Map<String, String> options) {
    for (String name : options.keySet()) {
      if (!COPY_OPTIONS.contains(name)) {
        throw SqlErrors.createUnsupported("COPY option " + name);
      }
    }
    if (!options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8")) {
      throw SqlErrors.createUnsupported("COPY with an encoding other than UTF8");
    }
    String format = options.getOrDefault("format", "text");
    boolean csv =
        switch (format) {
          case "csv" -> true;
          case "text" -> false;
          case "binary" -> throw SqlErrors.createUnsupported("COPY format binary");
          default -> throw createInvalidOption("COPY format \"" + format + "\" not recognized");
        };
    if (!csv && (options.containsKey("quote") || options.containsKey("escape"))) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "COPY QUOTE and ESCAPE require CSV mode");
    }
    char delimiter = getCharacter(options, "delimiter", csv ? ',' : '\t');
    char quote = getCharacter(options, "quote", '"');
    String nullText = options.getOrDefault("null", csv ? "" : "\\N");
    boolean isEscapeCharacter = String.valueOf(delimiter).matches("[\\\\.a-z0-9]");
    if (delimiter == '\n' || delimiter == '\r' || (csv ? delimiter == quote : isEscapeCharacter)) {
      throw createInvalidOption("COPY delimiter cannot be \"" + delimiter + "\"");
    }
    if (nullText.indexOf(delimiter) >= 0) {
      throw createInvalidOption("COPY delimiter must not appear in the NULL specification");
    }
    String header = options.getOrDefault("header", "false");
    if (header.equalsIgnoreCase("match")) {
      throw SqlErrors.createUnsupported("COPY HEADER MATCH");
    }
    char escape = getCharacter(options, "escape", quote);
    return new CopyOptions(csv, delimiter, nullText, parseBoolean("header", header), quote, escape);
  }

  private static char getCharacter(Map<String, String> options, String name, char defaultValue) {
    String value = options.getOrDefault(name, String.valueOf(defaultValue));
    if (value.length() != 1 || value.charAt(0) >= 0x80) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "COPY " + name + " must be a single one-byte character");
    }
    return value.charAt(0);
  }

  private static boolean parseBoolean(String name, String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default -> throw SqlErrors.createSyntaxError(name + " requires a Boolean value");
    };
  }

  private static MuroException createInvalidOption(String message) {
    return new MuroException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
