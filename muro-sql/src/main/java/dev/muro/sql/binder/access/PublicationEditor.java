package dev.muro.sql.binder.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.GeneratedColumns;
import dev.muro.catalog.Partitions;
import dev.muro.catalog.Publication;
import dev.muro.catalog.Publication.Members;
import dev.muro.catalog.Publication.Operation;
import dev.muro.catalog.SchemaObjects;
import dev.muro.catalog.Schemas;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePartition;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Ownership;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.PublicationChange;
import dev.muro.sql.ast.PublicationChange.Action;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.binder.NameResolver;
import dev.muro.sql.parser.UtilityParser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Applies one statement that changes publications, with PostgreSQL 15's permissions. */
record PublicationEditor(AccessContext context) {
  Catalog applyChange(PublicationChange change) {
    return switch (change) {
      case PublicationChange.Create create -> createPublication(create);
      case PublicationChange.AlterMembers alter ->
          storePublication(alterMembers(requireOwned(alter.name()), alter));
      case PublicationChange.SetOptions(var name, var options) ->
          storePublication(applyOptions(requireOwned(name), options));
      case PublicationChange.Rename(var name, var newName) ->
          renamePublication(requireOwned(name), newName);
      case PublicationChange.SetOwner set -> changeOwner(requireOwned(set.name()), set);
      case PublicationChange.Drop drop -> dropPublications(drop);
    };
  }

  private Catalog createPublication(PublicationChange.Create create) {
    checkNewName(create.name());
    return storePublication(
        applyOptions(
            new Publication(
                create.name(),
                resolveMembers(create.members(), /* addsMembers= */ true),
                List.of(Operation.values()),
                false),
            create.options()));
  }

  private Catalog storePublication(Publication publication) {
    Catalog catalog = context.getCatalog();
    for (String name : publication.members().columnsByRelation().keySet()) {
      boolean isPartitioned =
          catalog
              .findTable(name)
              .filter(table -> table.layout().partitioning() != null)
              .isPresent();
      if (!publication.members().schemas().isEmpty()
          || (isPartitioned && !publication.publishesViaRoot())) {
        throw new MuroException(
            SqlState.INVALID_PARAMETER_VALUE,
            "cannot use a column list for relation \"%s\" with TABLES IN SCHEMA, or for a partitioned table without publish_via_partition_root"
                .formatted(name));
      }
    }
    return publication.replaceIn(catalog, publication.name());
  }

  private void checkNewName(String name) {
    context
        .getAccess()
        .checkPrivilege(context.getRoleId(), SecuredObject.DATABASE, Privilege.CREATE);
    if (Publication.find(context.getCatalog(), name).isPresent()) {
      throw new MuroException(
          SqlState.DUPLICATE_OBJECT, "publication \"" + name + "\" already exists");
    }
  }

  private Publication requireOwned(String name) {
    Publication publication =
        Publication.find(context.getCatalog(), name)
            .orElseThrow(() -> new MuroException(SqlState.UNDEFINED_OBJECT, describeAbsence(name)));
    context.getAccess().checkOwner(context.getRoleId(), SecuredObject.ofPublication(name));
    return publication;
  }

  private static String describeAbsence(String name) {
    return "publication \"" + name + "\" does not exist";
  }

  private Members resolveMembers(PublicationChange.Members members, boolean addsMembers) {
    AccessContext.checkPermitted(
        !addsMembers
            || (!members.isAllTables() && members.schemas().isEmpty())
            || context.getAccess().isSuperuser(context.getRoleId()),
        "must be superuser to publish all tables, or those of a schema");
    members.schemas().forEach(new ObjectResolver(context)::checkUserSchema);
    Set<String> names = new LinkedHashSet<>();
    Map<String, List<Integer>> columns = new LinkedHashMap<>();
    for (PublicationChange.Table table : members.tables()) {
      String name = resolveTable(table.name(), addsMembers);
      if (!table.columns().isEmpty()) {
        if (!addsMembers) {
          throw SqlErrors.createSyntaxError("ALTER PUBLICATION ... DROP takes no column list");
        }
        columns.put(name, resolveColumns(name, table.columns()));
      }
      if (!names.add(name) && columns.containsKey(name)) {
        throw new MuroException(
            SqlState.DUPLICATE_OBJECT,
            "conflicting or redundant column lists for table \"" + name + "\"");
      }
    }
    return new Members(
        members.isAllTables(),
        members.schemas().stream().distinct().toList(),
        List.copyOf(names),
        Collections.unmodifiableMap(columns));
  }

  private List<Integer> resolveColumns(String relationName, List<String> columnNames) {
    TableDescriptor table = Partitions.describeRelation(context.getCatalog(), relationName);
    Set<Integer> indexes = new TreeSet<>();
    for (String name : columnNames) {
      int index = table.getColumnIndex(name);
      GeneratedColumns.checkNotGenerated(table.columns().get(index), "a publication's column list");
      if (!indexes.add(index)) {
        throw new MuroException(
            SqlState.DUPLICATE_OBJECT,
            "duplicate column \"" + name + "\" in publication column list");
      }
    }
    return List.copyOf(indexes);
  }

