package dev.muro.pgwire.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** The sessions of one node. Its process identifiers are the node's index and six digits. */
public final class LocalSessionDirectory implements SessionDirectory {
  private static final int PROCESS_IDS_PER_NODE = 1_000_000;

  private final int nodeIndex;
  private final AtomicLong allocationCount = new AtomicLong();
  private final Map<Integer, ClientSession> sessions = new ConcurrentHashMap<>();

  public LocalSessionDirectory(int nodeIndex) {
    this.nodeIndex = nodeIndex;
  }

  public static int getNodeIndex(int processId) {
    return processId / PROCESS_IDS_PER_NODE;
  }

  @Override
  public List<ClientSession.Activity> listActivities() {
    return sessions.values().stream().map(ClientSession::getActivity).toList();
  }

  /** Returns the process identifiers by {@link ClientSession#getCancellation}. */
  public Map<BooleanSupplier, Integer> mapProcessIds() {
    Map<BooleanSupplier, Integer> processIds = new HashMap<>();
    sessions.forEach((processId, session) -> processIds.put(session.getCancellation(), processId));
    return processIds;
  }

  @Override
  public int allocateProcessId() {
    int processId;
    do {
      processId =
          nodeIndex * PROCESS_IDS_PER_NODE
              + Math.floorMod(allocationCount.getAndIncrement(), PROCESS_IDS_PER_NODE - 1)
              + 1;
    } while (sessions.containsKey(processId));
    return processId;
  }

  @Override
  public void addSession(int processId, ClientSession session) {
    sessions.put(processId, session);
  }

  @Override
  public void removeSession(int processId) {
    sessions.remove(processId);
  }

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    ClientSession session = sessions.get(processId);
    if (session != null && terminates) {
      session.terminateSession();
    } else if (session != null) {
      session.cancelStatement();
    }
    return session != null;
  }
}
