package dev.muro.sql.ast;

import java.util.List;
import java.util.Map;

/** CREATE, ALTER or DROP SUBSCRIPTION. A transaction block can contain none of them. */
public record SubscriptionStatement(String name, Change change) implements Statement.JobStatement {
  /** What the statement does to the subscription {@code name}. */
  public sealed interface Change {}

  /** CREATE SUBSCRIPTION. */
  public record Create(String connection, List<String> publications, Map<String, String> options)
      implements Change {}

  /** DROP SUBSCRIPTION. */
  public record Drop(boolean ifExists) implements Change {}

  /** CONNECTION. */
  public record SetConnection(String connection) implements Change {}

  /** SET, ADD or DROP PUBLICATION. REFRESH PUBLICATION adds no {@code publications}. */
  public record AlterPublications(
      PublicationChange.Action action, List<String> publications, Map<String, String> options)
      implements Change {}

  /** ENABLE or DISABLE. */
  public record SetEnabled(boolean isEnabled) implements Change {}

  /** SET (...). */
  public record SetOptions(Map<String, String> options) implements Change {}

  /** SKIP (...). */
  public record Skip(Map<String, String> options) implements Change {}

  /** OWNER TO. */
  public record SetOwner(AccessChange.RoleName owner) implements Change {}

  public String getCommandTag() {
    return switch (change) {
      case Create _ -> "CREATE SUBSCRIPTION";
      case Drop _ -> "DROP SUBSCRIPTION";
      default -> "ALTER SUBSCRIPTION";
    };
  }
}
