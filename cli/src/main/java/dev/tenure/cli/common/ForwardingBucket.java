package dev.tenure.cli.common;

import dev.tenure.core.port.Bucket;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes every request on to another bucket. */
public abstract class ForwardingBucket implements Bucket {
  private final Bucket source;

  protected ForwardingBucket(Bucket source) {
    this.source = source;
  }

  @Override
  public void get(String key, Consumer<GetResult> callback) {
    source.get(key, callback);
  }

  @Override
  public void getRange(String key, long offset, int length, Consumer<GetResult> callback) {
    source.getRange(key, offset, length, callback);
  }

  @Override
  public void putConditionally(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
    source.putConditionally(key, expectedEtag, body, callback);
  }

  @Override
  public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
    source.list(prefix, startAfter, callback);
  }

  @Override
  public void delete(String key, Consumer<DeleteResult> callback) {
    source.delete(key, callback);
  }

  @Override
  public void deleteEarlierVersions(String key, Consumer<DeleteResult> callback) {
    source.deleteEarlierVersions(key, callback);
  }
}
