package dev.tenure.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RestartPlanTest {
  @Test
  void restartsAZoneAtATime() {
    assertThat(listBatches("a1 a2 b1 b2 c1 c2", null)).containsExactly("a1 a2", "b1 b2", "c1 c2");
  }

  @Test
  void splitsAZoneThatHasOverAThirdOfTheNodes() {
    assertThat(listBatches("a1 a2 a3 b1 b2 b3", null))
        .containsExactly("a1 a2", "a3", "b1 b2", "b3");
    assertThat(listBatches("a1 b1", null)).containsExactly("a1", "b1");
  }

  @Test
  void restartsTheNodesOfASingleZoneOneByOne() {
    assertThat(listBatches("a1 a2 a3 a4 a5 a6", null)).hasSize(6);
  }

  @Test
  void mixesNoZonesWhateverTheBatchSize() {
    assertThat(listBatches("a1 a2 a3 b1", 9)).containsExactly("a1 a2 a3", "b1");
  }

  /** The first letter of a name is its zone. */
  private static List<String> listBatches(String names, Integer maxBatchSize) {
    Map<String, String> zonesByName =
        Stream.of(names.split(" "))
            .collect(Collectors.toMap(name -> name, name -> name.substring(0, 1)));
    return RestartPlan.create(zonesByName, maxBatchSize).batches().stream()
        .map(batch -> String.join(" ", batch))
        .toList();
  }
}
