package dev.muro.catalog.access;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.SequenceDescriptor;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.types.PrivilegeAccess;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The source of the grants that a running statement is checked against. */
@FunctionalInterface
public interface Authorizer extends PrivilegeAccess {
  /**
   * Returns a catalog with every GRANT and REVOKE that has returned, or fails with 57P03. May
   * block.
   */
  Catalog awaitPrivilegeCatalog();

  /**
   * Like {@link #awaitPrivilegeCatalog}, but the catalog may lack changes other than {@link
   * Revocations}. That needs no system group.
   */
  default Catalog awaitUnrevokedCatalog() {
    return awaitPrivilegeCatalog();
  }

  /** Runs {@code check}, whose failure stands only under a catalog with every GRANT. May block. */
  default void checkGrants(Consumer<Catalog> check) {
    Catalog catalog = awaitUnrevokedCatalog();
    try {
      check.accept(catalog);
    } catch (MuroException _) {
      check.accept(awaitPrivilegeCatalog());
    }
  }

  @Override
  default void checkSequenceCall(int roleId, String functionName, long sequenceId) {
    checkGrants(catalog -> checkSequenceCall(catalog, roleId, functionName, sequenceId));
  }

  private static void checkSequenceCall(
      Catalog catalog, int roleId, String functionName, long sequenceId) {
    AccessControl access = AccessControl.of(catalog);
    SequenceDescriptor sequence =
        catalog.listObjects(SequenceDescriptor.class).stream()
            .filter(candidate -> candidate.getId() == sequenceId)
            .findFirst()
            .orElseThrow(
                () ->
                    new MuroException(
                        SqlState.SERIALIZATION_FAILURE,
                        "a sequence was dropped during the transaction"));
    SecuredObject object = SecuredObject.of(sequence);
    List<Privilege> alternatives =
        switch (functionName) {
          case "nextval" -> List.of(Privilege.USAGE, Privilege.UPDATE);
          case "setval" -> List.of(Privilege.UPDATE);
          default -> List.of(Privilege.USAGE, Privilege.SELECT);
        };
    boolean fillsIdentityColumn =
        functionName.equals("nextval")
            && sequence.getIdentity() != SequenceDescriptor.Identity.NONE
            && Stream.of(Privilege.INSERT, Privilege.UPDATE)
                .anyMatch(
                    privilege ->
                        access.hasPrivilege(
                            roleId,
                            Ownership.findOwningTable(catalog, object).orElseThrow(),
                            privilege,
                            _ -> true,
                            false));
    if (!fillsIdentityColumn
        && alternatives.stream()
            .noneMatch(privilege -> access.hasPrivilege(roleId, object, privilege))) {
      throw AccessControl.createDenial(object);
    }
  }

  @Override
  default boolean controlsSessionsOf(int roleId, int userId) {
    return AccessControl.of(awaitPrivilegeCatalog()).controlsSessionsOf(roleId, userId);
  }
}
