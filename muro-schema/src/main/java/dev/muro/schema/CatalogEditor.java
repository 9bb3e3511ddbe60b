package dev.muro.schema;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Constraints;
import dev.muro.catalog.DomainDescriptor;
import dev.muro.catalog.ForeignKey;
import dev.muro.catalog.GeneratedColumns;
import dev.muro.catalog.IndexDefinition;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.LayoutChange;
import dev.muro.catalog.ObjectIdentifiers;
import dev.muro.catalog.Partitions;
import dev.muro.catalog.RetainedTypes;
import dev.muro.catalog.RewriteTarget;
import dev.muro.catalog.RowTypes;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDefinition;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.BoundStatement.Notice;
import dev.muro.sql.plan.CatalogEdit;
import dev.muro.types.SearchPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the catalog that a schema statement leads to. It touches no data.
 *
 * @param oidSalt differs between statements
 */
record CatalogEditor(
    Catalog catalog,
    ToDoubleFunction<TableDescriptor> tableSizes,
    Consumer<Notice> notices,
    long oidSalt) {
  RewriteTarget applyChange(BoundStatement.SchemaChange change) {
    Catalog edited = editCatalog(change);
    edited.tables().values().forEach(GeneratedColumns::checkTable);
    return new RewriteTarget(
        ObjectIdentifiers.assignOtherOids(catalog, edited, oidSalt),
        change instanceof BoundStatement.AlterTable alter ? alter.fillValues() : Map.of());
  }

  private Catalog editCatalog(BoundStatement.SchemaChange change) {
    return switch (change) {
      case BoundStatement.CreateTable(
              TableDefinition definition,
              boolean ifNotExists,
              var sequenceEdits) ->
          ifNotExists && reportIfExisting(definition.name())
              ? catalog
              : applyEdits(
                  numberForeignKeys(catalog.createTable(definition, tableSizes), definition.name()),
                  sequenceEdits);
      case BoundStatement.CreateTableAs create -> editCatalog(create.creation());
      case BoundStatement.ObjectChange objectChange -> applyEdits(catalog, objectChange.edits());
      case BoundStatement.CreateIndex(IndexDefinition definition, boolean ifNotExists) -> {
        // An index that is being built may still fail, and so does not count as existing.
        catalog.getIdleTable(definition.tableName());
        yield ifNotExists && reportIfExisting(definition.name())
            ? catalog
            : catalog.createIndex(definition);
      }
      case BoundStatement.AlterTable alter -> {
        alter.notices().forEach(notices);
        Catalog result = catalog.alterTable(alter.alteration(), tableSizes);
        reportCascades(alter.alteration().tableName(), result);
        yield applyEdits(
            numberForeignKeys(result, alter.alteration().tableName()), alter.sequenceEdits());
      }
      case BoundStatement.SetLayout(LayoutChange layoutChange, _) ->
          catalog.applyLayoutChange(layoutChange);
      case BoundStatement.Truncate truncate -> {
        Catalog result = catalog.truncateTables(truncate.tableNames(), truncate.cascade());
        yield truncate.restartsIdentity()
            ? SchemaObjects.restartIdentities(catalog, result)
            : result;
      }
      case BoundStatement.DropTable drop -> {
        List<String> names =
            resolveNames("table", drop.tableNames(), this::findTableOrPartition, drop.ifExists());
        List<TableDescriptor> tables =
            names.stream().flatMap(name -> catalog.findTable(name).stream()).toList();
        Catalog result =
            Views.dropDefinitions(
                RowTypes.dropRoutines(
                    Partitions.dropPartitions(catalog, names, drop.cascade()),
                    tables,
                    drop.cascade()),
                Stream.concat(
                        names.stream(),
                        tables.stream()
                            .flatMap(table -> table.indexes().stream())
                            .map(IndexDescriptor::name))
                    .toList(),
                drop.cascade());
        yield SchemaObjects.dropOwnedSequences(
            result.dropTables(tables, drop.cascade()), names, drop.cascade());
      }
      case BoundStatement.DropSchemas drop -> dropSchemas(drop);
      case BoundStatement.CreateView(var view, var replace) ->
          Views.createView(catalog, view, replace);
      case BoundStatement.DropView drop ->
          Views.dropDefinitions(
              catalog,
              resolveNames(
                  "view",
                  drop.viewNames(),
                  name ->
                      Optional.ofNullable(catalog.views().get(name))
                          .map(ViewDescriptor::name)
                          .filter(_ -> TablePartition.find(catalog, name).isEmpty()),
                  drop.ifExists()),
              drop.cascade());
      case BoundStatement.DropIndex drop -> {
        Catalog result = catalog;
        for (IndexDescriptor index :
            resolveNames("index", drop.indexNames(), catalog::findIndex, drop.ifExists())) {
          result =
              Views.dropDefinitions(result, List.of(index.name()), drop.cascade()).dropIndex(index);
        }
        yield result;
      }
      case BoundStatement.AddPartition addition -> addition.applyTo(catalog);
      case BoundStatement.Maintenance _ -> catalog;
      case BoundStatement.AlterDomain alter ->
          new DomainDescriptor(alter.domain()).replaceIn(catalog);
      case BoundStatement.EditAndRewrite rewrite -> rewrite.edit().applyTo(catalog, notices);
      case BoundStatement.AlterTypes alter ->
          applyEdits(alter.change().applyTo(catalog), alter.sequenceEdits());
      case BoundStatement.AlterInSteps _ ->
          throw new IllegalArgumentException("change must be applied step by step");
    };
  }

  private Optional<String> findTableOrPartition(String name) {
    return Optional.of(name)
        .filter(
            _ ->
                catalog.findTable(name).isPresent()
                    || TablePartition.find(catalog, name).isPresent());
  }

  private Catalog numberForeignKeys(Catalog result, String tableName) {
    // A statement that renames its table adds no key.
    if (result.findTable(tableName).isEmpty()) {
      return result;
    }
    return Constraints.numberNewForeignKeys(catalog, result, tableName);
  }

  /** Returns own keys for the tables that {@code change} keeps while it removes their parent. */
  List<LayoutChange.Recluster> listDetachments(BoundStatement.SchemaChange change) {
    if (!(change instanceof BoundStatement.DropTable
        || change instanceof BoundStatement.DropSchemas
        || change instanceof BoundStatement.Truncate)) {
      return List.of();
    }
    Set<Integer> keptIds = editCatalog(change).tables().keySet();
    return catalog.tables().values().stream()
        .filter(table -> table.parentKey() != null && keptIds.contains(table.id()))
        .filter(
            table ->
                !keptIds.contains(Objects.requireNonNull(table.parentKey()).referencedTableId()))
        .map(table -> new LayoutChange.Recluster(table.name(), null, List.of()))
        .toList();
  }

  /** Returns the change that drops {@code tableNames} with CASCADE. */
  static BoundStatement.DropTable createDrop(List<String> tableNames) {
    return new BoundStatement.DropTable(
        tableNames.stream().map(name -> new QualifiedName(SearchPath.USER_SCHEMA, name)).toList(),
        false,
        true);
  }

  private Catalog dropSchemas(BoundStatement.DropSchemas drop) {
    drop.absentNames()
        .forEach(
            name ->
                notices.accept(
                    new Notice(
                        SqlState.SUCCESSFUL_COMPLETION,
                        "schema \"" + name + "\" does not exist, skipping")));
    List<String> names =
        drop.names().stream()
            .flatMap(schema -> Schemas.listMembers(catalog, schema).stream())
            .map(SecuredObject::name)
            .toList();
    if (!names.isEmpty()) {
      if (!drop.cascade()) {
        throw Views.createDependencyError(
            "schema " + Schemas.getSchema(catalog, names.getFirst()), names.getFirst());
      }
      notices.accept(
          new Notice(
              SqlState.SUCCESSFUL_COMPLETION,
              "drop cascades to " + names.size() + " other objects"));
    }
    Catalog result =
        Views.dropDefinitions(
            editCatalog(
                createDrop(
                    names.stream().filter(name -> catalog.findTable(name).isPresent()).toList())),
            names,
            true);
    for (SequenceDescriptor sequence : result.listObjects(SequenceDescriptor.class)) {
      result =
          names.contains(sequence.name())
              ? SchemaObjects.dropSequence(result, sequence, true)
              : result;
    }
    // A type can use only older ones.
    MuroException failure = null;
    int keptCount = 0;
    for (UserType type : UserType.listTypes(result).reversed()) {
      try {
        result = names.contains(type.name()) ? type.dropFrom(result) : result;
      } catch (MuroException e) {
        if (e.getSqlState() != SqlState.DEPENDENT_OBJECTS_STILL_EXIST
            || !drop.names().stream().allMatch(SearchPath::isTemporarySchema)) {
          throw e;
        }
        result = RetainedTypes.moveToPublic(result, type.name());
        if (UserType.findType(result, type.name()).isPresent()) {
          failure = e;
          keptCount++;
        }
      }
    }
    // A temporary type stays while a permanent definition names it, but the other objects do not.
    if (failure != null) {
      if (keptCount == names.size()) {
        throw failure;
      }
      return result;
    }
    for (String schema : drop.names()) {
      result =
          SchemaObjects.replaceObjects(
              AccessControl.of(result).renameSchemaDefaults(schema, null).storeIn(result),
              new SchemaObject.Schema(schema)::equals,
              List.of());
    }
    return result;
  }

  /**
   * Sends one notice for the foreign keys that tables other than {@code tableName} lack in {@code
   * result}.
   */
  private void reportCascades(String tableName, Catalog result) {
    List<String> dropped = new ArrayList<>();
    for (TableDescriptor table : catalog.tables().values()) {
      if (!table.name().equals(tableName) && !table.equals(result.tables().get(table.id()))) {
        List<String> kept =
            result.getTable(table.name()).foreignKeys().stream().map(ForeignKey::name).toList();
        table.foreignKeys().stream()
            .filter(key -> !kept.contains(key.name()))
            .forEach(key -> dropped.add("constraint " + key.name() + " on table " + table.name()));
      }
    }
    if (!dropped.isEmpty()) {
      notices.accept(
          new Notice(
              SqlState.SUCCESSFUL_COMPLETION, "drop cascades to " + String.join(", ", dropped)));
    }
  }

  /**
   * Returns whether a relation is called {@code name}, and sends the notice of IF NOT EXISTS if so.
   */
  private boolean reportIfExisting(@Nullable String name) {
    boolean exists = name != null && catalog.containsSettledName(name);
    if (exists) {
      notices.accept(
          new Notice(
              SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists, skipping"));
    }
    return exists;
  }

  private Catalog applyEdits(Catalog original, List<CatalogEdit> edits) {
    Catalog result = original;
    for (CatalogEdit edit : edits) {
      result = edit.applyTo(result, notices);
    }
    return result;
  }

  private <T> List<T> resolveNames(
      String kind,
      List<QualifiedName> names,
      Function<String, Optional<T>> finder,
      boolean ifExists) {
    List<T> found = new ArrayList<>();
    for (QualifiedName resolved : names) {
      String name = resolved.name();
      boolean isOnPath = resolved.schema() != null;
      Optional<T> match = isOnPath ? finder.apply(name) : Optional.empty();
      String message = kind + " \"" + name + "\" does not exist";
      if (match.isPresent()) {
        found.add(match.get());
      } else if (isOnPath && catalog.containsSettledName(name)) {
        throw new MuroException(
            SqlState.WRONG_OBJECT_TYPE, "relation \"" + name + "\" is not of the kind " + kind);
      } else if (ifExists) {
        notices.accept(new Notice(SqlState.SUCCESSFUL_COMPLETION, message + ", skipping"));
      } else {
        throw new MuroException(
            kind.equals("index") ? SqlState.UNDEFINED_OBJECT : SqlState.UNDEFINED_TABLE, message);
      }
    }
    return found;
  }
}
