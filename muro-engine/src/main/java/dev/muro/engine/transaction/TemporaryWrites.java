package dev.muro.engine.transaction;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.StorageKeys;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.common.Bytes;
import dev.muro.common.MuroException;
import dev.muro.common.Span;
import dev.muro.common.SqlState;
import dev.muro.engine.statement.CompiledStatement;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.FunctionEffects;
import dev.muro.txn.api.PrivateScope;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction's {@link PrivateScope} open while it changes only temporary tables, so that
 * it blocks no writer of the permanent tables that it reads.
 */
final class TemporaryWrites {
  private final SnapshotConflicts conflicts;
  private @Nullable PrivateScope scope;

  /** The first statement with a temporary write, or else the latest one. */
  private @Nullable CompiledStatement firstStatement;

  /** The catalog that {@link #privateKeys} describes. Null until the scope was opened. */
  private @Nullable Catalog catalog;

  private Predicate<Bytes> privateKeys = _ -> false;
  private boolean isClosed;

  TemporaryWrites(SnapshotConflicts conflicts) {
    this.conflicts = conflicts;
  }

  /** Precedes each {@code statement} of a locking transaction, whose scope is {@code current}. */
  void beginStatement(CompiledStatement statement, PrivateScope current) {
    if (isClosed) {
      return;
    }
    scope = current;
    firstStatement = catalog == null ? statement : firstStatement;
    FunctionEffects effects = statement.getBound().effects();
    boolean writesRows =
        !statement.isReadOnly() && !(statement.getAction() instanceof BoundStatement.SchemaChange);
    if (effects.sharesLocks()
        || effects.hasLockingClause()
        || effects.readsAfterLock()
        || (writesRows && !mayWriteOnlyTemporaryTables(statement))) {
      closeScope();
    } else if (writesRows || catalog != null) {
      openScope(statement.getSchema().catalog());
    }
  }

  /** The scope closes by itself if a routine or a trigger writes a permanent table. */
  private static boolean mayWriteOnlyTemporaryTables(CompiledStatement statement) {
    Catalog used = statement.getSchema().catalog();
    return (statement.isRoutineCall() || statement.isQuery())
        ? statement
            .getDependencies()
            .streamRelationNames()
            .anyMatch(name -> Schemas.isTemporary(used, name) && used.containsName(name))
        : statement.writesOnlyTemporaryTables();
  }

  /** Follows {@code change}, which has turned the catalog {@code before} into {@code after}. */
  void recordChange(BoundStatement.SchemaChange change, Catalog before, Catalog after) {
    if (isClosed) {
      return;
    }
    boolean changesRelations =
        !before.tables().equals(after.tables()) || !before.views().equals(after.views());
    if (changesRelations
        && !(change instanceof BoundStatement.ObjectChange)
        && hasSamePermanentDefinitions(before, after)) {
      openScope(after);
    } else if (changesRelations || !before.objects().equals(after.objects())) {
      closeScope();
    } else if (catalog != null) {
      openScope(after);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Another instance costs only a comparison.
  private void openScope(Catalog used) {
    if (scope == null || firstStatement == null) {
      return;
    }
    if (used != catalog) {
      // The snapshot may precede the rows of a newer definition.
      if (conflicts.hasConflict(firstStatement)
          || !hasSamePermanentDefinitions(
              catalog == null ? firstStatement.getSchema().catalog() : catalog, used)) {
        closeScope();
        return;
      }
      catalog = used;
      Set<Integer> keySpaceIds =
          used.tables().values().stream()
              .filter(table -> Schemas.isTemporary(used, table.name()))
              .map(TableDescriptor::listKeySpaces)
              .flatMap(List::stream)
              .collect(Collectors.toSet());
      privateKeys =
          key -> Span.SYSTEM.contains(key) || keySpaceIds.contains(StorageKeys.getKeySpaceId(key));
    }
    scope.setPrivateKeys(privateKeys);
  }

  /** Makes all later reads lock, and the commit validate the earlier ones. */
  void closeScope() {
    isClosed = true;
    if (scope != null) {
      scope.close();
    }
  }

  /** Makes a retry lock its reads if {@code error} can come from their late validation. */
  void recordError(MuroException error) {
    if (error.getSqlState() == SqlState.SERIALIZATION_FAILURE
        && catalog != null
        && firstStatement != null
        && scope != null
        && !scope.isOpen()) {
      conflicts.addConflict(firstStatement);
    }
  }

  private static boolean hasSamePermanentDefinitions(Catalog before, Catalog after) {
    return before.equals(after)
        || (Stream.concat(streamChangedNames(before, after), streamChangedNames(after, before))
                .allMatch(name -> Schemas.isTemporary(after, name))
            && !SchemaObjects.affectsAllTables(before, after));
  }

  /** Returns the tables and views of {@code first} that {@code second} lacks in that form. */
  private static Stream<String> streamChangedNames(Catalog first, Catalog second) {
    return Stream.concat(
        first.tables().values().stream()
            .filter(table -> !table.equals(second.tables().get(table.id())))
            .map(TableDescriptor::name),
        first.views().values().stream()
            .filter(view -> !view.equals(second.views().get(view.name())))
            .map(ViewDescriptor::name));
  }
}
