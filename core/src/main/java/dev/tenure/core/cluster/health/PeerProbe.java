package dev.tenure.core.cluster.health;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.IndirectCaller;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges echoes and {@link HealthReport}s with a sample of the members, and tells whether this
 * node has working links to most of them. A link is impaired if either end measures that, so a node
 * also learns of its own stalls.
 *
 * <p>Thread: the log's loop.
 */
final class PeerProbe {
  private static final int ECHO_INTERVAL_TICKS = 5;
  private static final int REPORT_LIFETIME_TICKS = 20;
  private static final int MAX_RESIGNATION_TICKS = 60;
  private static final long ECHO_CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final Duration AUTHORIZATION_TIMEOUT = Duration.ofSeconds(2);

  /** Fills a jumbo frame. Only the bulk lane carries it, so reports pass if it does not. */
  private static final byte[] PADDING = new byte[9000];

  /** One impaired link is usually the fault of the other end. */
  private static final int SUSPICIOUS_LINK_COUNT = 2;

  interface ReportFactory {
    HealthReport createReport(boolean isLinkImpaired, boolean isSuspected);
  }

  private record Received(HealthReport report, long tickCount) {}

  private final ClusterContext context;
  private final Membership membership;
  private final FailureDetector detector;
  private final ReportFactory reportFactory;
  private final BiConsumer<Peer, HealthReport> onReport;
  private final Map<Peer, PeerLink> links = new LinkedHashMap<>();
  private final Map<Peer, Received> reports = new LinkedHashMap<>();

  /** A process that stalls repeatedly is revoked and rejoins each time. */
  private final ExpiringMap<Peer, Double> formerLateTicks;

  private List<Member> members = List.of();
  private List<Peer> successors = List.of();
  private List<Peer> smallSample = List.of();
  private long tickCount;

  /** The timeout of an echo, in initial timeouts. */
  private double timeoutCount = 1;

  PeerProbe(
      ClusterContext context,
      Membership membership,
      FailureDetector detector,
      ReportFactory reportFactory,
      BiConsumer<Peer, HealthReport> onReport) {
    this.context = context;
    this.membership = membership;
    this.detector = detector;
    this.reportFactory = reportFactory;
    this.onReport = onReport;
    this.formerLateTicks = new ExpiringMap<>(context.scheduler(), Duration.ofSeconds(10));
    context
        .messenger()
        .registerCall(
            Service.ECHO, (sender, request, reply) -> reply.accept(answerEcho(sender, request)));
  }

  /** With {@code isUrgent}, the reports go out in this tick. */
  void tick(boolean isUrgent) {
    tickCount++;
    reports.values().removeIf(each -> tickCount - each.tickCount() > REPORT_LIFETIME_TICKS);
    updateLinks();
    // The best link shows what this machine's load explains. A lossy link raises its own timeout.
    double heartbeatCount =
        links.values().stream()
            .filter(PeerLink::isUp)
            .mapToDouble(PeerLink::getTimeoutCount)
            .min()
            .orElse(1);
    // An echo also waits for two loops, which an overload delays far more than the heartbeats.
    timeoutCount = heartbeatCount * Math.max(1, heartbeatCount);
    links.forEach(
        (peer, link) -> {
          link.tick(context.getNowNanos(), timeoutCount);
          if (isUrgent
              || (!link.isUp() && !link.isDown())
              || tickCount % ECHO_INTERVAL_TICKS == 0) {
            sendEcho(peer, link, Lane.INTERACTIVE);
          }
          if ((link.isUp() && link.isUntried(Lane.BULK)) || tickCount % ECHO_INTERVAL_TICKS == 0) {
            sendEcho(peer, link, Lane.BULK);
          }
        });
  }

  Set<Peer> getSample() {
    return links.keySet();
  }

  /** Returns the recent reports, also of peers that are outside the sample or no members. */
  Map<Peer, HealthReport> getReports() {
    var current = new LinkedHashMap<Peer, HealthReport>();
    reports.forEach((peer, received) -> current.put(peer, received.report()));
    return current;
  }

  boolean hasImpairedLink() {
    return links.keySet().stream().anyMatch(this::isImpaired) || hasLostFormerPeer();
  }

