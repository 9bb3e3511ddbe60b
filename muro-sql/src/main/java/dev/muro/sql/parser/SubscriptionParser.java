package dev.muro.sql.parser;

import dev.muro.sql.ast.PublicationChange;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.SubscriptionStatement;
import java.util.List;
import java.util.Map;

/** Parses CREATE, ALTER and DROP SUBSCRIPTION. */
record SubscriptionParser(TokenStream tokens, AccessParser roles) {
  Statement parseStatement() {
    Token verb = tokens.next();
    tokens.expect("subscription");
    boolean ifExists = verb.is("drop") && tokens.accept("if", "exists");
    String name = tokens.parseIdentifier();
    if (verb.is("drop")) {
      tokens.acceptAny("cascade", "restrict");
      return new SubscriptionStatement(name, new SubscriptionStatement.Drop(ifExists));
    }
    return new SubscriptionStatement(name, verb.is("create") ? parseCreation() : parseAlteration());
  }

  private SubscriptionStatement.Change parseCreation() {
    tokens.expect("connection");
    String connection = tokens.expectKind(Token.Kind.STRING);
    tokens.expect("publication");
    return new SubscriptionStatement.Create(
        connection, tokens.parseList(tokens::parseIdentifier), parseOptionalOptions());
  }

  private SubscriptionStatement.Change parseAlteration() {
    if (tokens.accept("connection")) {
      return new SubscriptionStatement.SetConnection(tokens.expectKind(Token.Kind.STRING));
    }
    if (tokens.isAt("enable") || tokens.isAt("disable")) {
      return new SubscriptionStatement.SetEnabled(tokens.next().is("enable"));
    }
    if (tokens.accept("owner", "to")) {
      return new SubscriptionStatement.SetOwner(roles.parseRole());
    }
    if (tokens.accept("skip")) {
      return new SubscriptionStatement.Skip(PublicationParser.parseOptions(tokens));
    }
    if (tokens.accept("refresh", "publication")) {
      return new SubscriptionStatement.AlterPublications(
          PublicationChange.Action.ADD, List.of(), parseOptionalOptions());
    }
    tokens.rejectUnsupported("rename");
    PublicationChange.Action action = tokens.acceptConstant(PublicationChange.Action.values());
    if (action == null) {
      throw tokens.createSyntaxError();
    }
    if (action == PublicationChange.Action.SET && tokens.isAt("(")) {
      return new SubscriptionStatement.SetOptions(PublicationParser.parseOptions(tokens));
    }
    tokens.expect("publication");
    return new SubscriptionStatement.AlterPublications(
        action, tokens.parseList(tokens::parseIdentifier), parseOptionalOptions());
  }

  private Map<String, String> parseOptionalOptions() {
    return tokens.accept("with") ? PublicationParser.parseOptions(tokens) : Map.of();
  }
}
