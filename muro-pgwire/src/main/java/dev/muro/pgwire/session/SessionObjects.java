package dev.muro.pgwire.session;

import dev.muro.common.SqlState;
import dev.muro.types.Values;
import java.util.Arrays;
import java.util.List;

/** A session's prepared statements and portals. Removing a portal closes its cursor. */
final class SessionObjects {
  private static final int MAX_STATEMENT_COUNT = 10_000;
  private static final int MAX_PORTAL_COUNT = 1000;

  private final NameTable<ClientStatement> statements =
      new NameTable<>(
          "prepared statement",
          MAX_STATEMENT_COUNT,
          SqlState.INVALID_SQL_STATEMENT_NAME,
          SqlState.DUPLICATE_PSTATEMENT);
  private final NameTable<Portal> portals =
      new NameTable<>(
          "portal", MAX_PORTAL_COUNT, SqlState.INVALID_CURSOR_NAME, SqlState.DUPLICATE_CURSOR);

  NameTable<ClientStatement> getStatements() {
    return statements;
  }

  /** Compacts the statements. Returns their estimated heap, with the portals' parameters. */
  long compactStatements() {
    return statements.listEntries().stream().mapToLong(ClientStatement::compact).sum()
        + portals.listEntries().stream()
            .flatMap(portal -> Arrays.stream(portal.getParameters()))
            .mapToLong(Values::estimateHeapBytes)
            .sum();
  }

  Portal getPortal(String name) {
    return portals.get(name);
  }

  void addPortal(String name, Portal portal) {
    if (name.isEmpty()) {
      removePortal(name);
    }
    portals.add(name, portal);
  }

  void removePortal(String name) {
    Portal portal = portals.find(name);
    if (portal != null) {
      portals.remove(name);
      portal.replaceResult(null);
    }
  }

  List<Portal> listPortals() {
    return portals.listEntries();
  }

  void retainPortals(List<Portal> retained) {
    portals.listNames().stream()
        .filter(name -> !retained.contains(portals.get(name)))
        .forEach(this::removePortal);
  }

  void removeAllPortals() {
    portals.visitEntries((_, portal) -> portal.replaceResult(null));
    portals.clear();
  }

  /** Forgets the recorded changes, and starts or stops recording them. */
  void setRecording(boolean recording) {
    statements.setRecording(recording);
    portals.setRecording(recording);
  }

  /** Restores the objects that existed when recording started. Call it with all portals removed. */
  void undoChanges() {
    statements.undoChanges();
    portals.undoChanges();
  }
}
