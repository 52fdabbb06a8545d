package dev.tenure.node.script;

import dev.tenure.api.Codec;
import dev.tenure.api.ObjectId;
import dev.tenure.core.model.Sha256;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.node.app.ApplicationJar;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The code in an archive from {@code tenure build}. The file alone decides which version an object
 * runs, so all nodes agree, also after a restart.
 *
 * @param base runs the entry, the access rules, and the objects that {@code candidate} does not
 * @param candidatePercent the share of the objects that run {@code candidate}
 */
public record Bundle(Code base, @Nullable Code candidate, int candidatePercent) {
  public static final String MANIFEST_NAME = "tenure-script.json";
  public static final String CANDIDATE_DIRECTORY = "candidate/";
  public static final String PERCENT_NAME = "candidate-percent";

  /** A bundle of protocol 1 has its assets in {@code public/}, and they are all pages. */
  private static final int MIN_PROTOCOL = 1;

  private static final int MAX_PROTOCOL = 2;

  /** No budget counts a bundle, so one that is deployed has at most this part of the heap. */
  private static final int HEAP_DIVISOR = 8;

  /**
   * The files that a worker needs.
   *
   * @param stubOnlyTypes the types whose {@code fetch} no client reaches, whatever their access
   * @param idSchemes those that the configuration names
   * @param deletedTypes the types whose objects the application gives up on purpose
   */
  public record Code(
      int protocol,
      String digest,
      SortedMap<String, byte[]> files,
      Types types,
      boolean hasEntry,
      Set<String> stubOnlyTypes,
      Map<String, IdScheme> idSchemes,
      Set<String> deletedTypes) {
    public Set<String> getTypeNames() {
      return types.accessByType().keySet();
    }

    /**
     * Throws if one of {@code earlierTypes} is neither a type of this code nor declared deleted.
     */
    public void checkNoTypeIsOrphaned(Set<String> earlierTypes) {
      for (String type : earlierTypes) {
        if (!getTypeNames().contains(type) && !deletedTypes.contains(type)) {
          throw new IllegalArgumentException(
              ("no class has the type \"%s\" any more, so its objects would be out of reach. In"
                      + " wrangler.json or its equivalent, set tenure.classes.CLASS.type to \"%1$s\""
                      + " if its class was renamed, or add \"%1$s\" to tenure.deleted_types")
                  .formatted(type));
        }
      }
    }

    /** Whether its worker sends and receives streamed bodies. */
    boolean hasStreams() {
      return protocol > MIN_PROTOCOL;
    }
  }

  /**
   * What only a restart can change.
   *
   * @param accessByType {@code none}, {@code public} or {@code rule}
   */
  public record Types(SortedMap<String, String> accessByType, TypeOptions options) {}

  /** Throws {@link IllegalArgumentException} if {@code entries} are no bundle for this node. */
  public static Bundle read(Map<String, byte[]> entries) {
    Code base = readCode(entries, "");
    byte[] percent = entries.get(PERCENT_NAME);
    if (percent == null) {
      return new Bundle(base, null, 0);
    }
    Code candidate = readCode(entries, CANDIDATE_DIRECTORY);
    checkSameTypes(base, candidate);
    return new Bundle(base, candidate, Integer.parseInt(Codec.STRING.decode(percent)));
  }

  /** Reads all but the assets of the bundle at {@code path}. */
  public static Bundle read(Path path) throws IOException {
    return read(ApplicationJar.readEntries(path, Bundle::isKeptInMemory));
  }

  static boolean isKeptInMemory(String entryName) {
    return !AssetFiles.isContentEntry(entryName);
  }

  /** Throws unless a running node can hold the bundle at {@code path} beside its current one. */
  static void checkFitsHeap(Path path) throws IOException {
    long byteCount;
    try (var zip = new ZipFile(path.toFile())) {
      byteCount =
          zip.stream()
              .filter(entry -> isKeptInMemory(entry.getName()))
              .mapToLong(ZipEntry::getSize)
              .sum();
    } catch (IOException e) {
      throw new IOException("cannot load application %s: %s".formatted(path, e), e);
    }
    long limitBytes = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR;
    if (byteCount > limitBytes) {
      throw new IOException(
          ("%s needs %d bytes of the heap, and a deploy may take %d; build it with this release,"
                  + " which keeps assets on disk, or restart the node with it")
              .formatted(path, byteCount, limitBytes));
    }
  }

  /** Whether all its workers know the scheme {@code DISTINCT}. */
  boolean hasIdSchemes() {
    return listVersions().stream().allMatch(code -> code.protocol() > MIN_PROTOCOL);
  }

