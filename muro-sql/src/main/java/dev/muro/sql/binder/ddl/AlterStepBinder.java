package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.Constraints;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.common.SqlState;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.ast.TableAction;
import dev.muro.sql.ast.TableConstraint;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.sql.plan.CatalogEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Divides the clauses of ALTER TABLE into those that one schema change can apply together. */
record AlterStepBinder(BindContext context, SchemaBinder definitions) {
  BoundStatement.SchemaChange bindStatement(Statement.AlterTable alter) {
    if (alter.actions().size() == 1
        && alter.actions().getFirst() instanceof TableAction.SetReplicaIdentity set) {
      return new ReplicaIdentityBinder(context).bindChange(alter.table(), set);
    }
    var inherited = new PartitionBinder(context, definitions).bindAlteration(alter);
    if (inherited != null) {
      return inherited;
    }
    NameResolver names = context.getNames();
    TableDescriptor table = names.resolveUtilityTarget(alter.table());
    List<List<TableAction>> steps = groupActions(alter.actions());
    if (steps.size() > 1) {
      return new BoundStatement.AlterInSteps(
          steps.stream()
              .map(step -> createStep(new Statement.AlterTable(alter.table(), step)))
              .toList());
    }
    return switch (alter.actions().getFirst()) {
      case TableAction.SetType _ ->
          new TypeChangeBinder(context, definitions, table)
              .bindClauses(alter.actions().stream().map(TableAction.SetType.class::cast).toList());
      case TableAction.ValidateConstraint(String name) ->
          new BoundStatement.EditAndRewrite(
              "ALTER TABLE",
              (catalog, _) -> Constraints.validateConstraint(catalog, table.name(), name));
      case TableAction.SetTriggerMode set ->
          ObjectBinder.createChange("ALTER TABLE", TriggerBinder.bindModeChange(table.name(), set));
      case TableAction.RenameConstraint(String name, String newName) ->
          ObjectBinder.createChange(
              "ALTER TABLE",
              (catalog, _) -> {
                String storedName = Schemas.toConstraintName(catalog, table, name);
                return Constraints.renameConstraint(
                    catalog,
                    table.name(),
                    storedName,
                    storedName.equals(name)
                        ? newName
                        : Schemas.toSiblingName(catalog, table.name(), newName));
              });
      default -> new AlterTableBinder(definitions, context, table).bindActions(alter.actions());
    };
  }

  private Function<Catalog, BoundStatement.SchemaChange> createStep(Statement.AlterTable step) {
    NameResolver names = context.getNames();
    return catalog ->
        new SchemaBinder(
                new BindContext(
                    new NameResolver(catalog, names.getSystemViews(), names.getSearchPath()),
                    List.of(),
                    context.getTimeLiterals()))
            .bindChange(step);
  }

  /**
   * Drops precede a new primary key and type changes, except those of columns, which USING may
   * read. Validations, trigger modes and replica identities come last.
   */
  private static List<List<TableAction>> groupActions(List<TableAction> actions) {
    boolean changesTypes = actions.stream().anyMatch(TableAction.SetType.class::isInstance);
    boolean addsPrimaryKey = actions.stream().anyMatch(AlterStepBinder::addsPrimaryKey);
    Map<Integer, List<TableAction>> steps = new TreeMap<>();
    for (int index = 0; index < actions.size(); index++) {
      TableAction action = actions.get(index);
      int stepIndex =
          switch (action) {
            case TableAction.SetType _ -> 1;
            case TableAction.DropColumn _ -> addsPrimaryKey && !changesTypes ? 0 : 2;
            case TableAction.ValidateConstraint _,
                TableAction.SetTriggerMode _,
                TableAction.SetReplicaIdentity _ ->
                3 + index;
            default ->
                (changesTypes || addsPrimaryKey) && AlterTableBinder.getPassIndex(action) == 0
                    ? 0
                    : 2;
          };
      steps.computeIfAbsent(stepIndex, _ -> new ArrayList<>()).add(action);
    }
    return List.copyOf(steps.values());
  }

  private static boolean addsPrimaryKey(TableAction action) {
    return switch (action) {
      case TableAction.AddConstraint add -> add.constraint() instanceof TableConstraint.PrimaryKey;
      case TableAction.AddColumn add ->
          add.constraints().stream().anyMatch(TableConstraint.PrimaryKey.class::isInstance);
      default -> false;
    };
  }

  static BoundStatement.SchemaChange skipAlteration(QualifiedName table) {
    CatalogEdit reportAbsence =
        (catalog, notices) -> {
          notices.accept(
              new BoundStatement.Notice(
                  SqlState.SUCCESSFUL_COMPLETION,
                  "relation \"" + table.name() + "\" does not exist, skipping"));
          return catalog;
        };
    return new BoundStatement.ObjectChange("ALTER TABLE", List.of(reportAbsence));
  }
}
