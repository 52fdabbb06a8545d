package dev.tenure.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectOrderTest {
  /** The score selects a stored lease's heir, so every release must compute this value. */
  @Test
  void computesTheScoreOfEarlierReleases() {
    assertThat(ObjectOrder.computeScore(new ObjectKey(1, 2), new UUID(3, 4)))
        .isEqualTo(0xb1c66dc9b6c1db68L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 60, 180, 600})
  void givesANodeTheSameSuccessorsWhetherItFailsAloneOrWithItsZone(int nodeCount) {
    List<Member> members = createMembers(nodeCount, index -> "zone-" + index % 3);
    Peer owner = members.getFirst().peer();

    assertThat(ObjectOrder.listSuccessors(owner, members))
        .hasSize(Math.min(ObjectOrder.MAX_SUCCESSOR_COUNT, nodeCount * 2 / 3))
        .isEqualTo(ObjectOrder.listSuccessors(owner, listOutside(owner.zone(), members)));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void includesTheOwnZoneIfItHasMostNodes(int nodeCount) {
    List<Member> members =
        createMembers(nodeCount, index -> index < nodeCount - 1 ? "large" : "small");

    assertThat(ObjectOrder.listSuccessors(members.getFirst().peer(), members))
        .containsExactlyInAnyOrderElementsOf(members.subList(1, nodeCount));
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 180})
  void spreadsALostZonesObjectsOverAllSurvivors(int nodeCount) {
    List<Member> members = createMembers(nodeCount, index -> "zone-" + index % 3);
    int objectsPerNode = 600;

    Map<Member, Long> inheritedCounts =
        members.stream()
            .map(Member::peer)
            .filter(owner -> owner.zone().equals("zone-0"))
            .flatMap(
                owner -> {
                  List<Member> successors = ObjectOrder.listSuccessors(owner, members);
                  return IntStream.range(0, objectsPerNode)
                      .mapToObj(
                          index -> ObjectKey.of(new ObjectId("board", owner.name() + "/" + index)))
                      .map(key -> ObjectOrder.chooseMember(key, successors, _ -> true));
                })
            .collect(Collectors.groupingBy(heir -> heir, Collectors.counting()));

    assertThat(inheritedCounts.keySet()).hasSameElementsAs(listOutside("zone-0", members));
    assertThat(inheritedCounts.values()).allMatch(count -> count < objectsPerNode * 3 / 4);
  }

  private static List<Member> listOutside(String zone, List<Member> members) {
    return members.stream().filter(member -> !member.peer().zone().equals(zone)).toList();
  }

  private static List<Member> createMembers(int count, IntFunction<String> getZone) {
    var random = new SplittableRandom(1);
    return IntStream.range(0, count)
        .mapToObj(
            index -> {
              UUID id = RandomIds.createId(random);
              var peer = new Peer(id, id, "node-" + index, getZone.apply(index), "host:1", "00");
              return new Member(new IncarnationId(id), peer);
            })
        .toList();
  }
}
