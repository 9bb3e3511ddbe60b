package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.LocalKeyFiles;
import dev.muro.net.operator.OperatorSession;
import dev.muro.server.membership.KeyReplacement;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace-key",
    description = "Give a node a new private key, and make all members refuse its former one.")
final class ClusterReplaceKeyCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--certificate",
      paramLabel = "FILE",
      description =
          "The PEM certificate of the new key, which you then install. Default: create and install one for a node of --dir.")
  @Nullable Path certificate;

  @Parameters(paramLabel = "NODE", description = "The node's name.")
  String nodeName = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isRestarted = false;
    if (certificate != null) {
      registerKey(certificate);
    } else if (cluster.directory != null) {
      LocalKeyFiles files = new LocalKeyFiles(ClusterDirectory.of(cluster.directory), nodeName);
      registerKey(files.stageKey(cluster.openSession()));
      isRestarted = files.installKey();
    } else {
      throw new IOException("--cluster needs --certificate; or use --dir on the node's host");
    }
    System.out.printf(
        isRestarted ? "%s runs with its new key.%n" : "Restart %s with its new key.%n", nodeName);
    return ExitCode.OK;
  }

  private void registerKey(Path file) throws IOException {
    OperatorSession session = cluster.openSession();
    boolean wasInUse = KeyReplacement.isKeyInUse(session, nodeName, file);
    List<String> uninformedNames = KeyReplacement.replaceKey(session, nodeName, file);
    System.out.printf(
        wasInUse
            ? "%s already has this key, which stays valid. Peers refuse every other key.%n"
            : "The former key of %s is revoked.%n",
        nodeName);
    if (!uninformedNames.isEmpty()) {
      System.err.println(
          "warning: %s did not answer, and accept it until they reach another member"
              .formatted(String.join(", ", uninformedNames)));
    }
  }
}
