package dev.muro.sql.parser;

import dev.muro.catalog.access.Role;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.resource.SessionPriority;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.AccessChange;
import dev.muro.sql.ast.AccessChange.ChangeMembers;
import dev.muro.sql.ast.AccessChange.PrivilegeName;
import dev.muro.sql.ast.AccessChange.Recipients;
import dev.muro.sql.ast.AccessChange.RoleName;
import dev.muro.sql.ast.AccessChange.RoleOptions;
import dev.muro.sql.ast.AccessChange.TargetKind;
import dev.muro.sql.ast.AccessChange.Targets;
import dev.muro.sql.ast.Statement;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the statements about roles, owners and privileges. */
record AccessParser(TokenStream tokens, ObjectParser objects) {
  /** Returns null, and consumes nothing, if the next statement is of another kind. */
  @Nullable Statement parseIfPresent() {
    if (Stream.of("create", "alter", "drop").anyMatch(tokens::isAt)) {
      if (tokens.peek(1).is("publication")) {
        return new PublicationParser(tokens, this).parseStatement();
      }
      if (tokens.peek(1).is("subscription")) {
        return new SubscriptionParser(tokens, this).parseStatement();
      }
    }
    for (String noun : List.of("role", "user", "group")) {
      if (tokens.accept("create", noun)) {
        return new Statement.ChangeAccess("CREATE ROLE", parseCreateRole(noun.equals("user")));
      }
      if (tokens.accept("alter", noun)) {
        return new Statement.ChangeAccess("ALTER ROLE", parseAlterRole());
      }
      if (tokens.accept("drop", noun)) {
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.ChangeAccess(
            "DROP ROLE",
            new AccessChange.DropRoles(tokens.parseList(tokens::parseIdentifier), ifExists));
      }
    }
    if (tokens.isAt("grant") || tokens.isAt("revoke")) {
      String verb = tokens.peek().text().toUpperCase(Locale.ROOT);
      AccessChange change = parseGrant();
      return new Statement.ChangeAccess(
          change instanceof ChangeMembers ? verb + " ROLE" : verb, change);
    }
    if (tokens.accept("alter", "default", "privileges")) {
      return new Statement.ChangeAccess("ALTER DEFAULT PRIVILEGES", parseDefaults());
    }
    if (tokens.accept("reassign", "owned", "by")) {
      List<RoleName> oldOwners = tokens.parseList(this::parseRole);
      tokens.expect("to");
      return new Statement.ChangeAccess(
          "REASSIGN OWNED", new AccessChange.ReassignOwned(oldOwners, parseRole()));
    }
    tokens.rejectUnsupported("drop", "owned");
    if (tokens.accept("alter", "system", "set", "muro", ".", "max_privilege_age")) {
      tokens.acceptAny("to", "=");
      return new Statement.ChangeAccess(
          "ALTER SYSTEM", new AccessChange.SetPrivilegeAge(tokens.expectKind(Token.Kind.STRING)));
    }
    return isAtOwnerChange() ? parseOwnerChange() : null;
  }

  private AccessChange parseCreateRole(boolean isUser) {
    String name = tokens.parseIdentifier();
    List<ChangeMembers> memberships = new ArrayList<>();
    RoleOptions options =
        parseRoleOptions(isUser, () -> parseMembership(new RoleName(name, false), memberships));
    return new AccessChange.CreateRole(name, options, List.copyOf(memberships));
  }

  private boolean parseMembership(RoleName role, List<ChangeMembers> memberships) {
    boolean isAdmin = tokens.isAt("admin");
    if (tokens.accept("in", "role") || tokens.accept("in", "group")) {
      return memberships.add(
          new ChangeMembers(
              tokens.parseList(this::parseRole),
              new Recipients(true, List.of(role), false, false)));
    }
    return tokens.acceptAny("role", "user", "admin")
        && memberships.add(
            new ChangeMembers(
                List.of(role),
                new Recipients(true, tokens.parseList(this::parseRole), isAdmin, false)));
  }

