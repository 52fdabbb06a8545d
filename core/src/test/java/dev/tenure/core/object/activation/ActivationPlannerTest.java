package dev.tenure.core.object.activation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.object.activation.ActivationPlanner.Plan;
import dev.tenure.core.object.directory.TailResolver;
import dev.tenure.core.object.directory.TailResolver.Closed;
import dev.tenure.core.object.directory.TailResolver.Inherited;
import dev.tenure.core.object.directory.TailResolver.Owned;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.StoredHead;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ActivationPlannerTest {
  private static final long EPOCH = 100;
  private static final long NO_OFFER = IncomingMove.NOT_PREPARED;
  private static final long REVOCATION_NANOS = 50;
  private static final Member LOCAL = createMember(1);
  private static final Member OTHER = createMember(2);
  private static final Member HEIR = createMember(3);
  private static final Head FOREIGN = createHead(OTHER);

  static List<Arguments> listHeads() {
    var own = new StoredHead(createHead(LOCAL), "etag");
    var foreign = new StoredHead(FOREIGN, "etag");
    var released = new StoredHead(FOREIGN.withoutOwner(), "etag");
    var tombstone = new StoredHead(FOREIGN.createTombstone(), "etag");
    return List.of(
        arguments(StoredHead.ABSENT, true, null, NO_OFFER, new Plan.Create()),
        arguments(StoredHead.ABSENT, false, null, NO_OFFER, new Plan.Refuse()),
        arguments(tombstone, true, null, NO_OFFER, new Plan.Claim()),
        arguments(tombstone, false, null, NO_OFFER, new Plan.Refuse()),
        arguments(released, false, null, NO_OFFER, new Plan.Claim()),
        arguments(released, false, null, EPOCH - 1, new Plan.Claim()),
        arguments(own, false, null, EPOCH - 1, new Plan.Transfer()),
        arguments(own, false, null, EPOCH, new Plan.Reclaim()),
        arguments(own, true, LOCAL, NO_OFFER, new Plan.Reclaim()),
        arguments(foreign, true, OTHER, NO_OFFER, new Plan.Redirect(OTHER)),
        arguments(foreign, true, null, EPOCH - 1, new Plan.Resolve(OTHER.incarnation())));
  }

  @ParameterizedTest
  @MethodSource("listHeads")
  void plansFromTheHead(
      StoredHead stored,
      boolean mayCreate,
      @Nullable Member trustedOwner,
      long offeredEpoch,
      Plan expected) {
    assertThat(
            ActivationPlanner.planHead(
                LOCAL.incarnation(), stored, mayCreate, trustedOwner, offeredEpoch))
        .isEqualTo(expected);
  }

  static List<Arguments> listSuccessions() {
    var ownLog = new HeirLog(LOCAL.incarnation(), EPOCH + 1);
    var heirLog = new HeirLog(HEIR.incarnation(), EPOCH + 1);
    var inherited = new Inherited(LOCAL, ownLog, REVOCATION_NANOS);
    var inheritedByOther = new Inherited(HEIR, heirLog, REVOCATION_NANOS);
    HeadWitness confirming = HeadWitness.of(FOREIGN);
    long before = REVOCATION_NANOS - 1;
    return List.of(
        arguments(new Owned(OTHER), confirming, before, new Plan.Redirect(OTHER)),
        arguments(new Closed(null), confirming, before, new Plan.Takeover(null)),
        arguments(new Closed(heirLog), confirming, before, new Plan.Takeover(heirLog)),
        arguments(inheritedByOther, confirming, before, new Plan.Redirect(HEIR)),
        arguments(inherited, confirming, before, new Plan.Reread()),
        arguments(inherited, confirming, REVOCATION_NANOS, new Plan.Inherit(ownLog, true)),
        arguments(inherited, HeadWitness.ABSENT, REVOCATION_NANOS, new Plan.Inherit(ownLog, false)),
        arguments(inherited, null, null, new Plan.Inherit(ownLog, false)));
  }

  @ParameterizedTest
  @MethodSource("listSuccessions")
  void plansFromTheLease(
      TailResolver.Result resolved,
      @Nullable HeadWitness witness,
      @Nullable Long readStartNanos,
      Plan expected) {
    assertThat(ActivationPlanner.planSuccession(LOCAL, FOREIGN, resolved, witness, readStartNanos))
        .isEqualTo(expected);
  }

  private static Head createHead(Member owner) {
    return Head.ABSENT
        .advance(Head.ABSENT.manifest(), 0)
        .withNewEpoch(new ObjectId("test", "a"), owner.incarnation(), EPOCH);
  }

  private static Member createMember(int index) {
    var id = new UUID(0, index);
    return new Member(
        new IncarnationId(id), new Peer(id, id, "node-" + index, "zone", "node:1", "00"));
  }
}
