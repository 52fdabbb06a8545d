package dev.tenure.api;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class KeyRangeTest {
  @Provide
  Arbitrary<String> boundaryKeys() {
    return Arbitraries.of(
            0, (int) 'a', (int) 'b', 0xd7ff, 0xe000, 0xffff, 0x10000, 0x103ff, 0x10ffff)
        .map(codePoint -> Character.toString(codePoint))
        .list()
        .ofMaxSize(2)
        .map(characters -> String.join("", characters));
  }

  @Property(tries = 10_000, seed = "1")
  void prefixRangeHoldsExactlyTheKeysWithThePrefix(
      @ForAll("boundaryKeys") String prefix, @ForAll("boundaryKeys") String key) {
    KeyRange range = KeyRange.withPrefix(prefix);
    boolean isInRange =
        key.compareTo(range.start()) >= 0
            && (range.end() == null || key.compareTo(range.end()) < 0);
    assertThat(isInRange).isEqualTo(key.startsWith(prefix));
  }
}
