package dev.tenure.core.session.routing;

import dev.tenure.core.model.Address;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.function.BiConsumer;

/**
 * Carries link packets directly or through one other member. An intermediary keeps no state, so a
 * link can change its path at any packet.
 *
 * <p>Thread: the shard.
 */
final class LinkTransport {
  private final Messenger messenger;
  private final BiConsumer<LinkPath, ByteReader> receiver;

  LinkTransport(Messenger messenger, BiConsumer<LinkPath, ByteReader> receiver) {
    this.messenger = messenger;
    this.receiver = receiver;
    messenger.registerAddressed(
        Service.ROUTING, (sender, packet) -> receiver.accept(new LinkPath(sender, null), packet));
    messenger.registerAddressed(Service.INDIRECT_ROUTING, this::handleIndirect);
  }

  void send(LinkPath path, ByteWriter packet) {
    if (path.intermediary() == null) {
      messenger.send(path.shard(), Lane.INTERACTIVE, Service.ROUTING, packet);
    } else {
      sendIndirect(
          Address.ofShard(
              path.intermediary(), path.shard().loopIndex() % path.intermediary().getShardCount()),
          false,
          path.shard(),
          new ByteReader(packet.getBuffer(), 0, packet.size()));
    }
  }

  /** {@code otherEnd} is the target on the first hop, and the origin on the last. */
  private void sendIndirect(
      Address nextHop, boolean isLastHop, Address otherEnd, ByteReader packet) {
    var message = new ByteWriter();
    otherEnd.write(message.writeBoolean(isLastHop));
    message.writeRaw(packet.getBuffer(), packet.getIndex(), packet.getRemaining());
    messenger.send(nextHop, Lane.INTERACTIVE, Service.INDIRECT_ROUTING, message);
  }

  private void handleIndirect(Address sender, ByteReader message) {
    boolean isLastHop = message.readBoolean();
    Address otherEnd = Address.read(message);
    if (isLastHop) {
      receiver.accept(new LinkPath(otherEnd, sender.peer()), message);
    } else {
      sendIndirect(otherEnd, true, sender, message);
    }
  }
}
