package dev.tenure.core.session.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.EncodedFrame;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ServerFrame;
import dev.tenure.wire.ServerFrameCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChangeFilterTest {
  private static final Position POSITION = new Position(3, 300);

  /** With the characters at which the orders of UTF-16 and of code points differ. */
  private static final List<String> CHARACTERS =
      Stream.of(0x61, 0x62, 0xd7ff, 0x10000, 0x10ffff, 0xe000, 0xffff)
          .map(Character::toString)
          .toList();

  private final Random random = new Random(1);

  @Test
  void changesTheKeysUnderThePrefixesAsTheWholeChangeDoesAndNoOthers() {
    for (int round = 0; round < 5000; round++) {
      List<String> prefixes = drawPrefixes();
      List<ChangeOperation> operations =
          Stream.generate(this::drawOperation).limit(1 + random.nextInt(8)).toList();
      var before = new TreeMap<String, String>();
      Stream.generate(this::drawKey).limit(60).forEach(key -> before.put(key, "old"));
      Map<String, String> expected = applyOperations(before, operations);
      expected.keySet().removeIf(key -> !isCovered(key, prefixes));
      before.keySet().stream()
          .filter(key -> !isCovered(key, prefixes))
          .forEach(key -> expected.put(key, "old"));

      EncodedFrame whole = EncodedFrame.encode(new ServerFrame.Change(POSITION, operations));
      EncodedFrame filtered = ChangeFilter.restrictChange(whole, prefixes);

      assertThat(applyOperations(before, filtered == null ? List.of() : decodeInPieces(filtered)))
          .as("round=%d", round)
          .isEqualTo(expected);
    }
  }

  @Test
  void revealsNoBoundOfARangeOutsideThePrefixes() {
    var range = new ChangeOperation.DeleteRange("a/secret", "c/secret");
    EncodedFrame whole = EncodedFrame.encode(new ServerFrame.Change(POSITION, List.of(range)));

    assertThat(decodeInPieces(ChangeFilter.restrictChange(whole, List.of("b/", "d/"))))
        .containsExactly(new ChangeOperation.DeleteRange("b/", "b0"));
    assertThat(ChangeFilter.restrictChange(whole, List.of("d/"))).isNull();
  }

  @Test
  void sharesAChangeThatItKeepsWholeAndChargesTheSpansOfAnExcerpt() {
    var operations = new ArrayList<ChangeOperation>();
    for (int index = 0; index < 10_000; index++) {
      operations.add(new ChangeOperation.Delete(index % 2 + "/" + index));
    }
    EncodedFrame whole = EncodedFrame.encode(new ServerFrame.Change(POSITION, operations));

    assertThat(ChangeFilter.restrictChange(whole, List.of("0/", "1/"))).isSameAs(whole);
    assertThat(ChangeFilter.restrictChange(whole, List.of("0/")).getUnsharedBytes())
        .isGreaterThan(5000 * 24);
  }

  private List<ChangeOperation> decodeInPieces(EncodedFrame frame) {
    ByteBuffer content = ByteBuffer.allocate(frame.getLength());
    while (content.hasRemaining()) {
      frame.copyTo(content, content.position(), 1 + random.nextInt(content.remaining()));
    }
    List<ServerFrame> frames = ServerFrameCodec.decodeAll(content.array());
    assertThat(frames).hasSize(1);
    var change = (ServerFrame.Change) frames.getFirst();
    assertThat(List.of(change.position(), frame.getPosition())).containsOnly(POSITION);
    assertThat(change.operations()).isNotEmpty();
    return change.operations();
  }

  private static Map<String, String> applyOperations(
      Map<String, String> before, List<ChangeOperation> operations) {
    var state = new TreeMap<>(before);
    for (ChangeOperation operation : operations) {
      switch (operation) {
        case ChangeOperation.Put(String key, byte[] value) ->
            state.put(key, Arrays.toString(value));
        case ChangeOperation.Append(String key, byte[] suffix) ->
            state.merge(key, Arrays.toString(suffix), String::concat);
        case ChangeOperation.Delete(String key) -> state.remove(key);
        case ChangeOperation.DeleteRange(String fromKey, String toKey) ->
            (toKey.isEmpty() ? state.tailMap(fromKey) : state.subMap(fromKey, toKey)).clear();
      }
    }
    return state;
  }

  private static boolean isCovered(String key, List<String> prefixes) {
    return prefixes.stream().anyMatch(key::startsWith);
  }

  private List<String> drawPrefixes() {
    var prefixes = new ArrayList<String>();
    for (int count = random.nextInt(6); count > 0; count--) {
      String prefix = drawKey();
      if (prefixes.stream().noneMatch(old -> old.startsWith(prefix) || prefix.startsWith(old))) {
        prefixes.add(prefix);
      }
    }
    return prefixes;
  }

  private ChangeOperation drawOperation() {
    String key = drawKey();
    String otherKey = drawKey();
    var value = new byte[random.nextInt(100)];
    random.nextBytes(value);
    return switch (random.nextInt(4)) {
      case 0 -> new ChangeOperation.Put(key, value);
      case 1 -> new ChangeOperation.Append(key, value);
      case 2 -> new ChangeOperation.Delete(key);
      default -> new ChangeOperation.DeleteRange(key, key.compareTo(otherKey) < 0 ? otherKey : "");
    };
  }

  private String drawKey() {
    return random
        .ints(random.nextInt(4), 0, CHARACTERS.size())
        .mapToObj(CHARACTERS::get)
        .collect(Collectors.joining());
  }
}
