package dev.tenure.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PrefixCountsTest {
  private final Random random = new Random(1);

  @Test
  void agreesWithAListOfEverySessionsPrefixes() {
    var counts = new PrefixCounts();
    var sessions = new ArrayList<List<String>>(Collections.nCopies(4, List.of()));
    for (int step = 0; step < 20_000; step++) {
      int index = random.nextInt(sessions.size());
      List<String> prefixes =
          Stream.generate(() -> drawKey(random.nextInt(50) == 0 ? 0 : 1 + random.nextInt(3)))
              .limit(random.nextInt(3))
              .distinct()
              .toList();
      counts.replacePrefixes(sessions.set(index, prefixes), prefixes);

      List<String> all = sessions.stream().flatMap(List::stream).toList();
      String key = drawKey(random.nextInt(5));
      assertThat(counts.coversKey(key))
          .as("key=%s, prefixes=%s", key, all)
          .isEqualTo(all.stream().anyMatch(key::startsWith));
      assertThat(counts.getCount(key)).isEqualTo(Collections.frequency(all, key));
      assertThat(counts.isEmpty()).isEqualTo(all.isEmpty());
    }
  }

  private String drawKey(int length) {
    return random
        .ints(length, 'a', 'd')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }
}