  /** Throws unless all its code can run with {@code schemes}. */
  void checkIdSchemes(Map<String, IdScheme> schemes) {
    for (Code code : listVersions()) {
      for (String type : code.getTypeNames()) {
        IdScheme scheme = schemes.get(type);
        if (scheme == IdScheme.DISTINCT && code.protocol() == MIN_PROTOCOL) {
          throw new IllegalArgumentException(
              "it would change the ids of the type %s; run tenure build again".formatted(type));
        } else if (code.idSchemes().getOrDefault(type, scheme) != scheme) {
          throw new IllegalArgumentException(
              "a change of the ids of the type %s from \"%s\" needs a restart"
                  .formatted(type, scheme));
        }
      }
    }
  }

  static void checkSameTypes(Code running, Code next) {
    next.checkNoTypeIsOrphaned(running.getTypeNames());
    if (!running.types().equals(next.types())) {
      throw new IllegalArgumentException(
          "a change of the types, their access or their tracked events needs a restart: %s becomes %s"
              .formatted(running.types(), next.types()));
    }
  }

  /**
   * Throws if {@code next} has other new code, and takes objects from the candidate to the base.
   */
  public void checkNoObjectReverts(Bundle next) {
    if (candidate != null
        && next.candidate != null
        && next.candidatePercent < candidatePercent
        && !next.candidate.digest().equals(candidate.digest())) {
      throw new IllegalArgumentException(
          ("it runs newer code on %d percent of the objects, and %d percent would return to its older"
                  + " code; use a bundle that was built without --base, or a --percent of at least %1$d")
              .formatted(candidatePercent, candidatePercent - next.candidatePercent));
    }
  }

  List<Code> listVersions() {
    return candidate == null ? List.of(base) : List.of(base, candidate);
  }

  /** An object that has the candidate keeps it when the share rises. */
  Code selectCode(ObjectId objectId) {
    if (candidate == null) {
      return base;
    }
    byte[] digest = Sha256.computeDigest(Codec.STRING.encode(objectId.toString()));
    return Math.floorMod(new ByteReader(digest).readLong(), 100) < candidatePercent
        ? candidate
        : base;
  }

  private static Code readCode(Map<String, byte[]> entries, String directory) {
    var files = new TreeMap<String, byte[]>();
    entries.forEach(
        (path, content) -> {
          String name = path.startsWith(directory) ? path.substring(directory.length()) : "";
          if (!name.isEmpty()
              && !AssetFiles.isContentEntry(name)
              && !name.startsWith("public/")
              && !name.startsWith("candidate")) {
            files.put(name, content);
          }
        });
    byte[] encoded = files.get(MANIFEST_NAME);
    if (encoded == null) {
      throw new IllegalArgumentException("it is no bundle from tenure build");
    }
    JsonNode manifest = JsonMapper.shared().readTree(encoded);
    int protocol = manifest.path("protocol").intValue(0);
    if (protocol < MIN_PROTOCOL || protocol > MAX_PROTOCOL) {
      throw new IllegalArgumentException(
          "the bundle has protocol %d, and this node needs %d to %d; run tenure build again"
              .formatted(protocol, MIN_PROTOCOL, MAX_PROTOCOL));
    }
    var accessByType = new TreeMap<String, String>();
    var stubOnlyTypes = new HashSet<String>();
    var idSchemes = new TreeMap<String, IdScheme>();
    for (JsonNode type : manifest.path("types")) {
      String name = type.path("type").asString("");
      accessByType.put(name, type.path("access").asString(""));
      if (type.path("isFetchStubOnly").booleanValue(false)) {
        stubOnlyTypes.add(name);
      }
      if (type.has("ids")) {
        idSchemes.put(name, JsonMapper.shared().treeToValue(type.get("ids"), IdScheme.class));
      }
    }
    var content = new ByteWriter();
    files.forEach((name, bytes) -> content.writeString(name).writeBytes(bytes));
    String digest = HexFormat.of().formatHex(Sha256.computeDigest(content.toByteArray()));
    var options =
        new TypeOptions(
            List.of(),
            manifest.path("handlesRestore").booleanValue(false),
            manifest.path("tracksConnections").booleanValue(false));
    return new Code(
        protocol,
        digest,
        files,
        new Types(accessByType, options),
        manifest.path("hasEntry").booleanValue(false),
        stubOnlyTypes,
        idSchemes,
        Set.copyOf(manifest.path("deletedTypes").valueStream().map(JsonNode::asString).toList()));
  }
}