  /** A peer that was lost and then revoked may still run. */
  private boolean hasLostFormerPeer() {
    return formerLateTicks
        .streamValues()
        .anyMatch(ticks -> ticks >= PeerLink.MAX_LATE_TICKS_PER_DELAY);
  }

  /** Whether the links of this node's majority show no sign of packet loss. */
  boolean isInMajorityWithoutJitter() {
    return formsMajority(peer -> isOnTime(peer) && !getLink(peer).hasJitter());
  }

  boolean isAnyUp() {
    return links.values().stream().anyMatch(PeerLink::isUp);
  }

  boolean canReportToPeer() {
    return links.values().stream().anyMatch(PeerLink::carriesReports);
  }

  /**
   * Returns the member that may be about to resign, and could not report it. Several such links
   * point to this node or to an overload.
   */
  Optional<Member> findUnheardMember() {
    if (countPeers(peer -> getLink(peer).isDown()) != 1) {
      return Optional.empty();
    }
    return members.stream()
        .filter(member -> links.containsKey(member.peer()))
        .filter(member -> getLink(member.peer()).hasLostReports(MAX_RESIGNATION_TICKS))
        .findAny();
  }

  boolean areAllSilent() {
    return links.values().stream().allMatch(PeerLink::isSilent);
  }

  boolean areAllDown() {
    return links.values().stream().allMatch(PeerLink::isDown);
  }

  /** While new links are undecided, a node is neither in the minority nor in the majority. */
  boolean isInMinority() {
    return !formsMajority(peer -> !isImpaired(peer));
  }

  boolean isInMajority() {
    return formsMajority(this::isOnTime);
  }

  /**
   * Links with delays may share the loss that impairs another, so they outvote only a blocked one.
   */
  boolean isInServingMajority() {
    boolean isAnyBlocked =
        links.values().stream().anyMatch(PeerLink::isBlocked) || hasLostFormerPeer();
    return formsMajority(peer -> isServing(peer) && (isAnyBlocked || getLink(peer).isPrompt()));
  }

  /** Whether at least half of the sample's nodes are peers that serve and meet the condition. */
  boolean isHalfServing(Predicate<Peer> condition) {
    return 2 * countPeers(condition.and(this::isServingIfReachable)) >= links.size() + 1;
  }

  /**
   * Whether this node, by its own measurement, has lost most members and every peer that could
   * confirm a write with it (R1). It does not wait for the first timeout of new links.
   */
  boolean isDisconnected() {
    if (links.isEmpty()) {
      // Peers that joined after the last listing cannot be admitted without the bucket.
      return membership.isAuthorizationOlderThan(AUTHORIZATION_TIMEOUT);
    }
    long downCount = links.values().stream().filter(PeerLink::isDown).count();
    if (downCount == 0 || downCount < Math.min(SUSPICIOUS_LINK_COUNT, links.size())) {
      return false;
    }
    Predicate<Peer> isInLocalZone = peer -> peer.zone().equals(context.localPeer().zone());
    return !isAnyUp()
        || (countPeers(isInLocalZone.negate()) > 0
            && countPeers(isInLocalZone.negate().and(peer -> getLink(peer).isUp())) == 0
            && 2 * (1 + countPeers(isInLocalZone.and(peer -> !getLink(peer).isDown())))
                <= links.size() + 1);
  }

  /** Whether the peers that are up would be a majority with this node. */
  boolean reachesMajority() {
    return formsMajority(peer -> getLink(peer).isUp());
  }

  /** Of two equal halves, the one with the lowest disk id is the majority. */
  private boolean formsMajority(Predicate<Peer> isIncluded) {
    long surplus = 2 * (1 + countPeers(isIncluded)) - (links.size() + 1);
    if (surplus != 0) {
      return surplus > 0;
    }
    Peer lowest = links.keySet().stream().min(Comparator.comparing(Peer::diskId)).orElseThrow();
    return context.localPeer().diskId().compareTo(lowest.diskId()) < 0 || isIncluded.test(lowest);
  }

  private long countPeers(Predicate<Peer> condition) {
    return links.keySet().stream().filter(condition).count();
  }

  private PeerLink getLink(Peer peer) {
    return Objects.requireNonNull(links.get(peer));
  }

