package dev.muro.schema.store;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.IndexDescriptor;
import dev.muro.catalog.InstalledExtension;
import dev.muro.catalog.RelationOid;
import dev.muro.catalog.RoutineDescriptor;
import dev.muro.catalog.RowRewrite;
import dev.muro.catalog.SchemaObject;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.catalog.TableDescriptor;
import dev.muro.catalog.TablePlacement;
import dev.muro.catalog.UserType;
import dev.muro.catalog.ViewDescriptor;
import dev.muro.catalog.Views;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Acl;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.catalog.dependency.Dependency;
import dev.muro.common.Bytes;
import dev.muro.common.BytesWriter;
import dev.muro.common.Span;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A difference between two catalogs that lies within temporary schemas. No other session can name
 * those, so it needs no lock until it is applied to the newest catalog at the commit. It can also
 * have {@link SelfServiceChanges}.
 *
 * @param schemas the temporary schemas whose content differs
 */
public record TemporaryChanges(Catalog base, Catalog changed, Set<String> schemas) {

  /** Returns the difference, or null if a permanent object or the rights of a role differ. */
  public static @Nullable TemporaryChanges findBetween(Catalog base, Catalog changed) {
    Set<String> schemas =
        Stream.concat(streamChangedSchemas(base, changed), streamChangedSchemas(changed, base))
            .collect(Collectors.toSet());
    TemporaryChanges changes = new TemporaryChanges(base, changed, schemas);
    return schemas.contains(TemporaryObjects.PERMANENT)
            || !changes.getSelfServiceChanges().coverAllDifferences()
        ? null
        : changes;
  }

  public boolean isEmpty() {
    return schemas.isEmpty() && !changesRoles();
  }

  /** Returns whether a password or a default privilege differs. */
  private boolean changesRoles() {
    return !getSelfServiceChanges().isEmpty();
  }

  private SelfServiceChanges getSelfServiceChanges() {
    return new SelfServiceChanges(AccessControl.of(base), AccessControl.of(changed));
  }

  /** Returns whether both have the same definitions, roles and grants, in any order. */
  public static boolean haveSameContent(Catalog first, Catalog second) {
    TemporaryChanges changes = findBetween(first, second);
    return changes != null && changes.isEmpty();
  }

  /** Returns {@code newer}, with the content that {@code schemas} have in {@code changed}. */
  public Catalog applyTo(Catalog newer) {
    if (isEmpty()) {
      return newer;
    }
    Catalog others = selectContent(newer, false);
    Catalog own = selectContent(changed, true);
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(others.tables());
    tables.putAll(own.tables());
    Map<String, ViewDescriptor> views = new LinkedHashMap<>(others.views());
    views.putAll(own.views());
    Map<SecuredObject, Acl> acls = selectAcls(newer, false);
    acls.putAll(selectAcls(changed, true));
    return getSelfServiceChanges()
        .applyTo(AccessControl.of(newer), acls)
        .storeIn(
            new Catalog(
                newer.version(),
                newer.nextKeySpaceId(),
                Collections.unmodifiableMap(tables),
                Collections.unmodifiableMap(views),
                Stream.concat(others.objects().stream(), own.objects().stream()).toList()));
  }

  /**
   * Returns whether {@code newer} has changed one of {@code schemas} too, or an object or a role to
   * which their new content refers, or uses one of its identifiers.
   */
  public boolean conflictsWith(Catalog newer) {
    if (isEmpty()) {
      return false;
    }
    Catalog own = selectContent(changed, true);
    Catalog others = selectContent(newer, false);
    Set<Long> oids = streamOids(own).collect(Collectors.toSet());
    List<Span> spans =
        own.tables().values().stream().flatMap(table -> table.listSpans().stream()).toList();
    return !describeSchemas(base).equals(describeSchemas(newer))
        || streamOids(others).anyMatch(oids::contains)
        || !others.selectUsedSpans(spans).isEmpty()
        || getSelfServiceChanges().conflictsWith(newer)
        || mentionsDroppedRole(newer)
        || !newer.objects().containsAll(base.listObjects(InstalledExtension.class))
        || mentionsChangedObject(own, newer)
        || namesRemovedRelation(own, newer);
  }

  private List<?> describeSchemas(Catalog catalog) {
    Catalog own = selectContent(catalog, true);
    return List.of(own.tables(), own.views(), Set.copyOf(own.objects()), selectAcls(catalog, true));
  }

  private boolean mentionsDroppedRole(Catalog newer) {
    AccessControl own = new AccessControl(0, Map.of(), selectAcls(changed, true), Map.of(), 0);
    return AccessControl.of(base).roles().keySet().stream()
        .filter(roleId -> !AccessControl.of(newer).roles().containsKey(roleId))
        .anyMatch(own::hasDependentObjects);
  }

  /** Every kind of reference stores the name or the signature of its target as one string. */
  private boolean mentionsChangedObject(Catalog own, Catalog newer) {
    String definitions = toLatin1(StoredCatalog.EMPTY.withCatalog(own).encode());
    Predicate<String> isMentioned =
        name -> definitions.contains(toLatin1(new BytesWriter().writeString(name).toBytes()));
    Set<SchemaObject> retained = Set.copyOf(newer.objects());
    List<SchemaObject> replaced =
        base.objects().stream().filter(object -> !retained.contains(object)).toList();
    return replaced.stream()
            .anyMatch(
                object ->
                    switch (object) {
                      case RoutineDescriptor routine ->
                          isMentioned.test(routine.name())
                              || isMentioned.test(routine.getSignature());
                      case UserType type -> isMentioned.test(type.name());
                      case SequenceDescriptor sequence ->
                          newer.findSequence(sequence.name()).isEmpty()
                              && isMentioned.test(sequence.name());
                      default -> false;
                    })
        || streamChangedRelations(base, newer)
            .filter(isMentioned)
            .anyMatch(
                name -> !new Dependency(Dependency.Kind.RELATION, name).isUnchanged(base, newer));
  }

