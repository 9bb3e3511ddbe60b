package dev.muro.catalog.postgres;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.InstalledExtension;
import dev.muro.types.function.Extension;
import dev.muro.types.function.FunctionDefinition;
import dev.muro.types.function.FunctionRegistry;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The rows that describe the installed extensions and their members. */
final class ExtensionRows {
  /** pg_dump skips extensions with identifiers below this one, as parts of the server. */
  private static final long FIRST_EXTENSION_OID = 16_384;

  private static final long FIRST_FUNCTION_OID = 14_000;

  /** By OID minus {@link #FIRST_FUNCTION_OID}. */
  private static final List<FunctionDefinition> FUNCTIONS =
      FunctionRegistry.listFunctions().stream()
          .filter(function -> function.name().startsWith(Extension.PREFIX))
          .toList();

  private ExtensionRows() {}

  static void addRows(Catalog catalog, BiConsumer<BaseTable, @Nullable Object[]> sink) {
    for (InstalledExtension installed : catalog.listObjects(InstalledExtension.class)) {
      Extension extension = installed.extension();
      long oid = FIRST_EXTENSION_OID + extension.ordinal();
      sink.accept(
          BaseTable.EXTENSIONS, new Object[] {oid, extension.getSqlName(), extension.getVersion()});
      addMembers(extension, oid, sink);
      if (!installed.comment().isEmpty()) {
        sink.accept(
            BaseTable.COMMENTS,
            new Object[] {
              oid, CatalogRows.SYSTEM_RELATION_OIDS.get("pg_extension"), 0L, installed.comment()
            });
      }
    }
  }

  /** Tools such as pg_dump and Flyway skip the objects that depend on an extension. */
  private static void addMembers(
      Extension extension, long extensionOid, BiConsumer<BaseTable, @Nullable Object[]> sink) {
    BiConsumer<String, Long> addDependency =
        (catalogName, oid) ->
            sink.accept(
                BaseTable.DEPENDENCIES,
                new @Nullable Object[] {
                  CatalogRows.SYSTEM_RELATION_OIDS.get(catalogName),
                  oid,
                  CatalogRows.SYSTEM_RELATION_OIDS.get("pg_extension"),
                  extensionOid
                });
    for (int index = 0; index < FUNCTIONS.size(); index++) {
      String name = FUNCTIONS.get(index).name().substring(Extension.PREFIX.length());
      if (Extension.findByFunction(name).equals(Optional.of(extension))) {
        BuiltInFunction.of(name, FUNCTIONS.get(index)).addRows(FIRST_FUNCTION_OID + index, sink);
        addDependency.accept("pg_proc", FIRST_FUNCTION_OID + index);
      }
    }
    for (OperatorClass operatorClass : OperatorClass.ALL) {
      if (extension == Extension.PG_TRGM && operatorClass.usesTrigrams()) {
        sink.accept(BaseTable.OPERATOR_CLASSES, operatorClass.createRow());
        addDependency.accept("pg_opclass", operatorClass.getOid());
      }
    }
  }
}
