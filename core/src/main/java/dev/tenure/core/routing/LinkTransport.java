package dev.tenure.core.routing;

import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.function.BiConsumer;

/**
 * Carries link packets directly or through one other member. A relay keeps no state, so a link can
 * change its path at any packet.
 *
 * <p>Thread: the loop.
 */
final class LinkTransport {
  private final Messenger messenger;
  private final BiConsumer<LinkPath, ByteReader> receiver;

  LinkTransport(Messenger messenger, BiConsumer<LinkPath, ByteReader> receiver) {
    this.messenger = messenger;
    this.receiver = receiver;
    messenger.register(
        Service.ROUTING, (sender, packet) -> receiver.accept(new LinkPath(sender, null), packet));
    messenger.register(Service.ROUTING_RELAY, this::handleRelayed);
  }

  void send(LinkPath path, ByteWriter packet) {
    if (path.relay() == null) {
      messenger.send(path.peer(), Lane.INTERACTIVE, Service.ROUTING, packet);
    } else {
      sendRelayed(
          path.relay(), false, path.peer(), new ByteReader(packet.getBuffer(), 0, packet.size()));
    }
  }

  /** {@code otherEnd} is the target on the first hop, and the origin on the last. */
  private void sendRelayed(Peer nextHop, boolean isLastHop, Peer otherEnd, ByteReader packet) {
    var message = new ByteWriter();
    otherEnd.write(message.writeBoolean(isLastHop));
    message.writeRaw(packet.getBuffer(), packet.getIndex(), packet.getRemaining());
    messenger.send(nextHop, Lane.INTERACTIVE, Service.ROUTING_RELAY, message);
  }

  private void handleRelayed(Peer sender, ByteReader message) {
    boolean isLastHop = message.readBoolean();
    Peer otherEnd = Peer.read(message);
    if (isLastHop) {
      receiver.accept(new LinkPath(otherEnd, sender), message);
    } else {
      sendRelayed(otherEnd, true, sender, message);
    }
  }
}
