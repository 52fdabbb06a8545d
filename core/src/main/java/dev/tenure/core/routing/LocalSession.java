package dev.tenure.core.routing;

import dev.tenure.core.endpoint.PlainMessage;
import dev.tenure.wire.HostError;

/** An attachment whose socket and object are on the same node. Thread: the loop. */
final class LocalSession extends OwnerSession {
  private final GatewaySession gateway;

  LocalSession(RoutingContext context, GatewaySession gateway) {
    super(context);
    this.gateway = gateway;
  }

  @Override
  void transmitFrame(EncodedFrame frame) {
    gateway.deliverFrame(frame);
  }

  @Override
  void transmitPlainMessage(PlainMessage message) {
    gateway.deliverPlainMessage(message);
  }

  @Override
  boolean isCongested() {
    return false;
  }

  @Override
  public void acknowledgePlainMessage() {
    if (!hasEnded()) {
      gateway.acknowledgePlainMessage();
    }
  }

  @Override
  public void saveState(byte[] state) {
    if (!hasEnded()) {
      gateway.saveState(state);
    }
  }

  @Override
  public void detach() {
    if (tryEnd()) {
      gateway.handleDetached(false);
    }
  }

  @Override
  public void fail(HostError error) {
    if (tryEnd()) {
      gateway.fail(error);
    }
  }

  @Override
  public void close(int statusCode, String reason) {
    if (tryEnd()) {
      gateway.close(statusCode, reason);
    }
  }
}
