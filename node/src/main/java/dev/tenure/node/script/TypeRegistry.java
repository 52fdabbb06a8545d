package dev.tenure.node.script;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.node.disk.FileOperations;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.MalformedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cluster's {@link TypeRecord} for a starting node: in two keys of the bucket from format
 * 6 on, and in a copy on the node's disk, which serves until then and if both are lost.
 *
 * <p>Invariant: a type's scheme is stored before any of its code runs. A start with the same types
 * makes two GETs. Thread: the one that starts the node; it blocks while the bucket is unavailable.
 */
public final class TypeRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(TypeRegistry.class);

  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final Path copyPath;
  private TypeRecord copy;
  private Bucket.@Nullable Found stored;
  private Bucket.@Nullable Found witness;
  private boolean isFormatEnabled;

  /** {@code scheduler} is the loop of {@code bucket}. */
  public TypeRegistry(BucketClient bucket, Scheduler scheduler, Path dataDirectory) {
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.copyPath = dataDirectory.resolve(TypeRecord.KEY);
    this.copy = readCopy(copyPath);
  }

  /**
   * Returns the scheme of each type of {@code bundle}. Throws {@link IllegalArgumentException} if
   * the bundle must not run on this cluster.
   */
  Map<String, IdScheme> assignIdSchemes(Bundle bundle) {
    // In this order, a concurrent first node's witness is not taken for that of a lost record.
    witness = readKey(TypeRecord.WITNESS_KEY).orElse(null);
    stored = readKey(TypeRecord.KEY).orElse(null);
    if (stored == null && witness != null) {
      LOG.warn(
          "The bucket has lost {}, which is restored from {}",
          TypeRecord.KEY,
          TypeRecord.WITNESS_KEY);
      stored = writeKey(TypeRecord.KEY, null, witness.body());
    }
    isFormatEnabled =
        stored != null
            || readKey(ClusterIdentity.KEY)
                .filter(found -> Json.findFormatVersion(found.body()).orElse(0) >= FormatVersion.V6)
                .isPresent();
    // If these keys are a concurrent first node's, its record wins the conditional write.
    boolean hasUnrecordedTypes =
        stored == null
            && (!isFormatEnabled
                || Stream.of(Lease.PREFIX, HistoryKeys.HEAD_PREFIX).anyMatch(this::hasKeys));
    Bundle.Code code = bundle.base();
    TypeRecord record =
        updateRecord(
            current -> {
              current.checkApplication(code);
              checkSchemes(current, code);
              IdScheme defaultScheme =
                  (hasUnrecordedTypes && stored == null) || !bundle.hasIdSchemes()
                      ? IdScheme.SHARED
                      : IdScheme.DISTINCT;
              var schemes = new TreeMap<String, IdScheme>();
              code.getTypeNames().forEach(type -> schemes.put(type, defaultScheme));
              schemes.putAll(copy.idSchemes());
              schemes.putAll(current.idSchemes());
              schemes.putAll(code.idSchemes());
              bundle.checkIdSchemes(schemes);
              return current.withIdSchemes(schemes);
            });
    return record.idSchemes();
  }

  /** Call it once {@code code} has loaded, so that a failed start leaves no stored type. */
  void recordApplication(Bundle.Code code) {
    updateRecord(current -> current.withApplication(code));
    Bucket.Found record = stored;
    if (record != null && (witness == null || !Arrays.equals(witness.body(), record.body()))) {
      witness = writeKey(TypeRecord.WITNESS_KEY, witness, record.body());
    }
  }

  /** Only the configuration changes a scheme, because that invalidates the stored strings. */
  private void checkSchemes(TypeRecord current, Bundle.Code code) {
    for (String type : code.getTypeNames()) {
      IdScheme recorded = current.idSchemes().get(type);
      IdScheme configured = code.idSchemes().get(type);
      IdScheme previous = copy.idSchemes().get(type);
      if (recorded != null && configured != null && configured != recorded) {
        LOG.warn(
            "Changing the ids of the type {} from {} to {}, which invalidates stored id strings; only setting tenure.classes.CLASS.ids again changes them back",
            type,
            recorded,
            configured);
      } else if (recorded != null
          && configured == null
          && previous != null
          && previous != recorded) {
        throw new IllegalArgumentException(
            "the type %s had %s ids on this node, but %s says %s; set tenure.classes.CLASS.ids to the right value"
                .formatted(type, previous, TypeRecord.KEY, recorded));
      }
    }
  }

  /** Returns what the key holds afterwards, which may be another writer's body. */
  private Bucket.Found writeKey(String key, Bucket.@Nullable Found previous, byte[] body) {
    String etag = previous == null ? null : previous.etag();
    return switch (this.<ConditionalWriter.Outcome>await(
        callback -> new ConditionalWriter(bucket).write(key, etag, body, callback))) {
      case ConditionalWriter.Applied(String newEtag) -> new Bucket.Found(body, newEtag);
      case ConditionalWriter.Superseded(Bucket.Found found) -> found;
    };
  }

  private TypeRecord updateRecord(UnaryOperator<TypeRecord> update) {
    while (true) {
      Bucket.Found previous = stored;
      TypeRecord current = previous == null ? copy : TypeRecord.decode(previous.body());
      TypeRecord next = update.apply(current);
      if (isFormatEnabled && (previous == null || !next.equals(current))) {
        byte[] body = next.encodeNextRevision();
        stored = writeKey(TypeRecord.KEY, previous, body);
        if (!Arrays.equals(stored.body(), body)) {
          continue;
        }
      }
      writeCopy(next);
      return next;
    }
  }

  private static TypeRecord readCopy(Path path) {
    try {
      return Files.exists(path) ? TypeRecord.decode(Files.readAllBytes(path)) : TypeRecord.EMPTY;
    } catch (IOException | MalformedDataException e) {
      LOG.warn("Ignoring {}: {}", path, e.getMessage());
      return TypeRecord.EMPTY;
    }
  }

  /** A node must start on a full disk. */
  private void writeCopy(TypeRecord record) {
    var next =
        new TypeRecord(1, record.idSchemes(), record.storedTypes(), record.acceptedTypeSets());
    try {
      if (!next.equals(copy)) {
        FileOperations.replaceFile(copyPath, Json.encode(next));
      }
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", copyPath, e.toString());
    }
    copy = next;
  }

  private Optional<Bucket.Found> readKey(String key) {
    return await(callback -> bucket.get(key, callback));
  }

  private boolean hasKeys(String prefix) {
    return !this.<Bucket.Page>await(callback -> bucket.listPage(prefix, "", callback))
        .entries()
        .isEmpty();
  }

  private <T> T await(Consumer<Consumer<T>> operation) {
    var result = new CompletableFuture<T>();
    scheduler.execute(() -> operation.accept(result::complete));
    return result.join();
  }
}
