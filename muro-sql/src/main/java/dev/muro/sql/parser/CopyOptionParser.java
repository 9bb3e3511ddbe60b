package dev.muro.sql.parser;

import static dev.muro.sql.parser.UtilityParser.addOption;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.CopyOptions;
import dev.muro.sql.ast.CopyOptions.ColumnSelection;
import dev.muro.sql.ast.CopyOptions.Header;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.format.TextEncoding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Parses and validates the options of one COPY. */
final class CopyOptionParser {
  private static final Set<String> COPY_OPTIONS =
      Set.of("format", "delimiter", "null", "header", "quote", "escape", "freeze", "encoding");
  private static final Set<String> COLUMN_OPTIONS =
      Set.of("force_quote", "force_not_null", "force_null");

  private final TokenStream tokens;
  private final Map<String, ColumnSelection> selections = new LinkedHashMap<>();

  CopyOptionParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  CopyOptions parseCopyOptions(String streamName) {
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
    return createCopyOptions(options, streamName.equals("stdin"));
  }

  private void parseOptionList(Map<String, String> options) {
    tokens.expect("(");
    do {
      String name = tokens.parseLabel();
      if (COLUMN_OPTIONS.contains(name)) {
        parseSelection(name, tokens::parseOptionalColumnList);
      } else {
        UtilityParser.parseOptionValue(tokens, name, options);
      }
    } while (tokens.accept(","));
    tokens.expect(")");
  }

  private void parseSelection(String name, Supplier<List<String>> listParser) {
    boolean isAll = tokens.accept("*");
    List<String> names = isAll ? List.of() : listParser.get();
    if (!isAll && names.isEmpty()) {
      throw createInvalidOption(
          "argument to option \"" + name + "\" must be a list of column names");
    }
    addOption(selections, name, new ColumnSelection(isAll, names));
  }

  private ColumnSelection getSelection(String name, boolean isAllowed, String direction) {
    if (!isAllowed && selections.containsKey(name)) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, name + " requires COPY " + direction + " in CSV mode");
    }
    return selections.getOrDefault(name, ColumnSelection.NONE);
  }

  private static Header parseHeader(String value, boolean isInput) {
    if (!value.equalsIgnoreCase("match")) {
      return UtilityParser.parseBoolean("header", value) ? Header.PRESENT : Header.ABSENT;
    }
    if (!isInput) {
      throw SqlErrors.createUnsupported("HEADER MATCH in COPY TO");
    }
    return Header.MATCH;
  }

  private void parseLegacyCopyOptions(Map<String, String> options) {
    while (!tokens.isAtStatementEnd() && !tokens.isAt("where")) {

      String word = tokens.peek().text();
      if (tokens.accept("force")) {
        String name =
            tokens.accept("quote")
                ? "force_quote"
                : tokens.accept("not") ? "force_not_null" : "force_null";
        if (name.endsWith("null")) {
          tokens.expect("null");
        }
        parseSelection(name, () -> tokens.parseList(tokens::parseLabel));
      } else if (tokens.acceptAny("csv", "binary")) {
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

  private CopyOptions createCopyOptions(Map<String, String> options, boolean isInput) {
    for (String name : options.keySet()) {
      if (!COPY_OPTIONS.contains(name)) {
        throw SqlErrors.createUnsupported("COPY option " + name);
      }
    }
    String formatName = options.getOrDefault("format", "text");
    CopyOptions.Format format =
        switch (formatName) {
          case "csv" -> CopyOptions.Format.CSV;
          case "text" -> CopyOptions.Format.TEXT;
          case "binary" -> CopyOptions.Format.BINARY;
          default -> throw createInvalidOption("COPY format \"" + formatName + "\" not recognized");
        };
    if (format == CopyOptions.Format.BINARY) {
      checkBinaryOptions(options, isInput);
    }
    boolean csv = format == CopyOptions.Format.CSV;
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
    return new CopyOptions(
        format,
        delimiter,
        nullText,
        parseHeader(options.getOrDefault("header", "false"), isInput),
        quote,
        getCharacter(options, "escape", quote),
        TextEncoding.resolveName(options.getOrDefault("encoding", "utf8")),
        getSelection("force_quote", csv && !isInput, "TO"),
        getSelection("force_not_null", csv && isInput, "FROM"),
        getSelection("force_null", csv && isInput, "FROM"));
  }

  private static void checkBinaryOptions(Map<String, String> options, boolean isInput) {
    if (options.containsKey("delimiter") || options.containsKey("null")) {
      throw SqlErrors.createSyntaxError("cannot specify DELIMITER or NULL in BINARY mode");
    }
    if (parseHeader(options.getOrDefault("header", "false"), isInput) != Header.ABSENT) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot specify HEADER in BINARY mode");
    }
  }

  private static char getCharacter(Map<String, String> options, String name, char defaultValue) {
    String value = options.getOrDefault(name, String.valueOf(defaultValue));
    if (value.length() != 1 || value.charAt(0) >= 0x80) {
      throw new MuroException(
          SqlState.FEATURE_NOT_SUPPORTED, "COPY " + name + " must be a single one-byte character");
    }
    return value.charAt(0);
  }

  private static MuroException createInvalidOption(String message) {
    return new MuroException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
