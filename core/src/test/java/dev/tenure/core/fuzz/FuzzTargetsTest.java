package dev.tenure.core.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the fuzz targets without coverage guidance, so that they keep working between runs. */
final class FuzzTargetsTest {
  private static final int MUTATION_COUNT = 3000;

  static Stream<Named<FuzzTarget>> listTargets() {
    return FuzzTargets.list().stream().map(target -> Named.of(target.name(), target));
  }

  /** Otherwise a wrong checksum in the target would hide the parser from the fuzzer. */
  @ParameterizedTest
  @MethodSource("listTargets")
  void acceptsASeed(FuzzTarget target) {
    assertThat(target.seeds())
        .anyMatch(seed -> catchThrowable(() -> target.parser().accept(seed)) == null);
  }

  @ParameterizedTest
  @MethodSource("listTargets")
  void acceptsOrRefusesMutatedSeeds(FuzzTarget target) {
    var random = new Random(1);
    for (int count = 0; count < MUTATION_COUNT; count++) {
      byte[] seed = target.seeds().get(random.nextInt(target.seeds().size()));
      byte[] input =
          Arrays.copyOf(
              seed, random.nextInt(8) == 0 ? 1 + random.nextInt(seed.length) : seed.length);
      do {
        input[random.nextInt(input.length)] = (byte) random.nextInt(random.nextBoolean() ? 8 : 256);
      } while (random.nextBoolean());
      assertThatCode(() -> target.run(input))
          .as(() -> "input " + HexFormat.of().formatHex(input))
          .doesNotThrowAnyException();
    }
  }
}
