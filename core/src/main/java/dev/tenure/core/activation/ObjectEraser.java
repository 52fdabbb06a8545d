package dev.tenure.core.activation;

import dev.tenure.core.history.HistoryCollector;
import dev.tenure.core.history.HistoryResult.Success;
import dev.tenure.core.history.HistoryStore;
import dev.tenure.core.history.StoredHead;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.wire.ByteWriter;
import java.util.List;

/** Removes what a deleted object leaves outside its head. */
final class ObjectEraser {
  private ObjectEraser() {}

  static void registerHandler(HostContext<?> host) {
    host.node()
        .messenger()
        .register(
            Service.IMAGE_REMOVAL,
            (_, message) -> host.images().removeImage(ObjectKey.read(message)));
  }

  /**
   * Asks every node to drop its image, and deletes the blobs that the current head does not use.
   */
  static void eraseRemains(HostContext<?> host, ObjectKey objectKey, Runnable onDone) {
    host.images().removeImage(objectKey);
    var message = new ByteWriter();
    objectKey.write(message);
    List<Peer> peers = host.cluster().getMembers().stream().map(Member::peer).toList();
    host.node()
        .messenger()
        .multicast(peers, PeerNetwork.Lane.FORWARDING, Service.IMAGE_REMOVAL, message);
    HistoryStore store = host.backgroundStore();
    store.readHead(
        objectKey,
        result -> {
          if (result instanceof Success<StoredHead>(StoredHead stored)) {
            new HistoryCollector(store).collectGarbage(objectKey, stored.head(), _ -> onDone.run());
          } else {
            onDone.run();
          }
        });
  }
}
