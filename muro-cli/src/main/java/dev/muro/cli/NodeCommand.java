package dev.muro.cli;

import dev.muro.cli.cluster.ClusterDirectory;
import dev.muro.cli.cluster.JsonFiles;
import dev.muro.cli.cluster.JvmOptions;
import dev.muro.cli.warmup.CodeWarmUp;
import dev.muro.common.CompilerDeferral;
import dev.muro.common.MemoryPages;
import dev.muro.common.PriorityGovernor;
import dev.muro.common.ThreadClass;
import dev.muro.common.resource.WarmUpState;
import dev.muro.server.AsyncLogStream;
import dev.muro.server.DataDirectory;
import dev.muro.server.MuroNode;
import dev.muro.server.NodeConfig;
import dev.muro.server.ProcessRestarter;
import dev.muro.server.membership.ClusterJoin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground, until SIGTERM or Ctrl-C.")
final class NodeCommand implements Callable<Integer> {

  /**
   * Clients that have no other node end the warm-up with more: it would delay them, and they warm
   * the code too.
   */
  private static final long MAX_WARM_UP_STATEMENT_COUNT = 200;

  private static final Duration WARM_UP_POLL_INTERVAL = Duration.ofMillis(100);

  @Mixin HelpOption help = new HelpOption();

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "Node's JSON file.")
  Path configFile = Path.of("");

  @Option(
      names = "--join",
      paramLabel = "TOKEN",
      description =
          "Join the cluster with a token of 'muro cluster token'. Ignored once the node has joined.")
  @Nullable String token;

  @Override
  public Integer call() throws IOException, InterruptedException {

    CompilerDeferral deferral =
        CompilerDeferral.begin(!Boolean.getBoolean(JvmOptions.SHARED_CORES_PROPERTY));
    NodeConfig config = NodeConfig.read(configFile);
    if (token != null) {
      NodeConfig joined = ClusterJoin.joinCluster(config, token);
      if (!joined.equals(config)) {
        storeJoinedConfig(config, joined);
        config = joined;
      }
    }
    MuroNode node = MuroNode.open(config, ProcessRestarter.prepareRestart());
    Duration warmUpLimit =
        Boolean.getBoolean(JvmOptions.SHARED_CORES_PROPERTY)
            ? Duration.ZERO
            : Duration.ofSeconds(Long.getLong(CodeWarmUp.SECONDS_PROPERTY, 0));
    Path warmUpDirectory = new DataDirectory(Path.of(config.dataDirectory())).getWarmUpDirectory();
    ClusterDirectory.deleteRecursively(warmUpDirectory);
    if (warmUpLimit.isPositive()) {
      // Once the node serves, 'muro cluster start' waits until this directory is deleted.
      Files.createDirectories(warmUpDirectory);
      node.getWarmUpState().beginCompiling();
    }
    node.start();
    deferral.close();
    if (!Boolean.getBoolean(JvmOptions.SHARED_CORES_PROPERTY) && !PriorityGovernor.start()) {
      LoggerFactory.getLogger(NodeCommand.class)
          .info(
              "background threads keep their niceness: idle priority needs Linux and an RLIMIT_NICE of 20");
    }
    AsyncLogStream.installAsStandardError();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  node.close();
                  AsyncLogStream.drainStandardError();
                },
                "node-shutdown"));

    // It takes about 10 s, in which the warm-up can use another core.
    Thread pageLoader = Thread.ofPlatform().name("page-loader").start(NodeCommand::populatePages);

    if (warmUpLimit.isPositive()) {
      warmUpNode(node, warmUpLimit, warmUpDirectory, pageLoader);
      ClusterDirectory.deleteRecursively(warmUpDirectory);
    }
    Thread.currentThread().join();
    return ExitCode.OK;
  }

  private static void populatePages() {
    try {
      MemoryPages.populatePages();
    } catch (IOException e) {
      LoggerFactory.getLogger(NodeCommand.class).warn("cannot make the heap resident", e);
    }
  }

  private static void warmUpNode(
      MuroNode node, Duration maxCompileTime, Path directory, Thread pageLoader)
      throws InterruptedException {
    WarmUpState state = node.getWarmUpState();
    boolean hasWarmPeer = node.hasWarmPeer();
    if (!hasWarmPeer) {
      state.removeSessionLimit();
    }
    ThreadClass.setDemotesNewThreads(true);
    new CodeWarmUp(
            maxCompileTime,
            () -> !hasWarmPeer && node.countStatements() > MAX_WARM_UP_STATEMENT_COUNT)
        .runWorkload(directory);
    ThreadClass.setDemotesNewThreads(false);
    pageLoader.join();
    state.endCompiling();
    while (state.isCold()) {
      Thread.sleep(WARM_UP_POLL_INTERVAL);
    }
  }

  private void storeJoinedConfig(NodeConfig original, NodeConfig joined) throws IOException {
    try {
      JsonFiles.write(configFile, joined);
    } catch (IOException e) {
      // The node needs the seeds, but can run with the password.
      if (!joined.nodes().equals(original.nodes())) {
        throw e;
      }
      LoggerFactory.getLogger(NodeCommand.class)
          .warn(
              "cannot replace the password in {}; see 'muro cluster verifier': {}",
              configFile,
              e.toString());
    }
  }
}
