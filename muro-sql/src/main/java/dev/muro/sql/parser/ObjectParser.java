package dev.muro.sql.parser;

import dev.muro.catalog.RoutineDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.ColumnSpecification;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.RoutineSpecification;
import dev.muro.sql.ast.RoutineSpecification.Parameter;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.Statement.ObjectKind;
import dev.muro.sql.ast.TypeName;
import dev.muro.sql.ast.VariableType;
import dev.muro.sql.parser.Token.Kind;
import dev.muro.types.SqlType;
import dev.muro.types.TypeKind;
import dev.muro.types.function.Volatility;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the statements about sequences, routines, types and comments. */
record ObjectParser(TokenStream tokens, ExpressionParser expressions) {
  private static final Set<String> MULTI_WORD_TYPE_STARTS =
      Set.of(
          "double precision",
          "character varying",
          "char varying",
          "timestamp with",
          "timestamp without",
          "time with",
          "time without");

  /** Returns null, and consumes nothing, if the next statement is of another kind. */
  @Nullable Statement parseIfPresent() {
    Statement access = new AccessParser(tokens, this).parseIfPresent();
    return access != null ? access : parseDefinition();
  }

  private @Nullable Statement parseDefinition() {
    if (tokens.peek(1).is("schema")
        && Stream.of("create", "alter", "drop").anyMatch(tokens::isAt)) {
      return new NamespaceParser(tokens, new AccessParser(tokens, this)).parseStatement();
    }
    Statement extension = new ExtensionParser(tokens).parseIfPresent();
    if (extension != null) {
      return extension;
    }
    for (ObjectKind kind :
        List.of(
            ObjectKind.SEQUENCE,
            ObjectKind.FUNCTION,
            ObjectKind.PROCEDURE,
            ObjectKind.TYPE,
            ObjectKind.DOMAIN)) {
      if (tokens.accept("drop", kind.name().toLowerCase(Locale.ROOT))) {
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.DropObjects(
            kind,
            tokens.parseList(() -> parseObjectName(kind)),
            ifExists,
            !tokens.accept("restrict") && tokens.accept("cascade"));
      }
    }
    for (String kind : List.of("function", "procedure")) {
      boolean replace = tokens.accept("create", "or", "replace", kind);
      if (replace || tokens.accept("create", kind)) {
        return new Statement.CreateRoutine(parseRoutine(kind.equals("procedure")), replace);
      }
    }
    if (tokens.accept("create", "sequence")) {
      boolean ifNotExists = tokens.accept("if", "not", "exists");
      return new Statement.CreateSequence(
          tokens.parseQualifiedName(), ifNotExists, new SequenceParser(tokens).parseOptions());
    }
    if (tokens.accept("alter", "sequence")) {
      tokens.rejectUnsupported("if", "exists");
      QualifiedName name = tokens.parseQualifiedName();
      List.of("rename", "set").forEach(tokens::rejectUnsupported);
      return new Statement.AlterSequence(name, new SequenceParser(tokens).parseOptions());
    }
    if (tokens.accept("create", "domain")) {
      return new DomainParser(tokens, expressions).parseCreate();
    }
    if (tokens.accept("alter", "domain")) {
      return new DomainParser(tokens, expressions).parseAlter();
    }
    if (tokens.accept("create", "type")) {
      return parseCreateType();
    }
    if (tokens.accept("alter", "type")) {
      return parseAlterType();
    }
    if (tokens.accept("comment", "on")) {
      return parseComment();
    }
    return tokens.accept("do")
        ? parseDo()
        : new TriggerParser(tokens, expressions).parseIfPresent();
  }

  static VariableType parseVariableType(TokenStream tokens) {
    int nameLength = tokens.peek(3).is(".") ? 5 : 3;
    if (tokens.peek(1).is(".")
        && tokens.peek(nameLength).is("%")
        && tokens.peek(nameLength + 1).is("type")) {
      List<String> names = new SequenceParser(tokens).parseColumnName();
      tokens.expect("%", "type");
      return new VariableType.OfColumn(QualifiedName.ofColumnOwner(names), names.getLast());
    }
    TypeName name = TypeParser.parseType(tokens);
    tokens.accept("%", "rowtype");
    return new VariableType.Named(name);
  }

