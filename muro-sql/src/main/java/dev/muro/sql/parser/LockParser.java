package dev.muro.sql.parser;

import dev.muro.catalog.access.Privilege;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.Statement.TableLockStrength;
import java.util.List;

/** Parses LOCK after its first keyword. */
record LockParser(TokenStream tokens) {
  Statement parseLock() {
    tokens.accept("table");
    List<QualifiedName> names = tokens.parseList(this::parseTableName);
    TableLockStrength strength = TableLockStrength.EXCLUSIVE;
    Privilege privilege = Privilege.UPDATE;
    if (tokens.accept("in")) {
      if (tokens.isAt("access", "share")) {
        privilege = Privilege.SELECT;
      } else if (tokens.isAt("row", "exclusive")) {
        privilege = Privilege.INSERT;
      }
      strength = parseMode();
      tokens.expect("mode");
    }
    return new Statement.LockTables(names, strength, privilege, !tokens.accept("nowait"));
  }

  private QualifiedName parseTableName() {
    tokens.accept("only");
    QualifiedName name = tokens.parseQualifiedName();
    tokens.accept("*");
    return name;
  }

  private TableLockStrength parseMode() {
    if (tokens.accept("access", "share")
        || tokens.accept("row", "share")
        || tokens.accept("row", "exclusive")
        || tokens.accept("share", "update", "exclusive")) {
      return TableLockStrength.NONE;
    }
    if (tokens.accept("share", "row", "exclusive")
        || tokens.accept("exclusive")
        || tokens.accept("access", "exclusive")) {
      return TableLockStrength.EXCLUSIVE;
    }
    tokens.expect("share");
    return TableLockStrength.SHARED;
  }
}