  private AccessChange parseAlterRole() {
    tokens.rejectUnsupported("all");
    RoleName role = parseRole();
    if (tokens.accept("rename", "to")) {
      return new AccessChange.RenameRole(role, tokens.parseIdentifier());
    }
    boolean addsUsers = tokens.accept("add", "user");
    if (addsUsers || tokens.accept("drop", "user")) {
      return new ChangeMembers(
          List.of(role),
          new Recipients(addsUsers, tokens.parseList(this::parseRole), false, false));
    }
    tokens.rejectUnsupported("in", "database");
    boolean isSet = tokens.isAt("set");
    if (tokens.acceptAny("set", "reset")) {
      if ((!isSet && tokens.accept("all")) || isPriorityName(tokens.parseIdentifier())) {
        return new AccessChange.SetPriority(role, isSet ? parseSettingValue() : null);
      }
      throw SqlErrors.createUnsupported(
          "ALTER ROLE ... SET of another parameter than muro.priority");
    }
    return new AccessChange.AlterRole(role, parseRoleOptions(false, () -> false));
  }

  /** Consumes the rest of a parameter's name. pg_dumpall quotes the name as a whole. */
  private boolean isPriorityName(String firstPart) {
    return SessionPriority.SETTING_NAME.equalsIgnoreCase(
        tokens.accept(".") ? firstPart + "." + tokens.parseIdentifier() : firstPart);
  }

  /** Returns null for DEFAULT. */
  private @Nullable String parseSettingValue() {
    if (!tokens.accept("=")) {
      tokens.expect("to");
    }
    if (tokens.accept("default")) {
      return null;
    }
    return tokens.peek().kind() == Token.Kind.STRING
        ? tokens.expectKind(Token.Kind.STRING)
        : tokens.parseIdentifier();
  }

