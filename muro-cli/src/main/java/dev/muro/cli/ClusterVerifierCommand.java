package dev.muro.cli;

import dev.muro.server.PasswordVerifier;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "verifier",
    description = "Print the value that replaces the cluster's password in the files of its nodes.")
final class ClusterVerifierCommand implements Callable<Integer> {
  @Mixin HelpOption help = new HelpOption();

  @ArgGroup(multiplicity = "1")
  ClusterOption cluster = new ClusterOption();

  @Override
  public Integer call() throws IOException {
    System.out.println(PasswordVerifier.createVerifier(cluster.readDescription().password()));
    return ExitCode.OK;
  }
}
