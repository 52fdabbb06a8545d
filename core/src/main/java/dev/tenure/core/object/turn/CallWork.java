package dev.tenure.core.object.turn;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Pending;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.Limits;

/**
 * A call between objects. One that a read-only handler makes is read-only at its target too, so
 * that it can be repeated like the request that caused it.
 */
record CallWork(Exchange exchange, ObjectId caller, boolean isReadOnly, byte[] payload)
    implements CallHandler {
  static final String OPERATION = "call";

  static Pending<byte[]> startCall(ObjectRuntime runtime, ObjectId target, byte[] payload) {
    HandlerTransaction transaction = runtime.getTransaction();
    boolean isReadOnly = transaction.isReadOnly();
    transaction.reserveOutput(payload.length);
    var writer = new ByteWriter().writeString(runtime.getObjectId().toString());
    writer.writeBoolean(isReadOnly).writeBytes(payload);
    var call = new Invocation.Call(OPERATION, writer.toByteArray(), isReadOnly);
    transaction.recordCall();
    return PendingResult.start(
        runtime,
        payload.length,
        (actor, result) ->
            actor.callObject(
                target,
                call,
                answer -> {
                  byte[] body = answer.body();
                  var reservation =
                      new Reservation(actor.getMemory().getBudget(), MemoryPurpose.REPLY);
                  reservation.resizeTo(MemoryBudget.getArrayBytes(body.length));
                  // No copy is needed, because a continuation starts at most once.
                  result.succeed(actor, () -> body, reservation);
                },
                failure -> result.fail(actor, failure.error())));
  }

  static CallWork read(Exchange exchange, ByteReader reader) {
    return new CallWork(
        exchange, ObjectId.parse(reader.readString()), reader.readBoolean(), reader.readBytes());
  }

  @Override
  public void run(ObjectRuntime runtime) {
    var replies = new byte[1][];
    Refusal refusal =
        runtime.invokeAndCommit(
            "onCall",
            CallHandler.createPrincipal(caller),
            isReadOnly,
            object -> {
              byte[] reply = object.onCall(caller, runtime.getMemory().copyInput(payload));
              runtime.getTransaction().markHandlerReturned();
              Bytes.checkSize("the reply", reply.length, Limits.MAX_MESSAGE_BYTES);
              runtime.getMemory().addOutput(reply.length);
              replies[0] = reply.clone();
            });
    if (refusal == null) {
      answer(runtime, replies[0]);
    } else {
      refuse(runtime, refusal);
    }
  }

  @Override
  public boolean isRequest() {
    return true;
  }

  @Override
  public byte[] getPayload() {
    return payload;
  }
}