  @Nullable HealthReport findReport(Peer peer) {
    Received received = reports.get(peer);
    return received == null ? null : received.report();
  }

  private boolean hasComplaint(Peer peer) {
    HealthReport report = findReport(peer);
    return report != null && report.isLinkImpaired();
  }

  private boolean isImpaired(Peer peer) {
    return getLink(peer).isImpaired() || hasComplaint(peer);
  }

  private boolean isOnTime(Peer peer) {
    return getLink(peer).isOnTime() && !hasComplaint(peer);
  }

  private boolean isServing(Peer peer) {
    HealthReport report = findReport(peer);
    return getLink(peer).isSteady()
        && (report == null || (!report.isLinkImpaired() && report.impairment() == null));
  }

  /** A report suffices, because it also passes a link that drops large packets. */
  private boolean isServingIfReachable(Peer peer) {
    HealthReport report = findReport(peer);
    return report == null ? getLink(peer).isUp() : report.impairment() == null;
  }

  private boolean isSuspected() {
    return reports.keySet().stream().filter(this::hasComplaint).count() >= SUSPICIOUS_LINK_COUNT;
  }

  private void updateLinks() {
    if (!members.equals(membership.getActiveMembers())) {
      members = membership.getActiveMembers();
      successors =
          membership.rotateToSuccessors(members).stream()
              .filter(member -> !member.isOnDiskOf(context.localPeer()))
              .map(Member::peer)
              .toList();
      smallSample = PeerSample.selectSmallSample(successors, context.localPeer().zone());
    }
    var sample = new LinkedHashSet<>(smallSample);
    if (isSuspected() || countPeers(this::isImpaired) >= SUSPICIOUS_LINK_COUNT) {
      sample.addAll(PeerSample.selectLargeSample(successors));
    }
    reports.forEach(
        (peer, received) -> {
          if (received.report().isSuspected() && successors.contains(peer)) {
            sample.add(peer);
          }
        });
    for (Peer peer : List.copyOf(links.keySet())) {
      if (!sample.contains(peer)) {
        formerLateTicks.put(peer, getLink(peer).getLateTicksAtRemoval());
        getLink(peer).close();
        links.remove(peer);
      }
    }
    for (Peer peer : sample) {
      links.computeIfAbsent(
          peer,
          _ ->
              new PeerLink(
                  detector,
                  detector.watch(peer),
                  Objects.requireNonNullElse(formerLateTicks.get(peer), 0.0)));
    }
  }

  private void sendEcho(Peer peer, PeerLink link, Lane lane) {
    link.recordRequest(lane, context.getNowNanos());
    context
        .messenger()
        .call(
            peer,
            lane,
            Service.ECHO,
            writeReport(new ByteWriter(), peer, lane == Lane.BULK),
            ECHO_CALL_TIMEOUT_NANOS,
            reply -> reply.ifPresent(reader -> handleReply(peer, link, lane, reader)));
  }

  private void handleReply(Peer peer, PeerLink link, Lane lane, ByteReader reply) {
    link.recordReply(lane, context.getNowNanos(), timeoutCount);
    reply.skip(Long.BYTES);
    storeReport(peer, HealthReport.read(reply));
  }

  private ByteWriter answerEcho(Peer sender, ByteReader request) {
    if (!request.hasRemaining()) {
      return IndirectCaller.createPathReply(context.scheduler());
    }
    ByteWriter reply = IndirectCaller.createEchoReply(context.scheduler());
    storeReport(sender, HealthReport.read(request));
    return writeReport(reply, sender, request.hasRemaining());
  }

  private ByteWriter writeReport(ByteWriter writer, Peer receiver, boolean isPadded) {
    PeerLink link = links.get(receiver);
    reportFactory.createReport(link != null && link.isImpaired(), isSuspected()).write(writer);
    return isPadded ? writer.writeRaw(PADDING) : writer;
  }

  private void storeReport(Peer sender, HealthReport report) {
    HealthReport known = findReport(sender);
    if (known == null || report.sequence() > known.sequence()) {
      reports.put(sender, new Received(report, tickCount));
      onReport.accept(sender, report);
    }
  }
}
