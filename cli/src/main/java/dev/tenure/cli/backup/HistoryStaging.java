package dev.tenure.cli.backup;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ForwardingBucket;
import dev.tenure.cli.scan.MemoryBudget;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.DeleteResult;
import dev.tenure.core.port.Bucket.GetResult;
import dev.tenure.core.port.Bucket.PutResult;
import dev.tenure.core.port.Bucket.Stored;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryRewriter;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.RecordRun;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives the head that ends exactly at a position, from a bucket that may only be read. The few
 * blobs that this creates stay in memory while the caller copies them.
 *
 * <p>Thread: any, with one call at a time for each object.
 */
final class HistoryStaging {
  private final NavigableMap<String, byte[]> stagedBlobs = new ConcurrentSkipListMap<>();
  private final MemoryBudget memory = new MemoryBudget();
  private final HistoryConfig config = HistoryConfig.createDefault();
  private final BucketSession session;

  HistoryStaging(BucketSession source) {
    this.session = source.createView(StagingBucket::new);
  }

  /** Returns a session that reads the staged blobs and those of the source. */
  BucketSession getSession() {
    return session;
  }

  /** Passes {@code action} the object's head without an owner, and cut at {@code position}. */
  <T> T runWithHead(StoredObject object, Position position, Function<Head, T> action) {
    String prefix = HistoryKeys.getBlobPrefix(object.history().objectKey());
    try {
      return memory.runWithin(
          RecordRun.sumLengths(object.history().recentRuns()),
          () -> action.apply(object.head().createBackupCopy(createManifest(object, position))));
    } finally {
      stagedBlobs.subMap(prefix, prefix + Character.MAX_VALUE).clear();
    }
  }

  private Manifest createManifest(StoredObject object, Position position) {
    if (position.sequence() == 0) {
      return Manifest.EMPTY;
    }
    ObjectKey key = object.history().objectKey();
    Head head = object.head();
    var uploader = new BlobUploader(session.getStore(), config, key, head.revision());
    Manifest withTail =
        session.await(
            callback ->
                uploader.appendRuns(
                    head.manifest(),
                    object.history().recentRuns(),
                    null,
                    config.chunkBytes(),
                    callback));
    var rewriter = new HistoryRewriter(uploader, withTail);
    return session.read(callback -> rewriter.truncateAfter(position.sequence(), callback));
  }

  private final class StagingBucket extends ForwardingBucket {

    StagingBucket(Bucket source) {
      super(source);
    }

    @Override
    public void get(String key, Consumer<GetResult> callback) {
      byte[] body = stagedBlobs.get(key);
      if (body == null) {
        super.get(key, callback);
      } else {
        callback.accept(new Found(body, key));
      }
    }

    @Override
    public void getRange(String key, long offset, int length, Consumer<GetResult> callback) {
      byte[] body = stagedBlobs.get(key);
      if (body == null) {
        super.getRange(key, offset, length, callback);
      } else {
        callback.accept(new Found(body, key).selectRange(offset, length));
      }
    }

    @Override
    public void putConditionally(
        String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
      stagedBlobs.put(key, body);
      callback.accept(new Stored(key));
    }

    @Override
    public void delete(String key, Consumer<DeleteResult> callback) {
      throw new UnsupportedOperationException("the source is read-only: key=" + key);
    }
  }
}
