package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class NodeRotationTest {
  private static final List<URI> URLS =
      IntStream.range(0, 4).mapToObj(index -> URI.create("http://127.0.0.1:700" + index)).toList();

  private final NodeRotation rotation = new NodeRotation();

  @Test
  void triesEachNodeOncePerRoundAndEveryOtherNodeAfterOne() {
    List<URI> selected = Stream.generate(() -> rotation.selectNode(URLS)).limit(4000).toList();

    var successors = new HashSet<URI>();
    for (int index = 0; index < selected.size() - 1; index++) {
      if (index % URLS.size() == 0) {
        assertThat(selected.subList(index, index + URLS.size())).hasSameElementsAs(URLS);
      }
      if (selected.get(index).equals(URLS.getFirst())) {
        successors.add(selected.get(index + 1));
      }
    }
    assertThat(successors).hasSameElementsAs(URLS.subList(1, URLS.size()));
  }

  @Test
  void repeatsTheOnlyNode() {
    List<URI> onlyUrl = URLS.subList(0, 1);
    rotation.selectNode(onlyUrl);

    assertThat(rotation.selectNode(onlyUrl)).isEqualTo(URLS.getFirst());
  }
}
