package dev.tenure.core.object.turn;

import dev.tenure.api.Pending;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.Deduplication;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.Transaction;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes, connection changes and output of one handler call.
 *
 * <p>Invariant: nothing reaches the turn's output before {@link #commit}. Thread: a turn.
 */
final class HandlerTransaction {
  /** Exceeds the encoded size of an operation without its key and value. */
  static final int OPERATION_OVERHEAD_BYTES = 16;

  private static final int OUTPUT_OVERHEAD_BYTES = 64;
  private static final long MAX_OUTPUT_BYTES = 64 << 20;

  /** The overhead of this many operations, or messages, does not count against their limit. */
  private static final int EXEMPT_OVERHEAD_COUNT = 65_536;

  /** Whose code runs. {@code MUTATING} lasts only if an error interrupts a change of the state. */
  private enum Phase {
    HOST,
    HANDLER,
    MUTATING
  }

  /** Which step of a migration the transaction is. */
  private enum Migration {
    NONE,
    LAST_STEP,
    INTERMEDIATE_STEP
  }

  private final ObjectRuntime runtime;
  private final Principal principal;
  private final boolean isReadOnly;
  private @Nullable Transaction writes;
  private List<Effect> outputs = List.of();
  private @Nullable List<Effect> restrictions;
  private int restrictionsBeforeWrite;
  private List<HostedConnection> changedConnections = List.of();

  /** One task for each attached continuation, which runs at the commit. */
  private List<Runnable> continuations = List.of();

  private @Nullable Pending<?> deferredResult;
  private @Nullable RequestScope requestScope;
  private @Nullable Pending<?> startedCopy;
  private @Nullable HostedConnection openingConnection;
  private @Nullable Pending<?> admissionResult;
  private @Nullable Object token;
  private int operationCount;
  private long writtenBytes;
  private long outputBytes;
  private long paddingBytes;
  private Phase phase = Phase.HOST;
  private Migration migration = Migration.NONE;
  private boolean hasKeyWrite;
  private boolean hasOutboxEntries;
  private boolean changesCopyMarker;
  private boolean hasCalls;
  private boolean hasHandlerWrite;
  private boolean hasReturnedFromRead;
  private int workFingerprint;
  private int alarmNameHash;
  private boolean deletesObject;
  private boolean wasReset;

