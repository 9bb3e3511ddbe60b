package dev.muro.sql.parser;

import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.PublicationChange;
import dev.muro.sql.ast.PublicationChange.Members;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Parses CREATE, ALTER and DROP PUBLICATION. */
record PublicationParser(TokenStream tokens, AccessParser roles) {
  Statement parseStatement() {
    String verb = tokens.next().text();
    tokens.expect("publication");
    return new Statement.ChangeAccess(
        verb.toUpperCase(Locale.ROOT) + " PUBLICATION",
        switch (verb) {
          case "create" -> parseCreation(tokens.parseIdentifier());
          case "alter" -> parseAlteration(tokens.parseIdentifier());
          default -> parseDrop();
        });
  }

  /** Parses {@code (name [= value], ...)}. An option without a value is true. */
  static Map<String, String> parseOptions(TokenStream tokens) {
    Map<String, String> options = new LinkedHashMap<>();
    tokens.expect("(");
    do {
      String name = tokens.parseLabel();
      if (options.put(name, tokens.accept("=") ? tokens.next().text() : "true") != null) {
        throw SqlErrors.createSyntaxError("option \"" + name + "\" is given twice");
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return options;
  }

  private PublicationChange parseCreation(String name) {
    boolean isAllTables = tokens.accept("for", "all", "tables");
    return new PublicationChange.Create(
        name,
        !isAllTables && tokens.accept("for")
            ? parseMembers()
            : new Members(isAllTables, List.of(), List.of()),
        tokens.accept("with") ? parseOptions(tokens) : Map.of());
  }

  private PublicationChange parseAlteration(String name) {
    if (tokens.accept("rename", "to")) {
      return new PublicationChange.Rename(name, tokens.parseIdentifier());
    }
    if (tokens.accept("owner", "to")) {
      return new PublicationChange.SetOwner(name, roles.parseRole());
    }
    PublicationChange.Action action = tokens.acceptConstant(PublicationChange.Action.values());
    if (action == null) {
      throw tokens.createSyntaxError();
    }
    return action == PublicationChange.Action.SET && tokens.isAt("(")
        ? new PublicationChange.SetOptions(name, parseOptions(tokens))
        : new PublicationChange.AlterMembers(name, action, parseMembers());
  }

  private PublicationChange parseDrop() {
    boolean ifExists = tokens.accept("if", "exists");
    List<String> names = tokens.parseList(tokens::parseIdentifier);
    tokens.acceptAny("cascade", "restrict");
    return new PublicationChange.Drop(names, ifExists);
  }

  /** A name without a keyword is of the same kind as the name before it. */
  private Members parseMembers() {
    if (!tokens.isAt("table") && !tokens.isAt("tables")) {
      throw tokens.createSyntaxError();
    }
    List<String> schemas = new ArrayList<>();
    List<PublicationChange.Table> tables = new ArrayList<>();
    boolean isSchema = false;
    do {
      isSchema = tokens.accept("tables", "in", "schema") || (!tokens.accept("table") && isSchema);
      if (isSchema) {
        tokens.rejectUnsupported("current_schema");
        schemas.add(tokens.parseIdentifier());
      } else {
        tables.add(parseTable());
      }
    } while (tokens.accept(","));
    return new Members(false, List.copyOf(schemas), List.copyOf(tables));
  }

  private PublicationChange.Table parseTable() {
    tokens.accept("only");
    QualifiedName name = tokens.parseQualifiedName();
    tokens.accept("*");
    List<String> columns = tokens.parseOptionalColumnList();
    if (tokens.isAt("where")) {
      throw SqlErrors.createUnsupported("a publication with a row filter");
    }
    return new PublicationChange.Table(name, columns);
  }
}
