package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.wire.UrlScores;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class NodeRotationTest {
  private static final List<URI> URLS =
      IntStream.range(0, 6).mapToObj(index -> URI.create("http://127.0.0.1:700" + index)).toList();

  private final NodeRotation rotation = new NodeRotation(NodeOrder.HASHED, "board/plan");

  @Test
  void computesTheScoresOfTheSpecification() {
    String path = ObjectUris.buildPath(new ObjectId("board", "a/b é+"));
    String objectId = ObjectUris.decodeObjectId(path + "/inner?x=1");

    assertThat(UrlScores.computeScore(URI.create("https://A.example.com"), "board/plan"))
        .isEqualTo(2936642335L);
    assertThat(UrlScores.computeScore(URI.create("ws://127.0.0.1:7010/base/"), objectId))
        .isEqualTo(1765443631L);
  }

  @Test
  void startsEachRoundAtTheFirstNodeAndReachesAllOthers() {
    List<URI> selected = Stream.generate(() -> rotation.selectNode(URLS)).limit(9).toList();
    rotation.restart();

    assertThat(List.of(selected.get(3), selected.get(6))).containsOnly(selected.getFirst());
    assertThat(selected).hasSameElementsAs(URLS);
    assertThat(Stream.generate(() -> rotation.selectNode(URLS.reversed())).limit(9))
        .isEqualTo(selected);
  }

  @Test
  void spreadsObjectsAndTheirFallbacksEvenly() {
    var counts = new HashMap<List<URI>, Integer>();
    for (int index = 0; index < 30_000; index++) {
      var other = new NodeRotation(NodeOrder.HASHED, "board/" + index);
      counts.merge(List.of(other.selectNode(URLS), other.selectNode(URLS)), 1, Integer::sum);
    }

    assertThat(counts.values()).hasSize(30).allMatch(count -> count > 880 && count < 1120);
  }

  @Test
  void choosesAnyNodeInRandomOrder() {
    assertThat(
            Stream.generate(() -> new NodeRotation(NodeOrder.RANDOM, "board/plan").selectNode(URLS))
                .limit(1000))
        .hasSameElementsAs(URLS);
  }

  @Test
  void repeatsTheOnlyNode() {
    List<URI> onlyUrl = URLS.subList(0, 1);
    rotation.selectNode(onlyUrl);

    assertThat(rotation.selectNode(onlyUrl)).isEqualTo(URLS.getFirst());
  }
}
