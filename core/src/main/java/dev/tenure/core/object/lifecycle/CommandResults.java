package dev.tenure.core.object.lifecycle;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.object.lifecycle.ObjectCommand.Done;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.function.Consumer;

/** Creates and encodes the results of {@link ObjectCommand}s. */
final class CommandResults {
  private CommandResults() {}

  static <T> Consumer<HistoryResult<T>> withValue(Consumer<Result> onFailure, Consumer<T> next) {
    return result -> {
      switch (result) {
        case Success<T>(T value) -> next.accept(value);
        case Failure<T> failure -> onFailure.accept(toResult(failure));
      }
    };
  }

  static Result toResult(Failure<?> failure) {
    return new Failed(failure.toError());
  }

  static Result createNotFound(ObjectId id) {
    return new Failed(HostError.of(ErrorCode.NOT_FOUND, "object " + id + " does not exist"));
  }

  static Result createMoved(ObjectId id) {
    return new Failed(
        HostError.of(ErrorCode.UNAVAILABLE, "object " + id + " is changing its owner"));
  }

  static Result createUnknown(ObjectId id) {
    return new Failed(
        HostError.of(
            ErrorCode.OUTCOME_UNKNOWN, "the owner of " + id + " did not confirm the command"));
  }

  static ByteWriter encodeResult(Result result) {
    var writer = new ByteWriter().writeBoolean(result instanceof Done);
    switch (result) {
      case Done(Position position) -> writer.writePosition(position);
      case Failed(HostError error) -> error.writeTo(writer);
    }
    return writer;
  }

  static Result decodeResult(ByteReader reader) {
    return reader.readBoolean()
        ? new Done(reader.readPosition())
        : new Failed(HostError.readFrom(reader));
  }
}
