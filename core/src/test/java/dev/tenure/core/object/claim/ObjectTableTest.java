package dev.tenure.core.object.claim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ObjectTableTest {
  /** A pass that missed an object would raise the floor above its records. */
  @Test
  void iteratesEachRemainingValueOnceWhileTheTableChanges() {
    var random = new Random(1);
    var table = new ObjectTable<ObjectId>();
    var present = new HashSet<ObjectId>();
    for (int pass = 0; pass < 500; pass++) {
      var remaining = new HashSet<>(present);
      var visited = new ArrayList<ObjectId>();
      Iterator<ObjectId> values = table.iterateValues();
      do {
        for (int count = random.nextInt(5); count > 0; count--) {
          var id = new ObjectId("test", "object-" + random.nextInt(30));
          if (present.add(id)) {
            table.add(id, id);
          } else {
            table.remove(id);
            present.remove(id);
            remaining.remove(id);
          }
        }
      } while (values.hasNext() && visited.add(values.next()));

      assertThat(visited).doesNotHaveDuplicates();
      assertThat(visited.containsAll(remaining)).isTrue();
      assertThat(table.getCount()).isEqualTo(present.size());
    }
  }
}
