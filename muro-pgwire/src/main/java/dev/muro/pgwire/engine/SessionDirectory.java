package dev.muro.pgwire.engine;

import java.util.List;

/** The sessions of a cluster. Thread-safe. */
public interface SessionDirectory {
  /** Returns a process identifier that no session of the cluster has. */
  int allocateProcessId();

  void addSession(int processId, ClientSession session);

  void removeSession(int processId);

  /** Returns what each session does, except at nodes that do not answer. */
  List<ClientSession.Activity> listActivities();

  /** Cancels or terminates a session of any node. Returns false if there is none. May block. */
  boolean signalSession(int processId, boolean terminates);
}
