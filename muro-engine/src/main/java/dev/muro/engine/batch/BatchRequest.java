package dev.muro.engine.batch;

import dev.muro.common.Codec;
import dev.muro.types.CurrentRole;
import dev.muro.types.SessionValues;
import java.util.Map;

/**
 * The arguments of one call of {@code muro.run_batch}, and the payload of its job.
 *
 * @param settings the caller's session settings
 */
public record BatchRequest(
    String name, String query, String statement, Map<String, String> settings) {
  static final Codec<BatchRequest> CODEC = Codec.ofStored(BatchRequest.class);

  /** Releases up to 0.4.0 had only the bootstrap user, and stored no role. */
  public BatchRequest {
    settings =
        settings.containsKey(SessionValues.ROLE_ID)
            ? settings
            : CurrentRole.addBootstrapIdentity(settings);
  }

  boolean hasSameSql(String otherQuery, String otherStatement) {
    return query.equals(otherQuery) && statement.equals(otherStatement);
  }
}
