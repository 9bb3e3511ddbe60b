package dev.muro.types.function;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The extensions that CREATE EXTENSION installs. Their functions are always in the registry, so
 * that stored expressions need no catalog.
 */
public enum Extension {
  UUID_OSSP("uuid-ossp", "1.1", ""),
  PGCRYPTO("pgcrypto", "1.3", "(en|de)crypt(_iv)?|(de)?armor|pgp_.*"),
  PG_TRGM("pg_trgm", "1.6", "(strict_)?word_similarity.*|set_limit");

  /** Begins the registered name of each function of an extension. */
  public static final String PREFIX = "public.";

  private final String sqlName;
  private final String version;
  private final Pattern unsupportedNames;

  Extension(String sqlName, String version, String unsupportedNamePattern) {
    this.sqlName = sqlName;
    this.version = version;
    this.unsupportedNames = Pattern.compile(unsupportedNamePattern);
  }

  private static final Map<String, Extension> BY_FUNCTION_NAME = new HashMap<>();

  static {
    for (Extension extension : values()) {
      extension
          .createDefinitions()
          .forEach(function -> BY_FUNCTION_NAME.put(function.name(), extension));
    }
  }

  public static Optional<Extension> findByName(String name) {
    return Arrays.stream(values()).filter(extension -> extension.sqlName.equals(name)).findFirst();
  }

  /** Returns the extension that has a function with the unqualified {@code name} in PostgreSQL. */
  public static Optional<Extension> findByFunction(String name) {
    return Optional.ofNullable(BY_FUNCTION_NAME.get(name))
        .or(
            () ->
                Arrays.stream(values())
                    .filter(extension -> extension.unsupportedNames.matcher(name).matches())
                    .findFirst());
  }

  public String getSqlName() {
    return sqlName;
  }

  public String getVersion() {
    return version;
  }

  static void register(FunctionList functions) {
    for (Extension extension : values()) {
      for (FunctionDefinition function : extension.createDefinitions()) {
        functions.add(
            new FunctionDefinition(
                PREFIX + function.name(),
                function.parameterKinds(),
                function.variadic(),
                function.resultKind(),
                function.volatility(),
                function.body()));
      }
    }
  }

  private List<FunctionDefinition> createDefinitions() {
    FunctionList functions = new FunctionList();
    switch (this) {
      case UUID_OSSP -> UuidFunctions.register(functions);
      case PGCRYPTO -> CryptoFunctions.register(functions);
      case PG_TRGM -> TrigramFunctions.register(functions);
    }
    return functions.getDefinitions();
  }
}
