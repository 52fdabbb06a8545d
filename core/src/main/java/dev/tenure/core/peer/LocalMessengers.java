package dev.tenure.core.peer;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.FrameTransport;
import dev.tenure.core.port.LoopBound;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * The messengers of one process, by loop index. They reach each other without the network.
 *
 * <p>Thread: all are added before any loop uses one.
 */
public final class LocalMessengers {
  private final Peer localPeer;
  private final List<LoopBound<Messenger>> messengers = new ArrayList<>();

  public LocalMessengers(Peer localPeer) {
    this.localPeer = localPeer;
  }

  /** Creates the messenger of the loop with the next index. */
  public Messenger addMessenger(Scheduler scheduler, FrameTransport transport) {
    var messenger =
        new Messenger(new Address(localPeer, messengers.size()), transport, scheduler, this);
    messengers.add(new LoopBound<>(scheduler, messenger));
    new IndirectCaller(messenger, scheduler).registerHandlers();
    transport.setReceiver(messenger);
    return messenger;
  }

  void deliverFrame(int loopIndex, Lane lane, byte[] frame) {
    messengers.get(loopIndex).send(messenger -> messenger.handleFrame(localPeer, lane, frame));
  }
}
