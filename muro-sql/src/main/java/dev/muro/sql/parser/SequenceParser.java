package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.ColumnSpecification;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.SequenceOptions;
import dev.muro.sql.ast.SequenceOptions.Option;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SqlType;
import dev.muro.types.format.TextFormat;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Parses the options of sequences and identity columns. */
record SequenceParser(TokenStream tokens) {
  /** Parses what follows GENERATED. */
  ColumnSpecification.Identity parseIdentity() {
    boolean always = tokens.accept("always");
    if (!always) {
      tokens.expect("by", "default");
    }

    tokens.expect("as", "identity");
    if (!tokens.accept("(")) {
      return new ColumnSpecification.Identity(always, SequenceOptions.NONE);
    }
    SequenceOptions options = parseOptions();
    tokens.expect(")");
    return new ColumnSpecification.Identity(always, options);
  }

  SequenceOptions parseOptions() {
    Map<Option, OptionalLong> numbers = new EnumMap<>(Option.class);
    TypeName type = null;
    Boolean cycles = null;
    List<String> ownedBy = null;
    QualifiedName sequenceName = null;
    while (!tokens.isAtStatementEnd() && !tokens.isAt(")") && !tokens.isAt(",")) {
      if (tokens.accept("as")) {
        type = TypeParser.parseType(tokens);
      } else if (tokens.accept("owned", "by")) {
        ownedBy = tokens.accept("none") ? List.of() : parseColumnName();
      } else if (tokens.accept("sequence", "name")) {
        sequenceName = tokens.parseQualifiedName();
      } else if (tokens.accept("cycle")) {
        cycles = true;
      } else if (tokens.accept("no", "cycle")) {
        cycles = false;
      } else {
        parseNumberOption(numbers);
      }
    }
    return new SequenceOptions(numbers, type, cycles, ownedBy, sequenceName);
  }

  /** Parses the clauses RESTART and SET CACHE of ALTER COLUMN. */
  SequenceOptions parseIdentityAlteration() {
    Map<Option, OptionalLong> numbers = new EnumMap<>(Option.class);
    while (tokens.isAt("restart") || (tokens.isAt("set", "cache") && tokens.accept("set"))) {
      parseNumberOption(numbers);
    }
    if (tokens.isAt("set")) {
      throw SqlErrors.createUnsupported("setting an identity option other than CACHE");
    }
    return new SequenceOptions(numbers, null, null, null, null);
  }

  /** Parses {@code [schema.]table.column}, and returns its parts. */
  List<String> parseColumnName() {
    String first = tokens.parseIdentifier();
    tokens.expect(".");
    String second = tokens.parseLabel();
    return tokens.accept(".")
        ? List.of(first, second, tokens.parseLabel())
        : List.of(first, second);
  }

  private void parseNumberOption(Map<Option, OptionalLong> numbers) {
    boolean isDefault =
        (tokens.isAt("no", "minvalue") || tokens.isAt("no", "maxvalue")) && tokens.accept("no");
    Option option = tokens.acceptConstant(Option.values());
    if (option == null) {
      throw tokens.createSyntaxError();
    }
    boolean hasValue =
        !isDefault
            && (tokens.acceptAny("by", "with")
                || option != Option.RESTART
                || tokens.peek().kind() == Kind.NUMBER
                || tokens.isAt("-"));
    if (numbers.put(option, hasValue ? OptionalLong.of(parseNumber()) : OptionalLong.empty())
        != null) {
      throw SqlErrors.createSyntaxError("conflicting or redundant options");
    }
  }

  private long parseNumber() {
    String text = (tokens.accept("-") ? "-" : "") + tokens.expectKind(Kind.NUMBER);
    return (Long) TextFormat.parse(text, SqlType.INT8, EvaluationContext.EMPTY);
  }
}