  private RoleOptions parseRoleOptions(boolean impliesLogin, BooleanSupplier otherOptionParser) {
    tokens.accept("with");
    Map<Role.Attribute, Boolean> attributes = new EnumMap<>(Role.Attribute.class);
    Map<String, String> texts = new HashMap<>();
    while (!tokens.isAtStatementEnd()) {
      if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
        addOption(
            texts, "password", tokens.accept("null") ? "" : tokens.expectKind(Token.Kind.STRING));
      } else if (tokens.accept("valid", "until")) {
        addOption(texts, "until", tokens.expectKind(Token.Kind.STRING));
      } else if (tokens.accept("connection", "limit")) {
        if (tokens.parseInteger() != -1) {
          throw SqlErrors.createUnsupported("CONNECTION LIMIT");
        }
      } else if (!otherOptionParser.getAsBoolean()) {
        parseAttribute(attributes);
      }
    }
    if (impliesLogin) {
      attributes.putIfAbsent(Role.Attribute.LOGIN, true);
    }
    return new RoleOptions(attributes, texts.get("password"), texts.get("until"));
  }

  private void parseAttribute(Map<Role.Attribute, Boolean> attributes) {
    for (Role.Attribute attribute : Role.Attribute.values()) {
      String keyword = attribute.name().toLowerCase(Locale.ROOT);
      boolean isSet = tokens.accept(keyword);
      if (isSet || tokens.accept("no" + keyword)) {
        addOption(attributes, attribute, isSet);
        return;
      }
    }
    throw tokens.createSyntaxError();
  }

  private static <K, V> void addOption(Map<K, V> options, K key, V value) {
    if (options.put(key, value) != null) {
      throw SqlErrors.createSyntaxError("conflicting or redundant options");
    }
  }

  RoleName parseRole() {
    String text = tokens.peek().text();
    return tokens.acceptAny("current_user", "current_role", "session_user")
        ? new RoleName(text, true)
        : new RoleName(tokens.parseIdentifier(), false);
  }

  private AccessChange parseGrant() {
    boolean isGrant = tokens.next().is("grant");
    boolean revokesOption =
        !isGrant
            && (tokens.accept("grant", "option", "for") || tokens.accept("admin", "option", "for"));
    List<PrivilegeName> privileges = tokens.parseList(this::parsePrivilege);
    return tokens.accept("on")
        ? new AccessChange.ChangeGrants(
            privileges, parseTargets(), parseRecipients(isGrant, revokesOption, "grant"))
        : new ChangeMembers(
            privileges.stream().map(group -> new RoleName(group.name(), false)).toList(),
            parseRecipients(isGrant, revokesOption, "admin"));
  }

  private PrivilegeName parsePrivilege() {
    return new PrivilegeName(
        tokens.accept("all", "privileges") ? "all" : tokens.parseLabel(),
        tokens.parseOptionalColumnList());
  }

  private Targets parseTargets() {
    for (TargetKind kind :
        List.of(
            TargetKind.TABLE,
            TargetKind.SEQUENCE,
            TargetKind.FUNCTION,
            TargetKind.PROCEDURE,
            TargetKind.ROUTINE)) {
      if (tokens.accept("all", kind.name().toLowerCase(Locale.ROOT) + "s", "in", "schema")) {
        return new Targets(kind, true, tokens.parseList(this::parseTargetName));
      }
    }
    TargetKind kind = null;
    if (tokens.peek(1).isIdentifier()) {
      if (Stream.of("type", "domain", "language", "large", "foreign", "tablespace", "parameter")
          .anyMatch(tokens::isAt)) {
        throw SqlErrors.createUnsupported(
            "a privilege on " + tokens.peek().text().toUpperCase(Locale.ROOT));
      }
      kind = tokens.acceptConstant(TargetKind.values());
    }
    return new Targets(
        kind == null ? TargetKind.TABLE : kind, false, tokens.parseList(this::parseTargetName));
  }

  private Statement.ObjectName parseTargetName() {
    return objects.parseObjectName(Statement.ObjectKind.FUNCTION);
  }

  private Recipients parseRecipients(boolean isGrant, boolean revokesOption, String optionName) {
    tokens.expect(isGrant ? "to" : "from");
    List<RoleName> roles =
        tokens.parseList(
            () -> {
              tokens.accept("group");
              return parseRole();
            });
    boolean hasOption = isGrant ? tokens.accept("with", optionName, "option") : revokesOption;
    tokens.rejectUnsupported("granted", "by");
    return new Recipients(
        isGrant,
        roles,
        hasOption,
        !isGrant && !tokens.accept("restrict") && tokens.accept("cascade"));
  }

  private AccessChange parseDefaults() {
    List<RoleName> owners = List.of(new RoleName("current_user", true));
    List<String> schemas = List.of();
    while (!tokens.isAt("grant") && !tokens.isAt("revoke")) {
      if (tokens.accept("for", "role") || tokens.accept("for", "user")) {
        owners = tokens.parseList(this::parseRole);
      } else {
        tokens.expect("in", "schema");
        schemas = tokens.parseList(tokens::parseIdentifier);
      }
    }
    boolean isGrant = tokens.next().is("grant");
    boolean revokesOption = !isGrant && tokens.accept("grant", "option", "for");
    List<PrivilegeName> privileges = tokens.parseList(this::parsePrivilege);
    tokens.expect("on");
    List.of("types", "schemas").forEach(tokens::rejectUnsupported);
    SecuredObject.Kind kind = SecuredObject.Kind.TABLE;
    if (tokens.acceptAny("functions", "routines")) {
      kind = SecuredObject.Kind.FUNCTION;
    } else if (tokens.accept("sequences")) {
      kind = SecuredObject.Kind.SEQUENCE;
    } else {
      tokens.expect("tables");
    }
    return new AccessChange.ChangeDefaults(
        owners, schemas, privileges, kind, parseRecipients(isGrant, revokesOption, "grant"));
  }

  /**
   * Looks for OWNER TO at the end of an ALTER that neither renames a column called owner nor has
   * several clauses.
   */
  private boolean isAtOwnerChange() {
    int length = 0;
    while (tokens.isAt("alter")
        && !tokens.peek(length).is(";")
        && tokens.peek(length).kind() != Token.Kind.END) {
      length++;
    }
    return length >= 6
        && tokens.peek(length - 3).is("owner")
        && tokens.peek(length - 2).is("to")
        && Stream.of("rename", "column", "constraint", ",").noneMatch(tokens.peek(length - 4)::is);
  }

  private Statement parseOwnerChange() {
    tokens.expect("alter");
    String commandTag = "ALTER " + tokens.peek().text().toUpperCase(Locale.ROOT);
    TargetKind kind =
        tokens.accept("domain") ? TargetKind.TYPE : tokens.acceptConstant(TargetKind.values());
    if (kind == null) {
      throw SqlErrors.createUnsupported(commandTag);
    }
    boolean ifExists = tokens.accept("if", "exists");
    tokens.accept("only");
    Targets target = new Targets(kind, false, List.of(parseTargetName()));
    tokens.expect("owner", "to");
    return new Statement.ChangeAccess(
        commandTag, new AccessChange.ChangeOwner(target, ifExists, parseRole()));
  }
}