  private String resolveTable(QualifiedName name, boolean requiresOwner) {
    Catalog catalog = context.getCatalog();
    NameResolver names = context.binding().getNames();
    names.checkSchemaExists(name.schema());
    SecuredObject object =
        new ObjectResolver(context)
            .findRelation(name)
            .orElseThrow(() -> NameResolver.createUndefinedRelationError(name));
    if (requiresOwner) {
      context.getAccess().checkOwner(context.getRoleId(), object);
    }
    String storedName = names.resolveRelation(name).name();
    if (Schemas.isTemporary(catalog, storedName)
        || (catalog.findTable(storedName).isEmpty()
            && TablePartition.find(catalog, storedName).isEmpty())) {
      throw new MuroException(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot publish relation \"" + name.name() + "\", which is not a permanent table");
    }
    return storedName;
  }

  private Publication alterMembers(Publication publication, PublicationChange.AlterMembers alter) {
    Members current = publication.members();
    if (current.isAllTables()) {
      throw new MuroException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "publication \"" + alter.name() + "\" is defined as FOR ALL TABLES");
    }
    Members named = resolveMembers(alter.members(), alter.action() != Action.DROP);
    if (alter.action() == Action.SET) {
      return publication.withMembers(named);
    }
    List<String> relationNames = changeNames(current.relationNames(), named.relationNames(), alter);
    Map<String, List<Integer>> columns = new LinkedHashMap<>(current.columnsByRelation());
    columns.putAll(named.columnsByRelation());
    columns.keySet().retainAll(relationNames);
    return publication.withMembers(
        new Members(
            false,
            changeNames(current.schemas(), named.schemas(), alter),
            relationNames,
            Collections.unmodifiableMap(columns)));
  }

  private static List<String> changeNames(
      List<String> current, List<String> named, PublicationChange.AlterMembers alter) {
    List<String> result = new ArrayList<>(current);
    for (String name : named) {
      if (alter.action() == Action.DROP) {
        if (!result.remove(name)) {
          throw new MuroException(
              SqlState.UNDEFINED_OBJECT,
              "\"%s\" is not a member of publication \"%s\"".formatted(name, alter.name()));
        }
      } else if (result.contains(name)) {
        throw new MuroException(
            SqlState.DUPLICATE_OBJECT,
            "\"%s\" is already a member of publication \"%s\"".formatted(name, alter.name()));
      } else {
        result.add(name);
      }
    }
    return List.copyOf(result);
  }

  private static Publication applyOptions(Publication publication, Map<String, String> options) {
    List<Operation> operations = publication.operations();
    boolean publishesViaRoot = publication.publishesViaRoot();
    for (Map.Entry<String, String> option : options.entrySet()) {
      switch (option.getKey()) {
        case "publish" -> operations = parseOperations(option.getValue());
        case "publish_via_partition_root" ->
            publishesViaRoot = UtilityParser.parseBoolean(option.getKey(), option.getValue());
        default ->
            throw SqlErrors.createSyntaxError(
                "unrecognized publication parameter: \"" + option.getKey() + "\"");
      }
    }
    return new Publication(publication.name(), publication.members(), operations, publishesViaRoot);
  }

  private static List<Operation> parseOperations(String text) {
    return text.isBlank()
        ? List.of()
        : Stream.of(text.split(",", -1))
            .map(word -> parseOperation(word.strip()))
            .distinct()
            .sorted()
            .toList();
  }

  private static Operation parseOperation(String word) {
    return Stream.of(Operation.values())
        .filter(operation -> operation.name().equalsIgnoreCase(word))
        .findFirst()
        .orElseThrow(
            () -> SqlErrors.createSyntaxError("unrecognized \"publish\" value: \"" + word + "\""));
  }

  private Catalog renamePublication(Publication publication, String newName) {
    checkNewName(newName);
    AccessControl access = context.getAccess();
    return access
        .putAcl(
            SecuredObject.ofPublication(newName),
            access.getAcl(SecuredObject.ofPublication(publication.name())))
        .storeIn(
            new Publication(
                    newName,
                    publication.members(),
                    publication.operations(),
                    publication.publishesViaRoot())
                .replaceIn(context.getCatalog(), publication.name()));
  }

  private Catalog changeOwner(Publication publication, PublicationChange.SetOwner set) {
    AccessControl access = context.getAccess();
    int ownerId = new PrivilegeEditor(context).requireMembership(set.owner());
    if (!access.isSuperuser(context.getRoleId())) {
      access.checkPrivilege(ownerId, SecuredObject.DATABASE, Privilege.CREATE);
      AccessContext.checkPermitted(
          access.isSuperuser(ownerId)
              || (!publication.members().isAllTables()
                  && publication.members().schemas().isEmpty()),
          "the owner of a publication of all tables, or those of a schema, must be a superuser");
    }
    return Ownership.changeOwner(
        context.getCatalog(), SecuredObject.ofPublication(set.name()), ownerId);
  }

  private Catalog dropPublications(PublicationChange.Drop drop) {
    List<Publication> dropped = new ArrayList<>();
    for (String name : drop.names()) {
      if (drop.ifExists() && Publication.find(context.getCatalog(), name).isEmpty()) {
        context.sendNotice(SqlState.SUCCESSFUL_COMPLETION, describeAbsence(name) + ", skipping");
      } else {
        dropped.add(requireOwned(name));
      }
    }
    return SchemaObjects.replaceObjects(context.getCatalog(), dropped::contains, List.of());
  }
}
