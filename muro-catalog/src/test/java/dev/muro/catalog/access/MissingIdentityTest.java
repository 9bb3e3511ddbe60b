package dev.muro.catalog.access;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.muro.catalog.Catalog;
import dev.muro.types.CurrentRole;
import dev.muro.types.EvaluationContext;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A missing role setting or object never stands for the bootstrap user. */
class MissingIdentityTest {
  @Test
  void contextWithoutRoleLacksEvenThePrivilegesOfPublic() {
    Requirements usage =
        new Requirements(
            Catalog.EMPTY,
            List.of(
                new Requirement(
                    null, SecuredObject.PUBLIC_SCHEMA, Privilege.USAGE, Requirement.ANY_COLUMN)));
    assertThatThrownBy(
            () -> usage.checkRole(CurrentRole.getId(EvaluationContext.EMPTY), () -> Catalog.EMPTY))
        .hasMessage("permission denied for schema public");
  }

  @Test
  void missingRoutineHasNoOwner() {
    SecuredObject routine = new SecuredObject(SecuredObject.Kind.FUNCTION, "f()");
    assertThatThrownBy(() -> AccessControl.getOwnerId(Catalog.EMPTY, routine))
        .hasMessage("permission denied for function f()");
  }
}
