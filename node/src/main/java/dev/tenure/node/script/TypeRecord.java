package dev.tenure.node.script;

import dev.tenure.core.bucket.Json;
import dev.tenure.wire.FormatVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The content of {@code types.json}: what a cluster remembers of its TypeScript classes. Its size
 * depends on their number only. It is not modified.
 *
 * @param revision makes each body of the key unique (R4)
 * @param idSchemes of every type that has run or was imported
 * @param storedTypes the types that have run, and that no application has declared deleted since
 * @param acceptedTypeSets the types of the latest applications, which may all run again
 */
public record TypeRecord(
    long revision,
    SortedMap<String, IdScheme> idSchemes,
    SortedSet<String> storedTypes,
    List<SortedSet<String>> acceptedTypeSets) {
  public static final String KEY = "types.json";

  /** Holds the same record, because a missing one would change the ids of every type. */
  public static final String WITNESS_KEY = "types-witness.json";

  public static final TypeRecord EMPTY =
      new TypeRecord(0, new TreeMap<>(), new TreeSet<>(), List.of());

  private static final int MAX_ACCEPTED_SET_COUNT = 16;

  public static TypeRecord decode(byte[] stored) {
    return Json.decode(KEY, stored, TypeRecord.class);
  }

  /** Returns the body that replaces the one from which this record was derived. */
  public byte[] encodeNextRevision() {
    return Json.encode(
        new TypeRecord(revision + 1, idSchemes, storedTypes, acceptedTypeSets), FormatVersion.V6);
  }

  public TypeRecord withIdSchemes(Map<String, IdScheme> schemes) {
    var merged = new TreeMap<>(idSchemes);
    merged.putAll(schemes);
    return new TypeRecord(revision, merged, storedTypes, acceptedTypeSets);
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code code} would orphan a stored type. An earlier
   * application may lack one: a node restarts with it during a rollout, and in a rollback.
   */
  void checkApplication(Bundle.Code code) {
    if (!acceptedTypeSets.contains(code.getTypeNames())) {
      code.checkNoTypeIsOrphaned(storedTypes);
    }
  }

  TypeRecord withApplication(Bundle.Code code) {
    Set<String> types = code.getTypeNames();
    var stored = new TreeSet<>(storedTypes);
    stored.removeAll(code.deletedTypes());
    stored.addAll(types);
    var accepted = new ArrayList<>(acceptedTypeSets);
    if (!accepted.contains(types)) {
      accepted.add(new TreeSet<>(types));
    }
    int firstIndex = Math.max(0, accepted.size() - MAX_ACCEPTED_SET_COUNT);
    return new TypeRecord(
        revision, idSchemes, stored, List.copyOf(accepted.subList(firstIndex, accepted.size())));
  }
}
