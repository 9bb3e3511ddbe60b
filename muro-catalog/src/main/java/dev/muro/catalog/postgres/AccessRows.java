package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.access.AccessControl;
import dev.muro.catalog.access.Acl;
import dev.muro.catalog.access.Grant;
import dev.muro.catalog.access.Privilege;
import dev.muro.catalog.access.Role;
import dev.muro.catalog.access.SecuredObject;
import dev.muro.common.resource.SessionPriority;
import dev.muro.types.DateTimes;
import dev.muro.types.SqlArray;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the roles and grants of {@code catalog} for its {@link BaseTable}s. */
record AccessRows(Catalog catalog, Map<String, String> settings) {
  @FunctionalInterface
  interface RowSink {
    void addRow(BaseTable table, @Nullable Object... values);
  }

  void addRows(RowSink sink) {
    AccessControl access = AccessControl.of(catalog);
    for (Role role : access.roles().values()) {
      List<@Nullable Object> values = new ArrayList<>(List.of(role.id(), getRoleName(role.id())));
      Stream.of(Role.Attribute.values())
          .forEach(attribute -> values.add(role.hasAttribute(attribute)));
      values.add(
          role.validUntilMicros() == null ? null : DateTimes.toInstant(role.validUntilMicros()));
      values.add(
          role.priority() == null
              ? null
              : SessionPriority.SETTING_NAME + "=" + role.priority().formatSetting());
      sink.addRow(BaseTable.ROLES, values.toArray());
      role.memberships()
          .forEach(
              (groupId, isAdmin) -> sink.addRow(BaseTable.MEMBERS, groupId, role.id(), isAdmin));
    }
    for (SecuredObject object : SecuredObject.collectObjects(catalog)) {
      Acl acl = access.getAcl(object);
      sink.addRow(
          BaseTable.OWNERS,
          object.kind().name(),
          acl.ownerId(),
          formatAcl(object, Grant.WHOLE_OBJECT));
      for (Grant grant : acl.grants()) {
        sink.addRow(
            BaseTable.GRANTS,
            object.kind().name(),
            object.name(),
            grant.columnIndex() == Grant.WHOLE_OBJECT
                ? 0
                : catalog.computeColumnNumber(object.name(), grant.columnIndex()),
            grant.grantorId(),
            grant.granteeId(),
            grant.privilege().name(),
            grant.isGrantable() || access.hasPrivilegesOf(grant.granteeId(), acl.ownerId()));
      }
    }
  }

  int getOwnerId(SecuredObject object) {
    return AccessControl.of(catalog).getAcl(object).ownerId();
  }

  /** Returns the grants as PostgreSQL prints an {@code aclitem[]}, or null for the default. */
  @Nullable SqlArray formatAcl(SecuredObject object, int columnIndex) {
    Acl acl = AccessControl.of(catalog).acls().get(object);
    if (acl == null || acl.equals(Acl.createDefault(object.kind(), acl.ownerId()))) {
      return null;
    }
    return formatGrants(acl, columnIndex);
  }

  @Nullable SqlArray formatGrants(Acl acl, int columnIndex) {
    Map<List<Integer>, Map<Privilege, String>> items = new LinkedHashMap<>();
    acl.grants().stream()
        .filter(grant -> grant.columnIndex() == columnIndex)
        .forEach(
            grant ->
                items
                    .computeIfAbsent(
                        List.of(grant.granteeId(), grant.grantorId()),
                        _ -> new EnumMap<>(Privilege.class))
                    .put(
                        grant.privilege(),
                        grant.privilege().getLetter() + (grant.isGrantable() ? "*" : "")));
    return items.isEmpty() && columnIndex != Grant.WHOLE_OBJECT
        ? null
        : SqlArray.of(
            items.entrySet().stream()
                .map(
                    item ->
                        quoteRole(item.getKey().getFirst())
                            + "="
                            + String.join("", item.getValue().values())
                            + "/"
                            + quoteRole(item.getKey().getLast()))
                .toList());
  }

  private String quoteRole(int roleId) {
    String name = getRoleName(roleId);
    return name.matches("\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  private String getRoleName(int roleId) {
    return AccessControl.of(catalog).getRoleName(roleId, settings);
  }
}