  private Statement parseCreateType() {
    QualifiedName name = tokens.parseQualifiedName();
    if (tokens.isAt("as", "(")) {
      tokens.next();
      List<ColumnSpecification> attributes =
          tokens.parseParenthesizedList(
              () ->
                  new ColumnSpecification(
                      tokens.parseIdentifier(),
                      TypeParser.parseType(tokens),
                      false,
                      null,
                      null,
                      null));
      return new Statement.CreateComposite(
          new Statement.CreateTable(name, false, attributes, List.of()));
    }
    if (!tokens.accept("as", "enum")) {
      throw SqlErrors.createUnsupported("CREATE TYPE other than of an enum or a composite type");
    }
    return new Statement.CreateEnum(
        name,
        tokens.accept("(", ")")
            ? List.of()
            : tokens.parseParenthesizedList(() -> tokens.expectKind(Kind.STRING)));
  }

  private Statement parseAlterType() {
    QualifiedName name = tokens.parseQualifiedName();
    if (!tokens.accept("add", "value")) {
      throw SqlErrors.createUnsupported("ALTER TYPE other than ADD VALUE");
    }
    return new Statement.AddEnumLabel(
        name,
        tokens.accept("if", "not", "exists"),
        tokens.expectKind(Kind.STRING),
        tokens.isAt("before"),
        tokens.acceptAny("before", "after") ? tokens.expectKind(Kind.STRING) : null);
  }

  private Statement parseDo() {
    tokens.accept("language", "plpgsql");
    tokens.rejectUnsupported("language");
    String body = tokens.expectKind(Kind.STRING);
    tokens.accept("language", "plpgsql");
    tokens.rejectUnsupported("language");
    return new Statement.Do(body);
  }

  private Statement parseComment() {
    ObjectKind kind = tokens.acceptConstant(ObjectKind.values());
    if (kind == null) {
      throw SqlErrors.createUnsupported(
          "COMMENT ON " + tokens.parseLabel().toUpperCase(Locale.ROOT));
    }
    String member = "";
    if (kind == ObjectKind.CONSTRAINT || kind == ObjectKind.TRIGGER) {
      member = tokens.parseIdentifier();
      tokens.expect("on");
      if (!tokens.peek(1).is("is")) {
        tokens.rejectUnsupported("domain");
      }
    }
    Statement.ObjectName name;
    if (kind == ObjectKind.COLUMN) {
      List<String> names = new SequenceParser(tokens).parseColumnName();
      name = new Statement.ObjectName(QualifiedName.ofColumnOwner(names), null);
      member = names.getLast();
    } else {
      name = parseObjectName(kind);
    }
    tokens.expect("is");
    return new Statement.Comment(
        kind, name, member, tokens.accept("null") ? "" : tokens.expectKind(Kind.STRING));
  }

  Statement.ObjectName parseObjectName(ObjectKind kind) {
    return new Statement.ObjectName(
        tokens.parseQualifiedName(),
        (kind == ObjectKind.FUNCTION || kind == ObjectKind.PROCEDURE) && tokens.isAt("(")
            ? parseParameters()
            : null);
  }

  private List<Parameter> parseParameters() {
    return tokens.accept("(", ")")
        ? List.of()
        : tokens.parseParenthesizedList(this::parseParameter);
  }

  private Parameter parseParameter() {

    String name = isAtMode(0) || !isAtMode(1) ? "" : tokens.parseIdentifier();
    String mode = isAtMode(0) ? tokens.next().text() : "in";
    if (name.isEmpty()
        && tokens.peek(1).isIdentifier()
        && !MULTI_WORD_TYPE_STARTS.contains(tokens.peek().text() + " " + tokens.peek(1).text())) {
      name = tokens.parseIdentifier();
    }
    return new Parameter(
        name,
        parseVariableType(tokens),
        !mode.equals("out"),
        mode.endsWith("out"),
        tokens.acceptAny("default", "=") ? expressions.parseExpression() : null,
        mode.equals("variadic"));
  }

