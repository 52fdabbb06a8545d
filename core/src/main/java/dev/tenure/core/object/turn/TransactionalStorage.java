package dev.tenure.core.object.turn;

import dev.tenure.api.Codec;
import dev.tenure.api.KeyRange;
import dev.tenure.api.Storage;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.Limits;
import java.util.function.Supplier;

/** An object's storage inside its current transaction, with the limits on keys and sizes. */
final class TransactionalStorage extends StorageReader implements Storage {
  private final ObjectRuntime runtime;

  TransactionalStorage(ObjectRuntime runtime) {
    super(runtime::getHandlerState, runtime.getMemory());
    this.runtime = runtime;
  }

  @Override
  public void put(String key, byte[] value) {
    putCopy(key, value.length, value::clone);
  }

  /** Encodes text after the reservation, because nothing else counts that array. */
  @Override
  public <T> void put(String key, T value, Codec<T> codec) {
    if (Codec.STRING.equals(codec) && value instanceof String text) {
      putCopy(key, Bytes.countUtf8Bytes(text), () -> codec.encode(value));
    } else {
      put(key, codec.encode(value));
    }
  }

  private void putCopy(String key, long valueBytes, Supplier<byte[]> copyValue) {
    HandlerTransaction transaction = runtime.getTransaction();
    int keyBytes = Bytes.checkKey("the key", key);
    Bytes.checkSize("the value", valueBytes, Limits.MAX_VALUE_BYTES);
    if (!runtime.getMemory().allowsGrowth(keyBytes + valueBytes)
        || exceedsStateLimit(keyBytes + valueBytes)) {
      int oldLength = runtime.getState().getValueLength(key);
      checkGrowth(oldLength < 0 ? keyBytes + valueBytes : valueBytes - oldLength);
    }
    transaction.reserveWrite(keyBytes + valueBytes);
    transaction.apply(new Operation.Put(key, copyValue.get()), keyBytes + valueBytes);
  }

  @Override
  public void append(String key, byte[] suffix) {
    HandlerTransaction transaction = runtime.getTransaction();
    int keyBytes = Bytes.checkKey("the key", key);
    long oldLength = Math.max(0, runtime.getState().getValueLength(key));
    Bytes.checkSize("the value", oldLength + suffix.length, Limits.MAX_VALUE_BYTES);
    checkGrowth(keyBytes + suffix.length);
    transaction.reserveWrite(keyBytes + suffix.length);
    transaction.apply(new Operation.Append(key, suffix.clone()), keyBytes + suffix.length);
  }

  @Override
  public boolean delete(String key) {
    HandlerTransaction transaction = runtime.getTransaction();
    transaction.checkWritable();
    boolean exists = containsKey(key);
    if (exists) {
      transaction.apply(new Operation.Delete(key), Bytes.checkKey("the key", key));
    }
    return exists;
  }

  @Override
  public void deleteRange(KeyRange range) {
    HandlerTransaction transaction = runtime.getTransaction();
    String end = range.end();
    int keyBytes = Bytes.checkKey("the start of the range", range.start());
    keyBytes += end == null ? 0 : Bytes.checkKey("the end of the range", end);
    if (end == null || range.start().compareTo(end) < 0) {
      transaction.apply(new Operation.DeleteRange(range.start(), end), keyBytes);
    }
  }

  private boolean exceedsStateLimit(long addedBytes) {
    return runtime.getState().getStorageByteSize() + addedBytes
        > runtime.getConfig().maxObjectStateBytes();
  }

  /** A write that does not grow the state is allowed even above the limit. */
  private void checkGrowth(long addedBytes) {

    if (addedBytes > 0 && exceedsStateLimit(addedBytes)) {
      throw new HostRefusedException(
          ErrorCode.LIMIT_EXCEEDED,
          "the state would exceed its limit of %d bytes"
              .formatted(runtime.getConfig().maxObjectStateBytes()));
    }
    runtime.getMemory().checkGrowth(addedBytes);
  }
}
