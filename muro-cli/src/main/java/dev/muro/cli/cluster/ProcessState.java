package dev.muro.cli.cluster;

/** The state of a node's or the emulator's process. */
public enum ProcessState {
  RUNNING,
  PAUSED,
  STOPPED,
  REMOVED
}