  private boolean isAtMode(int distance) {
    return Stream.of("in", "out", "inout", "variadic").anyMatch(tokens.peek(distance)::is);
  }

  private RoutineSpecification parseRoutine(boolean isProcedure) {
    QualifiedName name = tokens.parseQualifiedName();
    List<Parameter> parameters = new ArrayList<>(parseParameters());
    VariableType resultType = null;
    boolean returnsSet = !isProcedure && tokens.accept("returns", "table");
    if (returnsSet) {
      parameters.addAll(
          tokens.parseParenthesizedList(
              () ->
                  new Parameter(
                      tokens.parseIdentifier(),
                      parseVariableType(tokens),
                      false,
                      true,
                      null,
                      false)));
    } else if (!isProcedure && !tokens.isAt("returns", "null") && tokens.accept("returns")) {
      returnsSet = tokens.accept("setof");
      resultType = parseVariableType(tokens);
      if (resultType instanceof VariableType.Named(TypeName type)
          && type.name().equals("trigger")) {
        resultType = new VariableType.Resolved(SqlType.of(TypeKind.TRIGGER));
      }
    }
    String language = null;
    String body = null;
    boolean hasReturnBody = false;
    Volatility volatility = Volatility.VOLATILE;
    boolean strict = false;
    String searchPath = null;
    boolean isSecurityDefiner = false;
    while (!hasReturnBody && !tokens.isAtStatementEnd()) {
      Volatility declared = tokens.acceptConstant(Volatility.values());
      if (declared != null) {
        volatility = declared;
      } else if (tokens.accept("language")) {
        language = tokens.next().text();
      } else if (tokens.accept("as")) {
        body = tokens.expectKind(Kind.STRING);
      } else if (tokens.accept("return")) {
        int start = tokens.getPosition();
        expressions.parseExpression();
        hasReturnBody = true;
        body = RoutineSpecification.RETURN_BODY_PREFIX + tokens.getTextSince(start).sql();
        language = "sql";
      } else if (tokens.accept("strict")
          || tokens.accept("returns", "null", "on", "null", "input")) {
        strict = true;
      } else if (tokens.accept("security")) {
        isSecurityDefiner = !tokens.accept("invoker");
        if (isSecurityDefiner) {
          tokens.expect("definer");
        }
      } else if (tokens.accept("set", "search_path")) {
        tokens.acceptAny("to", "=");
        searchPath =
            tokens.accept("from", "current")
                ? RoutineSpecification.CURRENT_SEARCH_PATH
                : new SessionParser(tokens).parseSearchPath();
      } else {
        skipAttribute();
      }
    }
    if (language == null || body == null) {
      throw new MuroException(
          SqlState.INVALID_FUNCTION_DEFINITION,
          language == null ? "no language specified" : "no function body specified");
    }
    if (!language.equals("sql") && !language.equals("plpgsql")) {
      throw SqlErrors.createUnsupported("language " + language);
    }
    return new RoutineSpecification(
        name,
        isProcedure,
        List.copyOf(parameters),
        resultType,
        returnsSet,
        RoutineDescriptor.Language.valueOf(language.toUpperCase(Locale.ROOT)),
        volatility,
        strict,
        body,
        searchPath,
        isSecurityDefiner,
        hasReturnBody);
  }

  /** Skips a planner hint, or an attribute that restates a default. */
  private void skipAttribute() {
    tokens.rejectUnsupported("begin", "atomic");
    if (tokens.acceptAny("parallel", "cost", "rows")) {
      tokens.next();

    } else if (!tokens.accept("called", "on", "null", "input")) {
      tokens.rejectUnsupported("set");
      tokens.accept("not");
      tokens.expect("leakproof");
    }
  }
}
