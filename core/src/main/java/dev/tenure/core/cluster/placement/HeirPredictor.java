package dev.tenure.core.cluster.placement;

import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.FormerMember;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.ObjectOrder;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Succession.HeirLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Predicts without a bucket request which node inherits an object (R22). A wrong prediction costs a
 * hop or a prefetch, since the lease and the head decide.
 *
 * <p>Thread: the shard.
 *
 * @param canHost whether a member accepts objects of the type in question
 */
public record HeirPredictor(NodeContext context, RouteTable routes, Predicate<Member> canHost) {
  /** Returns the likely heir, or null if the log of {@code owner} has none or it is not known. */
  public @Nullable Member predictHeir(ObjectKey objectKey, IncarnationId owner) {
    return findFormerMember(owner).map(former -> predictHeir(objectKey, former)).orElse(null);
  }

  /**
   * Returns the likely heir of an object that was running recently, and whose owner is not known.
   * Clients return to the node that they have lost, so a log of this node's disk is the likeliest.
   * Otherwise they follow their route, which ends here if this node inherits from any failed one.
   */
  public @Nullable Member predictHeirOfUnknownOwner(ObjectKey objectKey) {
    Optional<FormerMember> restarted =
        streamFormerMembers().filter(this::isOnLocalDisk).findFirst();
    if (restarted.isPresent()) {
      return predictHeir(objectKey, restarted.get());
    }
    List<Member> heirs =
        streamFormerMembers()
            .filter(this::lacksProcess)
            .flatMap(former -> Stream.ofNullable(predictHeir(objectKey, former)))
            .toList();
    return heirs.stream()
        .filter(heir -> heir.isOnDiskOf(context.cluster().getLocalPeer()))
        .findFirst()
        .orElse(heirs.isEmpty() ? null : heirs.getFirst());
  }

  /** Whether the heir of {@code owner} is probably a process on its disk that has yet to start. */
  public boolean awaitsRestart(IncarnationId owner) {
    return findFormerMember(owner).filter(this::awaitsRestart).isPresent();
  }

  private boolean awaitsRestart(FormerMember former) {
    Peer local = context.cluster().getLocalPeer();
    return former.succession() == null
        && lacksProcess(former)
        && context.cluster().getFormerMembers().stream()
            .anyMatch(own -> isOnLocalDisk(own) && !own.member().peer().equals(local));
  }

  private @Nullable Member predictHeir(ObjectKey objectKey, FormerMember former) {
    Succession succession = former.succession();
    if (succession != null) {
      HeirLog heirLog = succession.findHeirLog(objectKey, 0);
      return heirLog == null ? null : context.cluster().findMember(heirLog.incarnation());
    } else if (awaitsRestart(former)) {
      return null;
    }
    Peer peer = former.member().peer();
    Predicate<Member> isCandidate = canHost.and(member -> !member.peer().equals(peer));
    return context.cluster().getMembers().stream()
        .filter(member -> member.isOnDiskOf(peer) && isCandidate.test(member))
        .findAny()
        .orElseGet(() -> ObjectOrder.chooseMember(objectKey, routes.listSuccessors(peer), canHost));
  }

  private Optional<FormerMember> findFormerMember(IncarnationId incarnation) {
    return streamFormerMembers()
        .filter(former -> former.member().incarnation().equals(incarnation))
        .findAny();
  }

  private Stream<FormerMember> streamFormerMembers() {
    return context.cluster().getFormerMembers().stream().filter(FormerMember::mayHaveHeirs);
  }

  private boolean isOnLocalDisk(FormerMember former) {
    return former.member().isOnDiskOf(context.cluster().getLocalPeer());
  }

  private boolean lacksProcess(FormerMember former) {
    return context.cluster().getMembers().stream()
        .noneMatch(member -> member.isOnDiskOf(former.member().peer()));
  }
}
