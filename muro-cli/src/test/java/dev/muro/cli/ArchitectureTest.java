package dev.muro.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** The dependency rules of docs/internals/architecture.md. */
class ArchitectureTest {
  /** The modules of each layer, from the top. */
  private static final List<List<String>> LAYERS =
      List.of(
          List.of("cli", "bench", "check", "wan"),
          List.of("server", "subscription", "engine", "backup", "schema", "pgwire"),
          List.of("allocator", "planner", "cost"),
          List.of("exec", "sql"),
          List.of("jobs", "table", "catalog", "txn", "replica", "raft", "storage"),
          List.of("types", "net", "common"));

  static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.muro");

  @Test
  void dependenciesPointDown() {
    for (int layer = 1; layer < LAYERS.size(); layer++) {
      List<String> higherModules = LAYERS.subList(0, layer).stream().flatMap(List::stream).toList();
      noClasses()
          .that()
          .resideInAnyPackage(toPackages(LAYERS.get(layer)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(toPackages(higherModules))
          .check(CLASSES);
    }
    slices().matching("dev.muro.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void clientsUseOnlyThePostgresqlProtocol() {
    List<String> databaseModules =
        LAYERS.subList(1, LAYERS.size()).stream().flatMap(List::stream).toList();
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(List.of("bench", "check")))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackages(databaseModules))
        .check(CLASSES);
  }

  @Test
  void simulatedCodeUsesOnlyTheInjectedEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(List.of("raft", "replica", "txn", "allocator", "cost")))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, ThreadLocalRandom.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.net..", "io.netty..", "org.rocksdb..")
        .check(CLASSES);
  }

  private static String[] toPackages(List<String> modules) {
    return modules.stream().map(module -> "dev.muro." + module + "..").toArray(String[]::new);
  }
}
