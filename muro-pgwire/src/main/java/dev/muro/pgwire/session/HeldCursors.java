package dev.muro.pgwire.session;

import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The WITH HOLD cursors that have outlasted their transactions. */
final class HeldCursors {
  private static final int MAX_CURSOR_COUNT = 1000;

  record Position(Portal portal, long rowNumber) {}

  private final Map<String, Portal> portals = new HashMap<>();

  /** Those of a transaction that is committing. */
  private final Map<String, Portal> uncommitted = new HashMap<>();

  /** A replay can still restore these. */
  private final Set<Portal> closedPortals = new HashSet<>();

  @Nullable Portal findPortal(String name) {
    return portals.get(name);
  }

  int getCount() {
    return portals.size();
  }

  void visitPortals(BiConsumer<String, Portal> visitor) {
    portals.forEach(visitor);
  }

  /** Takes over the cursor of {@code portal} with all its rows, if it is declared WITH HOLD. */
  void addIfHoldable(String name, Portal portal) {
    Statement.DeclareCursor declaration = portal.getDeclaration();
    if (declaration == null || !declaration.isHoldable()) {
      return;
    }
    if (portals.size() + uncommitted.size() >= MAX_CURSOR_COUNT) {
      throw new MuroException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session may hold at most " + MAX_CURSOR_COUNT + " cursors");
    }
    if (portal.getResult() instanceof SqlCursor cursor) {
      cursor.storeRemainingRows();
      uncommitted.put(name, portal.createHeldPortal(declaration));
    }
  }

  void recordCommit() {
    portals.putAll(uncommitted);
    uncommitted.clear();
  }

  void closeUncommitted() {
    uncommitted.forEach((_, portal) -> portal.replaceResult(null));
    uncommitted.clear();
  }

  void closeCursors(Predicate<String> isClosed) {
    portals
        .entrySet()
        .removeIf(entry -> isClosed.test(entry.getKey()) && closedPortals.add(entry.getValue()));
  }

  /** Releases the rows of the closed cursors. No replay may be possible any more. */
  void deleteClosedCursors() {
    if (!closedPortals.isEmpty()) {
      closedPortals.forEach(portal -> portal.replaceResult(null));
      closedPortals.clear();
    }
  }

  Map<String, Position> savePositions() {
    if (portals.isEmpty()) {
      return Map.of();
    }
    Map<String, Position> positions = new HashMap<>();
    portals.forEach(
        (name, portal) ->
            positions.put(
                name,
                new Position(
                    portal,
                    portal.getResult() instanceof SqlCursor cursor ? cursor.getPosition() : 0)));
    return positions;
  }

  void restorePositions(Map<String, Position> positions) {
    closeUncommitted();
    positions.forEach(
        (name, position) -> {
          portals.put(name, position.portal());
          closedPortals.remove(position.portal());
          if (position.portal().getResult() instanceof SqlCursor cursor) {
            cursor.setPosition(position.rowNumber());
          }
        });
  }
}