  /** A regclass literal has the name as a statement would spell it. */
  private boolean namesRemovedRelation(Catalog own, Catalog newer) {
    List<String> removedNames =
        Stream.concat(
                streamChangedRelations(base, newer),
                base.listObjects(SequenceDescriptor.class).stream().map(SequenceDescriptor::name))
            .filter(name -> !newer.containsName(name))
            .toList();
    return !removedNames.isEmpty()
        && !describeSchemas(Views.dropDefinitions(own, removedNames, true))
            .equals(describeSchemas(Views.dropDefinitions(own, List.of(), true)));
  }

  private static String toLatin1(Bytes bytes) {
    return new String(bytes.unwrap(), StandardCharsets.ISO_8859_1);
  }

  private static Stream<Long> streamOids(Catalog catalog) {
    return catalog.listObjects(RelationOid.class).stream().map(RelationOid::oid);
  }

  /** Returns the names of the tables, their indexes and the views that {@code other} lacks. */
  private static Stream<String> streamChangedRelations(Catalog catalog, Catalog other) {
    return Stream.concat(
        catalog.tables().values().stream()
            .filter(table -> !table.equals(other.tables().get(table.id())))
            .flatMap(
                table ->
                    Stream.concat(
                        Stream.of(table.name()),
                        table.indexes().stream().map(IndexDescriptor::name))),
        catalog.views().values().stream()
            .filter(view -> !view.equals(other.views().get(view.name())))
            .map(ViewDescriptor::name));
  }

  /** Returns the schema of each part of {@code catalog} that {@code other} lacks. */
  private static Stream<String> streamChangedSchemas(Catalog catalog, Catalog other) {
    Set<SchemaObject> otherObjects = Set.copyOf(other.objects());
    Map<SecuredObject, Acl> otherAcls = AccessControl.of(other).acls();
    Stream<@Nullable String> objectNames =
        catalog.objects().stream()
            // An OID changes only together with its object.
            .filter(
                object -> !(object instanceof SchemaObject.Access || object instanceof RelationOid))
            .filter(object -> !otherObjects.contains(object))
            .map(object -> findOwnerName(catalog, object));
    Stream<String> securedNames =
        AccessControl.of(catalog).acls().entrySet().stream()
            .filter(entry -> !entry.getValue().equals(otherAcls.get(entry.getKey())))
            .map(entry -> entry.getKey().name());
    return Stream.concat(
        objectNames.map(name -> TemporaryObjects.findSchema(catalog, name)),
        Stream.concat(streamChangedRelations(catalog, other), securedNames)
            .map(name -> TemporaryObjects.findSchema(catalog, name)));
  }

  /** Returns the stored name of the definition to which {@code object} belongs, if any. */
  private static @Nullable String findOwnerName(Catalog catalog, SchemaObject object) {
    return switch (object) {
      case SchemaObject.DroppedAtCommit(String tableName) -> tableName;
      case TablePlacement placement -> placement.tableName();
      case RowRewrite rewrite ->
          catalog.tables().values().stream()
              .filter(
                  table ->
                      table.id() == rewrite.tableId()
                          || (table.shadow() != null
                              && table.shadow().table().id() == rewrite.tableId()))
              .map(TableDescriptor::name)
              .findFirst()
              .orElse(null);
      default -> TemporaryObjects.findName(object);
    };
  }

  /** Returns the definitions inside or outside {@code schemas}, without roles and grants. */
  private Catalog selectContent(Catalog catalog, boolean isInside) {
    Map<Integer, TableDescriptor> tables = new LinkedHashMap<>(catalog.tables());
    tables.values().removeIf(table -> isInSchemas(catalog, table.name()) != isInside);
    Map<String, ViewDescriptor> views = new LinkedHashMap<>(catalog.views());
    views.keySet().removeIf(name -> isInSchemas(catalog, name) != isInside);
    List<SchemaObject> objects =
        catalog.objects().stream()
            .filter(object -> !(object instanceof SchemaObject.Access))
            .filter(
                object ->
                    isInside
                        == (object instanceof RelationOid stored
                            ? schemas.stream()
                                .anyMatch(schema -> stored.relationName().contains(schema + "."))
                            : isInSchemas(catalog, findOwnerName(catalog, object))))
            .toList();
    return new Catalog(catalog.version(), catalog.nextKeySpaceId(), tables, views, objects);
  }

  private Map<SecuredObject, Acl> selectAcls(Catalog catalog, boolean isInside) {
    Map<SecuredObject, Acl> acls = new LinkedHashMap<>(AccessControl.of(catalog).acls());
    acls.keySet().removeIf(object -> isInSchemas(catalog, object.name()) != isInside);
    return acls;
  }

  private boolean isInSchemas(Catalog catalog, @Nullable String storedName) {
    return schemas.contains(TemporaryObjects.findSchema(catalog, storedName));
  }
}
