package dev.tenure.core.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompactionPolicyTest {
  private record SizedLayer(long contentBytes) implements Layer {
    @Override
    public List<LayerCursor> openCursors(RunSession session, ScanRange range) {
      return List.of();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "10 10 10 1000, 4, 1000, ''",
    "10 12 9 10 1000, 5, 1000, 10 12 9 10",
    "1 40 40 40 40 1000, 6, 1000, 40 40 40 40",
    "10 10 10 10 40 40 40 160 1000, 9, 1000, 10 10 10 10 40 40 40",
    "10 10 10 10, 4, 40, 10 10 10 10 oldest",
    "499 1000, 2, 1000, ''",
    "500 1000, 2, 1000, 500 1000 oldest",
    "1 1000, 2, 0, 1 1000 oldest",
    "1000, 1, 10, ''",
    "10 10 10 10 500 1000, 3, 1000, ''",
    "10 10 10 10 500 1000, 4, 1000, 10 10 10 10",
    "1 3 9 27 81 243 729 2187 6561, 9, 9999, 1 3 9 27"
  })
  void selectsAMerge(String sizes, int idleCount, long stateBytes, String expected) {
    List<Layer> layers =
        Arrays.stream(sizes.split(" "))
            .<Layer>map(size -> new SizedLayer(Long.parseLong(size)))
            .toList();
    var policy = new CompactionPolicy(4, sizes.startsWith("1 3") ? 8 : 16, 150);

    assertThat(
            policy.selectMerge(layers, idleCount, stateBytes).map(this::describeInput).orElse(""))
        .isEqualTo(expected);
  }

  private String describeInput(Compactor.Input input) {
    return input.layers().stream()
        .map(layer -> Long.toString(layer.contentBytes()))
        .collect(Collectors.joining(" ", "", input.includesOldest() ? " oldest" : ""));
  }
}
