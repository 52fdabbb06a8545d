package dev.tenure.core.session.routing;

import dev.tenure.core.model.Address;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.core.session.routing.LinkHeader.Kind;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, times and closes one shard's links, and dispatches their packets. Links open on demand and
 * close when idle, and the shared timer runs only while there are any.
 *
 * <p>Thread: the shard.
 */
final class LinkTable {

  private static final Logger LOG = LoggerFactory.getLogger(LinkTable.class);

  /** Reached for a gateway that is slow or paused, if {@link LinkQuota} does not suffice. */
  static final long MAX_BACKLOG_BYTES = 256L << 20;

  /** A link ends at one shard of the owner. */
  private record OwnerShard(IncarnationId incarnation, int loopIndex) {}

  private final RoutingContext context;
  private final LinkTransport transport;
  private final Map<OwnerShard, OutboundLink> outboundByOwner = new LinkedHashMap<>();
  private final Map<Long, OutboundLink> outboundById = new LinkedHashMap<>();
  private final Map<Long, InboundLink> inboundById = new LinkedHashMap<>();
  private List<IncarnationId> unreachable = List.of();
  private boolean isTicking;

  LinkTable(RoutingContext context, Messenger messenger) {
    this.context = context;
    transport = new LinkTransport(messenger, this::handlePacket);
    messenger.addConnectionLossListener(this::handleConnectionLost);
  }

  void submit(Member owner, RoutedWork work) {
    Address shard = Address.ofShard(owner.peer(), work.getShardIndex(owner.peer().getShardCount()));
    var key = new OwnerShard(owner.incarnation(), shard.loopIndex());
    OutboundLink link = outboundByOwner.get(key);
    if (link == null) {
      var path = new LinkPath(shard, null);
      var stream = new LinkStream(context, transport, path, true, createId(), 0);
      link =
          new OutboundLink(context, owner, stream, () -> handleLeaseRevoked(owner.incarnation()));
      outboundByOwner.put(key, link);
      outboundById.put(stream.getGatewayId(), link);
      stream.sendControl(Kind.PROBE);
      scheduleTick();
    }
    link.submit(work);
  }

  /** Returns the members that have been silent on all paths, or paused, for a while. */
  List<IncarnationId> getUnreachable() {
    return unreachable;
  }

  void handleLeaseRevoked(IncarnationId incarnation) {
    context.owners.markRevoked(incarnation);
    for (OwnerShard key : List.copyOf(outboundByOwner.keySet())) {
      if (key.incarnation().equals(incarnation)) {
        Objects.requireNonNull(outboundByOwner.remove(key)).handleRevoked();
      }
    }
  }

  private void handleConnectionLost(Peer peer, Lane lane) {
    if (lane == Lane.INTERACTIVE) {
      outboundById.values().forEach(link -> link.getMonitor().handleConnectionLost(peer));
    }
  }

  private void handlePacket(LinkPath path, ByteReader packet) {
    LinkHeader header = LinkHeader.read(packet);
    if (header.kind() == Kind.PATH_PROBE) {
      transport.send(path, header.createReply(Kind.PATH_REPLY));
      return;
    }
    boolean isKnown =
        header.isToOwner()
            ? dispatchToInbound(path, header, packet)
            : dispatchToOutbound(path, header, packet);
    if (!isKnown && header.kind() != Kind.RESET && header.kind() != Kind.PATH_REPLY) {
      transport.send(path, header.createReply(Kind.RESET));
    }
  }

  private boolean dispatchToInbound(LinkPath path, LinkHeader header, ByteReader body) {
    InboundLink link = inboundById.get(header.gatewayId());
    if (link == null && header.ownerId() == 0 && header.kind() == Kind.PROBE) {
      var stream = new LinkStream(context, transport, path, false, header.gatewayId(), createId());
      link = new InboundLink(context, stream);
      inboundById.put(header.gatewayId(), link);
      scheduleTick();
    }
    if (link == null || !matchesOwnerId(link.getStream(), header)) {
      return false;
    }
    if (header.kind() == Kind.RESET) {
      closeInbound(link);
    } else {
      try {
        link.handlePacket(path, header, body);
      } catch (MalformedDataException e) {
        // The stream has counted the packet, so its remaining messages would be skipped.
        closeInbound(link);
        throw e;
      }
    }
    return true;
  }

  private boolean dispatchToOutbound(LinkPath path, LinkHeader header, ByteReader body) {
    OutboundLink link = outboundById.get(header.gatewayId());
    if (link == null || !matchesOwnerId(link.getStream(), header)) {
      return false;
    }
    switch (header.kind()) {
      case RESET -> {
        context.events.recordEvent("link_reset");
        closeOutbound(link);
      }
      case PATH_REPLY -> link.getMonitor().handlePathReply(path);
      default -> {
        try {
          link.handlePacket(header, body);
        } catch (MalformedDataException e) {
          closeOutbound(link);
          throw e;
        }
      }
    }
    return true;
  }

  private static boolean matchesOwnerId(LinkStream stream, LinkHeader header) {
    return stream.getOwnerId() == header.ownerId()
        || stream.getOwnerId() == 0
        || header.ownerId() == 0;
  }

  private void scheduleTick() {
    if (!isTicking && getLinkCount() > 0) {
      isTicking = true;
      context.scheduler.schedule(context.config.tickInterval().toNanos(), this::handleTick);
    }
  }

  private void handleTick() {
    for (OutboundLink link : List.copyOf(outboundById.values())) {
      if (link.handleTick() || isOverflowing(link.getStream())) {
        closeOutbound(link);
      }
    }
    for (InboundLink link : List.copyOf(inboundById.values())) {
      if (link.handleTick() || isOverflowing(link.getStream())) {
        closeInbound(link);
      }
    }
    unreachable =
        outboundByOwner.values().stream()
            .filter(link -> link.getMonitor().isUnreachable())
            .map(link -> link.getOwner().incarnation())
            .distinct()
            .toList();
    isTicking = false;
    scheduleTick();
  }

  private boolean isOverflowing(LinkStream stream) {
    long backlogBytes = stream.getBacklogBytes();
    boolean isCostly = !stream.isGateway() && context.memory.getBudget().isOverLimit();
    if (backlogBytes <= (isCostly ? context.config.maxBacklogBytes() : MAX_BACKLOG_BYTES)) {
      return false;
    }
    LOG.warn("Resetting the link with {}: backlogBytes={}", stream.getPath().peer(), backlogBytes);
    context.events.recordEvent("link_overflowed");
    return true;
  }

  private void closeOutbound(OutboundLink link) {
    outboundById.remove(link.getStream().getGatewayId());
    outboundByOwner.values().remove(link);
    link.close();
  }

  private void closeInbound(InboundLink link) {
    inboundById.remove(link.getStream().getGatewayId());
    link.close();
  }

  private long createId() {
    return context.random.nextLong(1, Long.MAX_VALUE);
  }

  int getLinkCount() {
    return outboundById.size() + inboundById.size();
  }

  int getIndirectLinkCount() {
    return (int)
        outboundById.values().stream()
            .filter(link -> link.getStream().getPath().intermediary() != null)
            .count();
  }
}
