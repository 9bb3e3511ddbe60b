package dev.muro.sql.binder.ddl;

import dev.muro.catalog.Catalog;
import dev.muro.catalog.InstalledExtension;
import dev.muro.common.MuroException;
import dev.muro.common.SqlState;
import dev.muro.sql.SqlErrors;
import dev.muro.sql.ast.QualifiedName;
import dev.muro.sql.ast.Statement;
import dev.muro.sql.binder.BindContext;
import dev.muro.sql.plan.BoundStatement;
import dev.muro.types.function.Extension;
import java.util.Optional;

/** Binds the statements about extensions. */
record ExtensionBinder(BindContext context) {
  private static final String PREINSTALLED_NAME = "plpgsql";

  BoundStatement.SchemaChange bindCreation(Statement.CreateExtension create) {
    return ObjectBinder.createChange(
        "CREATE EXTENSION",
        (catalog, notices) -> {
          String subject = "extension \"" + create.name() + "\"";
          if (create.name().equals(PREINSTALLED_NAME)
              || findInstalled(catalog, create.name()).isPresent()) {
            if (!create.ifNotExists()) {
              throw new MuroException(SqlState.DUPLICATE_OBJECT, subject + " already exists");
            }
            notices.accept(
                new BoundStatement.Notice(
                    SqlState.DUPLICATE_OBJECT, subject + " already exists, skipping"));
            return catalog;
          }
          Extension extension =
              Extension.findByName(create.name())
                  .orElseThrow(() -> SqlErrors.createUnsupported(subject));
          if (create.version() != null && !create.version().equals(extension.getVersion())) {
            throw SqlErrors.createUnsupported("version " + create.version() + " of " + subject);
          }
          if (!context
              .getNames()
              .resolveNewName(new QualifiedName(create.schema(), create.name()))
              .equals(create.name())) {
            throw SqlErrors.createUnsupported("an extension in a schema other than public");
          }
          return InstalledExtension.putExtension(catalog, extension, "");
        });
  }

  BoundStatement.SchemaChange bindDrop(Statement.DropExtensions drop) {
    return ObjectBinder.createChange(
        "DROP EXTENSION",
        (catalog, notices) -> {
          Catalog result = catalog;
          for (String name : drop.names()) {
            if (drop.ifExists() && findInstalled(catalog, name).isEmpty()) {
              notices.accept(
                  new BoundStatement.Notice(
                      SqlState.SUCCESSFUL_COMPLETION, describeAbsence(name) + ", skipping"));
            } else {
              result =
                  InstalledExtension.dropExtension(
                      result, requireInstalled(catalog, name), drop.cascade());
            }
          }
          return result;
        });
  }

  BoundStatement.SchemaChange bindComment(Statement.CommentOnExtension comment) {
    return ObjectBinder.createChange(
        "COMMENT",
        (catalog, _) ->
            InstalledExtension.putExtension(
                catalog, requireInstalled(catalog, comment.name()), comment.text()));
  }

  private static Optional<Extension> findInstalled(Catalog catalog, String name) {
    if (name.equals(PREINSTALLED_NAME)) {
      throw SqlErrors.createUnsupported("a change of the extension " + name);
    }
    return Extension.findByName(name)
        .filter(extension -> InstalledExtension.isInstalled(catalog, extension));
  }

  private static Extension requireInstalled(Catalog catalog, String name) {
    return findInstalled(catalog, name)
        .orElseThrow(() -> new MuroException(SqlState.UNDEFINED_OBJECT, describeAbsence(name)));
  }

  private static String describeAbsence(String name) {
    return "extension \"" + name + "\" does not exist";
  }
}
