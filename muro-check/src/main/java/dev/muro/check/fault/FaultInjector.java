package dev.muro.check.fault;

import java.io.IOException;
import java.util.List;

/** Control over a cluster's processes, disks and links. Nodes and sites are given by name. */
public interface FaultInjector {
  /** Ends the nodes' processes without a shutdown, and waits until they are gone. */
  void killNodes(List<String> nodes) throws IOException, InterruptedException;

  /** Starts the nodes, and waits a bounded time for them to accept connections. */
  void startNodes(List<String> nodes) throws IOException, InterruptedException;

  /** Freezes or resumes the nodes' processes. */
  void setPaused(List<String> nodes, boolean paused) throws IOException, InterruptedException;

  /** Kills the nodes and empties their data directories. */
  void wipeNodes(List<String> nodes) throws IOException, InterruptedException;

  /** Copies the data directories of paused nodes, replacing their earlier copies. */
  void saveDisks(List<String> nodes) throws IOException, InterruptedException;

  /** Kills the nodes and replaces their data directories with the saved copies. */
  void restoreDisks(List<String> nodes) throws IOException, InterruptedException;

  /** Silently drops the traffic between {@code sites} and the other sites. */
  void partitionSites(List<String> sites) throws IOException;

  /** Ends the partition. */
  void healPartition() throws IOException;

  /** Returns the nodes that have no process. */
  List<String> listExitedNodes();

  /** Starts or ends a delay of the nodes' syncs. */
  void setSlowDisks(List<String> nodes, boolean slow) throws IOException;

  /** Adds a member to {@code site}, and returns its name once it serves. */
  String addNode(String site) throws IOException, InterruptedException;

  /** Drains, stops and removes a member. */
  void decommissionNode(String node) throws IOException, InterruptedException;

  /** Kills a member, and removes it for good. */
  void killAndRemoveNode(String node) throws IOException, InterruptedException;
}
