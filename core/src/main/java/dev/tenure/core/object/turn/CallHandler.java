package dev.tenure.core.object.turn;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.MalformedDataException;

/** The receiving end of a call from another object or from the host, which has one answer. */
public interface CallHandler extends Work {
  Exchange exchange();

  default void answer(ObjectRuntime runtime, byte[] body) {
    runtime.getOutput().addBytes(body.length);
    exchange().emitOutcome(runtime, Exchange.createAnswer(body, runtime.getPosition()));
  }

  @Override
  default void refuse(ObjectRuntime runtime, Refusal refusal) {
    exchange()
        .emitOutcome(runtime, new InvocationResult.Failed(refusal.error(), runtime.getPosition()));
  }

  @Override
  default ShortagePolicy getShortagePolicy() {
    return ShortagePolicy.WAIT_UNORDERED;
  }

  @Override
  default void cancel() {
    exchange().finish(new InvocationResult.NotRun());
  }

  /** Decodes a call, or throws {@link MalformedDataException}. */
  static CallHandler decode(Exchange exchange, Invocation.Call call, OwnedObject receiver) {
    var reader = new ByteReader(call.body());
    return switch (call.operation()) {
      case CallWork.OPERATION -> CallWork.read(exchange, reader);
      case DeliveryWork.OPERATION -> DeliveryWork.read(exchange, reader, receiver);
      case CopySource.OPERATION -> CopySource.read(exchange, reader);
      case WakeUpWork.OPERATION -> new WakeUpWork(exchange, reader.readVarint());
      default -> throw new MalformedDataException("unknown call operation: " + call.operation());
    };
  }

  /** Returns the principal of the transactions that {@code caller} causes in other objects. */
  static Principal createPrincipal(ObjectId caller) {
    return Principal.named("object:" + caller);
  }
}