  /** An error, such as a stack overflow, ended a change of the state halfway. */
  static final class DamagedStateException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    DamagedStateException() {
      super("an error interrupted a change of the state");
    }
  }

  HandlerTransaction(ObjectRuntime runtime, Principal principal, boolean isReadOnly) {
    this.runtime = runtime;
    this.principal = principal;
    this.isReadOnly = isReadOnly;
  }

  /** Applies a handler's operation, whose key and value have {@code byteCount} bytes. */
  void apply(Operation operation, long byteCount) {
    checkWriteSize(byteCount);
    runtime.getMemory().addWrite(byteCount + OPERATION_OVERHEAD_BYTES);
    writtenBytes += byteCount + OPERATION_OVERHEAD_BYTES;
    paddingBytes += MemoryBudget.getPaddingBytes(byteCount);
    operationCount++;
    applyUnchecked(operation);
  }

  /**
   * Precedes the copy of a value for {@link #apply}. Any number of handlers can wait for their
   * allowance, so none may hold an unreserved copy meanwhile.
   */
  void reserveWrite(long byteCount) {
    checkWriteSize(byteCount);
    runtime.getMemory().reserveWrite(byteCount + OPERATION_OVERHEAD_BYTES);
  }

  private void checkWriteSize(long byteCount) {
    checkWritable();
    long newBytes = writtenBytes + byteCount + OPERATION_OVERHEAD_BYTES;
    long exemptBytes = getExemptBytes(operationCount + 1, OPERATION_OVERHEAD_BYTES);
    Bytes.checkSize("the transaction", newBytes - exemptBytes, Limits.MAX_TRANSACTION_BYTES);
  }

  /** Applies an operation of the host, which no limit refuses. */
  void applyUnchecked(Operation operation) {
    checkStateIntact();
    Phase callerPhase = phase;
    phase = Phase.MUTATING;
    if (writes == null) {
      writes = beginWrites();
    }
    writes.apply(operation);
    phase = callerPhase;
    hasHandlerWrite |= callerPhase == Phase.HANDLER;
    if (operation.changesValue()) {
      hasKeyWrite = true;
      restrictionsBeforeWrite = restrictions == null ? 0 : restrictions.size();
    } else if (!(operation instanceof Operation.ClientMessage)) {
      hasOutboxEntries |= operation instanceof Operation.AddOutboxEntry;
      changesCopyMarker |= CopyMarks.changesMarker(operation);
      runtime.getOutput().markScheduleChanged();
    }
  }

  /** Returns an object that is equal only for this transaction, and refers to nothing. */
  Object getToken() {
    if (token == null) {
      token = new Object();
    }
    return token;
  }

  void checkWritable() {
    if (isReadOnly) {
      throw new IllegalStateException(
          "queries, GET and HEAD requests and onDeactivate cannot write");
    }
  }

  void checkStateIntact() {
    if (phase == Phase.MUTATING) {
      throw new DamagedStateException();
    }
  }

  /** Like {@link #reserveWrite}, for {@link #addOutput}, which refuses too large an output. */
  void reserveOutput(long byteCount) {
    long newBytes = outputBytes + byteCount + OUTPUT_OVERHEAD_BYTES;
    if (newBytes <= MAX_OUTPUT_BYTES) {
      runtime.getMemory().reserveOutput(byteCount + OUTPUT_OVERHEAD_BYTES);
    }
  }

  void addOutput(Effect effect, long byteCount) {
    outputBytes += byteCount + OUTPUT_OVERHEAD_BYTES;
    paddingBytes += MemoryBudget.getPaddingBytes(byteCount);
    long exemptBytes = getExemptBytes(outputs.size() + 1, OUTPUT_OVERHEAD_BYTES);
    Bytes.checkSize("the output of the transaction", outputBytes - exemptBytes, MAX_OUTPUT_BYTES);
    runtime.getMemory().addOutput(byteCount + OUTPUT_OVERHEAD_BYTES);
    if (outputs.isEmpty()) {
      outputs = new ArrayList<>();
    }
    outputs.add(effect);
  }

  /** Adds the end of a connection's access, which precedes the record if a key is written later. */
  void addRestriction(Effect restriction) {
    if (restrictions == null) {
      restrictions = new ArrayList<>();
    }
    restrictions.add(restriction);
  }

  void addChangedConnection(HostedConnection connection) {
    if (changedConnections.isEmpty()) {
      changedConnections = new ArrayList<>();
    }
    changedConnections.add(connection);
  }

  /** Emits the record, then the connection changes, then the output. */
  void commit() {
    TurnOutput output = runtime.getOutput();
    if (restrictions != null) {
      restrictions.subList(0, restrictionsBeforeWrite).forEach(output::add);
    }
    if (writes != null) {
      WriteRecord record = writes.commit();
      if (changesCopyMarker && CopyMarks.getRole(record) == CopyMarks.Role.COMMIT) {
        runtime.getConnections().stream().forEach(each -> each.restartSubscriptions(this));
      }
      output.add(new Effect.Written(record, hasOutboxEntries, changesCopyMarker));
      if (hasKeyWrite) {
        runtime.recordKeyWrite();
      }
    }
    for (int index = 0; index < changedConnections.size(); index++) {
      changedConnections.get(index).commit();
    }
    for (int index = 0; index < outputs.size(); index++) {
      output.add(outputs.get(index));
    }
    for (int index = 0; index < continuations.size(); index++) {
      continuations.get(index).run();
    }
    output.addBytes(writtenBytes + outputBytes + paddingBytes);
    if (deletesObject) {
      runtime.refuseAsDeleted();
      output.endTurn();
    }
  }

  /** Reverts everything. The transaction stays open for the host's record of the failure. */
  void reset() {
    wasReset = true;
    if (writes != null) {
      writes.rollBack();
    }
    changedConnections.forEach(HostedConnection::rollBack);
    writes = null;
    outputs = List.of();
    restrictions = null;
    restrictionsBeforeWrite = 0;
    changedConnections = List.of();
    deferredResult = null;
    if (requestScope != null) {
      requestScope.rollBack();
    }
    admissionResult = null;
    startedCopy = null;
    operationCount = 0;
    writtenBytes = 0;
    outputBytes = 0;
    paddingBytes = 0;
    hasKeyWrite = false;
    hasOutboxEntries = false;
    changesCopyMarker = false;
    hasCalls = false;
    hasHandlerWrite = false;
    continuations = List.of();
    hasReturnedFromRead = false;
    migration = Migration.NONE;
    deletesObject = false;
  }

  boolean wasReset() {
    return wasReset;
  }

  Principal getPrincipal() {
    return principal;
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  boolean isInHandler() {
    return phase != Phase.HOST;
  }

  void enterHandler() {
    checkStateIntact();
    phase = Phase.HANDLER;
  }

  void leaveHandler() {
    checkStateIntact();
    phase = Phase.HOST;
  }

  /**
   * Whether the transaction changes an object, or starts an operation or a continuation that may.
   * The continuation that answers the request, and its copy, do not count, because they commit with
   * that answer.
   */
  boolean hasSideEffects() {
    return ((writes != null || hasCalls || hasOtherContinuation()) && !isReadOnly)
        || (startedCopy != null && !startedCopy.equals(deferredResult));
  }

  /** Whether the handler has attached a continuation that does not answer its request. */
  private boolean hasOtherContinuation() {
    return continuations.size() > (deferredResult == null ? 0 : 1);
  }

  boolean hasWrites() {
    return writes != null;
  }

  void recordCopy(Pending<?> copy) {
    hasCalls |= startedCopy != null;
    startedCopy = copy;
  }

  /**
   * Whether {@code thrown} has ended the handler before its fields could differ from the storage.
   */
  boolean isCleanRefusal(Throwable thrown) {
    return thrown instanceof HostRefusedException
        ? hasReturnedFromRead
            || (thrown instanceof MemoryShortage shortage && shortage.precedesHandler)
        : thrown instanceof RefusedException && !hasHandlerWrite && !hasKeyWrite;
  }

  /** Notes that only the answer remains, so a rollback of a read without output undoes nothing. */
  void markHandlerReturned() {
    hasReturnedFromRead = isReadOnly && outputBytes == 0 && changedConnections.isEmpty();
  }

  void recordCall() {
    hasCalls = true;
  }

  /** All alarms share one work fingerprint, so {@code name} distinguishes their continuations. */
  void recordAlarm(String name) {
    alarmNameHash = name.hashCode();
  }

  /** Returns the sender that continuations inherit. Each alarm counts as a sender. */
  int getSenderFingerprint() {
    return runtime.getSenderFingerprint() + alarmNameHash;
  }

  /** Returns the continuation's {@link Work#getChainFingerprint}. */
  int recordContinuation(Runnable onCommitted) {
    if (continuations.isEmpty()) {
      continuations = new ArrayList<>(1);
      workFingerprint = runtime.computeWorkFingerprint();
    }
    continuations.add(onCommitted);
    return 31 * workFingerprint + continuations.size();
  }

  void setRequestScope(RequestScope scope) {
    requestScope = scope;
  }

  RequestScope getRequestScope() {
    if (requestScope == null) {
      throw new IllegalStateException("the running handler does not answer an HTTP request");
    }
    return requestScope;
  }

  void deferResponse(Pending<?> result) {
    deferredResult = result;
  }

  @Nullable Pending<?> getDeferredResult() {
    return deferredResult;
  }

  /** Notes that the handler decides on the admission of {@code connection}. */
  void setOpeningConnection(HostedConnection connection) {
    openingConnection = connection;
  }

  boolean isOpening(HostedConnection connection) {
    return connection.equals(openingConnection);
  }

  void checkAdmissionDeferrable() {
    if (openingConnection == null || admissionResult != null) {
      throw new IllegalStateException(
          "admitWith may be called once, in onOpen or in the decision of another admitWith");
    }
  }

  void deferAdmission(Pending<?> result) {
    admissionResult = result;
  }

  @Nullable Pending<?> getAdmissionResult() {
    return admissionResult;
  }

  void startMigration() {
    migration = Migration.LAST_STEP;
  }

  void continueMigration() {
    if (migration == Migration.NONE) {
      throw new IllegalStateException("continueMigration is called outside onMigrate");
    }
    migration = Migration.INTERMEDIATE_STEP;
  }

  boolean continuesMigration() {
    return migration == Migration.INTERMEDIATE_STEP;
  }

  void deleteObject() {
    apply(new Operation.SystemPut(LifecycleMarks.DELETED, Bytes.EMPTY), 0);
    deletesObject = true;
  }

  private static long getExemptBytes(int count, long overheadBytes) {
    return Math.min(count, EXEMPT_OVERHEAD_COUNT) * overheadBytes;
  }

  /** Only a migration changes the schema version of an object that has been written. */
  private Transaction beginWrites() {
    ObjectState state = runtime.getState();
    int schemaVersion =
        migration != Migration.NONE || state.getSchemaVersion() == 0
            ? runtime.getDefinition().schemaVersion()
            : state.getSchemaVersion();
    var position = new Position(runtime.getEpoch(), state.getPosition().sequence() + 1);
    long timeMillis =
        Deduplication.selectRecordMillis(
            state.getTimeMillis(), runtime.getOutput().getTimeMillis());
    return state.beginTransaction(position, timeMillis, principal.name(), schemaVersion);
  }
}
