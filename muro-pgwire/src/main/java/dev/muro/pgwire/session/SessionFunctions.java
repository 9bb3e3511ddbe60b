package dev.muro.pgwire.session;

import dev.muro.common.Bytes;
import dev.muro.pgwire.engine.Cancellation;
import dev.muro.pgwire.engine.ClientSession;
import dev.muro.pgwire.engine.SessionDirectory;
import dev.muro.pgwire.settings.Settings;
import dev.muro.types.AdvisoryLock;
import dev.muro.types.AdvisoryLockAccess;
import dev.muro.types.EvaluationContext;
import dev.muro.types.SearchPath;
import dev.muro.types.SequenceValues;
import dev.muro.types.SessionAccess;
import dev.muro.types.SlotAccess;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The session's side of the functions that its statements call. */
final class SessionFunctions implements SessionAccess, AdvisoryLockAccess {
  private final SessionDirectory directory;
  private final TransactionController transactions;
  private final SessionCommands commands;
  private final ClientNotifier notifier;
  private final Cancellation cancellation;
  private final Runnable flushIfFull;

  SessionFunctions(
      SessionDirectory directory,
      TransactionController transactions,
      SessionCommands commands,
      ClientNotifier notifier,
      Cancellation cancellation,
      Runnable flushIfFull) {
    this.cancellation = cancellation;
    this.directory = directory;
    this.transactions = transactions;
    this.commands = commands;
    this.notifier = notifier;
    this.flushIfFull = flushIfFull;
  }

  @Override
  public void sendNotice(String severity, String sqlStateCode, String message) {
    // The message may contain what the transaction has read.
    transactions.recordUnconfirmedRows();
    notifier.writeNotice(severity, sqlStateCode, message);
    flushIfFull.run();
  }

  @Override
  public boolean admitsSeverity(String severity) {
    return transactions.getState().settings().admitsSeverity(severity);
  }

  @Override
  public String setVariable(String name, @Nullable String value, boolean isLocal) {
    commands.setVariable(name, value, isLocal);
    return commands.getVariable(name);
  }

  @Override
  public Runnable saveSettings() {
    SessionState saved = transactions.getState();
    int lockCount = commands.getLocks().getTransactionLockCount();
    return () -> {
      transactions.setState(transactions.getState().withSettingsOf(saved));
      commands.getLocks().releaseTransactionLocks(lockCount);
    };
  }

  @Override
  public AdvisoryLockAccess getAdvisoryLocks() {
    return this;
  }

  @Override
  public boolean acquireLock(AdvisoryLock lock, boolean endsWithTransaction, boolean mayWait) {
    return commands
        .getLocks()
        .acquireLock(lock, endsWithTransaction, mayWait, transactions.getEngineTransaction());
  }

  @Override
  public boolean releaseLock(AdvisoryLock lock) {
    return commands.getLocks().releaseLock(lock);
  }

  @Override
  public void releaseSessionLocks() {
    commands.getLocks().releaseSessionLocks();
  }

  @Override
  public Set<Bytes> listLockFenceKeys() {
    return commands.getLocks().listFenceKeys();
  }

  @Override
  public EvaluationContext refreshSettings(EvaluationContext context) {
    Settings settings = transactions.getState().settings();
    return context.withSettings(settings.getTimeZone(), commands.getVariables());
  }

  @Override
  public void clearCancellation() {
    cancellation.reset();
  }

  @Override
  public boolean isReadOnly() {
    return transactions.getState().readOnly();
  }

  @Override
  public SequenceValues getSequenceValues() {
    return commands.getSequenceValues();
  }

  @Override
  public @Nullable Integer findUserId(int processId) {
    return directory.listActivities().stream()
        .filter(activity -> activity.processId() == processId)
        .map(ClientSession.Activity::userId)
        .findFirst()
        .orElse(null);
  }

  @Override
  public boolean signalSession(int processId, boolean terminates) {
    return directory.signalSession(processId, terminates);
  }

  @Override
  public SearchPath getSearchPath() {
    return transactions.getObjects().getSearchPath(transactions.getState());
  }

  @Override
  public void createTemporarySchema() {
    transactions.getObjects().getTemporarySchema().createSchema();
  }

  @Override
  public SlotAccess getSlots() {
    return transactions.getObjects().getSlots();
  }
}
