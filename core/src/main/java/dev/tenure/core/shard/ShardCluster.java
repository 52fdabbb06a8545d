package dev.tenure.core.shard;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.ClusterListener;
import dev.tenure.core.cluster.ClusterServices;
import dev.tenure.core.cluster.OwnerQuery;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.model.FormerMember;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.core.port.LoopBound;
import dev.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster layer as one shard sees it: calls go to the log's loop, and state arrives from there
 * through {@link ShardSet}, in the order in which it changed.
 *
 * <p>Thread: the shard.
 */
final class ShardCluster implements Cluster {
  private final Peer localPeer;
  private final Scheduler scheduler;
  private final PeerProfiles profiles;
  private final LoopBound<ClusterServices> cluster;
  private final List<ClusterListener> listeners = new ArrayList<>();
  private List<Member> members = List.of();
  private List<FormerMember> formerMembers = List.of();
  private boolean isWithdrawn;
  private boolean mayOwnObjects;
  private @Nullable ShardLog log;

  ShardCluster(
      Peer localPeer,
      Scheduler scheduler,
      LoopBound<ClusterServices> cluster,
      PeerProfiles profiles) {
    this.profiles = profiles;
    this.localPeer = localPeer;
    this.scheduler = scheduler;
    this.cluster = cluster;
  }

  void startIncarnation(IncarnationId incarnation, LogIntake intake, LogProgress progress) {
    var started = new ShardLog(incarnation, scheduler, intake, progress);
    log = started;
    notifyListeners(listener -> listener.handleIncarnationStarted(started));
  }

  void setProgress(LogProgress progress) {
    Objects.requireNonNull(log).setProgress(progress);
    notifyListeners(ClusterListener::handleLogProgress);
  }

  void setMembers(List<Member> newMembers) {
    members = newMembers;
    notifyListeners(ClusterListener::handleMembersChanged);
  }

  void setFormerMembers(List<FormerMember> newFormerMembers) {
    formerMembers = newFormerMembers;
  }

  void setMayOwnObjects(boolean isPermitted) {
    mayOwnObjects = isPermitted;
  }

  void setWithdrawn(boolean isNowWithdrawn) {
    isWithdrawn = isNowWithdrawn;
    if (isWithdrawn) {
      notifyListeners(ClusterListener::handleWithdrawal);
    }
  }

  void notifyListeners(Consumer<ClusterListener> event) {
    listeners.forEach(event);
  }

  @Override
  public Peer getLocalPeer() {
    return localPeer;
  }

  @Override
  public void addListener(ClusterListener listener) {
    listeners.add(listener);
  }

  @Override
  public List<Member> getMembers() {
    return members;
  }

  @Override
  public List<FormerMember> getFormerMembers() {
    return formerMembers;
  }

  @Override
  public PeerProfiles getProfiles() {
    return profiles;
  }

  @Override
  public boolean mayOwnObjects() {
    return mayOwnObjects;
  }

  @Override
  public boolean isWithdrawn() {
    return isWithdrawn;
  }

  @Override
  public void resolveIncarnation(IncarnationId incarnation, Consumer<Resolution> callback) {
    cluster.call(
        scheduler, (target, reply) -> target.resolveIncarnation(incarnation, reply), callback);
  }

  @Override
  public void findUploadedEndIfExpired(
      IncarnationId incarnation, Consumer<Optional<LogPoint>> callback) {
    cluster.call(
        scheduler,
        (target, reply) -> target.findUploadedEndIfExpired(incarnation, reply),
        callback);
  }

  @Override
  public void readSuccession(IncarnationId incarnation, Consumer<Succession> callback) {
    cluster.call(scheduler, (target, reply) -> target.readSuccession(incarnation, reply), callback);
  }

  @Override
  public void searchRevokedLogs(ObjectKey objectKey, Consumer<LogEvidence> callback) {
    cluster.call(
        scheduler, (target, reply) -> target.searchRevokedLogs(objectKey, reply), callback);
  }

  @Override
  public void findOwner(OwnerQuery query, Consumer<OwnerQuery.Result> callback) {
    cluster.call(scheduler, (target, reply) -> target.findOwner(query, reply), callback);
  }

  @Override
  public void reportUnreachable(Member member) {
    cluster.send(target -> target.reportUnreachable(member));
  }

  @Override
  public void fetchTail(
      IncarnationId incarnation,
      ObjectKey objectKey,
      Position after,
      long maxBytes,
      Consumer<TailPage> callback) {
    cluster.call(
        scheduler,
        (target, reply) -> target.fetchTail(incarnation, objectKey, after, maxBytes, reply),
        callback);
  }
}
