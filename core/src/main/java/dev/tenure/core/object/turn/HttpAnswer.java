package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.api.Response;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.StoredOutcome;
import dev.tenure.core.storage.state.StoredResponses;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import dev.tenure.wire.Outcome;
import java.util.LinkedHashMap;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** A response or a refusal, in the forms in which it is stored for deduplication and sent. */
sealed interface HttpAnswer {
  int RESPONSE_TAG = 0;
  int REFUSAL_TAG = 1;

  /** From format version 4, a refusal of a request of which an earlier part has applied. */
  int UNKNOWN_OUTCOME_TAG = 2;

  record Responded(Response response) implements HttpAnswer {}

  record Refused(Refusal refusal) implements HttpAnswer {}

  /** Encodes this as the answer to {@code request}. */
  default byte[] encode(Invocation.Http request) {
    ByteWriter writer =
        RequestFingerprint.write(request, StoredResponses.ERASABLE_TAG, new ByteWriter());
    switch (this) {
      case Responded(Response response) -> {
        writer.writeByte(RESPONSE_TAG).writeVarint(response.status());
        writer.writeVarint(response.headers().size());
        response.headers().forEach((name, value) -> writer.writeString(name).writeString(value));
        writer.writeBytes(response.body());
      }
      case Refused(Refusal refusal) -> {
        boolean isUnknown = refusal.error().outcome() == Outcome.UNKNOWN;
        refusal.writeTo(writer.writeByte(isUnknown ? UNKNOWN_OUTCOME_TAG : REFUSAL_TAG));
      }
    }
    return writer.toByteArray();
  }

  /** Whether {@code request} may be the one that {@code stored} answers. */
  static boolean isRepeat(StoredOutcome stored, Invocation.Http request) {
    return StoredResponses.isFullyErased(stored.bytes())
        || RequestFingerprint.readAndCompare(request, new ByteReader(stored.bytes()));
  }

  /** Repeats the stored answer, or refuses a request that is no repeat of the answered one. */
  static InvocationResult answerRepeat(StoredOutcome stored, Invocation.Http request) {
    if (StoredResponses.isFullyErased(stored.bytes())) {
      return new Refused(
              Refusal.of(
                  ErrorCode.DEDUPLICATION_EXPIRED,
                  "this Idempotency-Key was used before, and a purge has erased its answer"))
          .toOutcome(stored.position());
    }
    var reader = new ByteReader(stored.bytes());
    if (!RequestFingerprint.readAndCompare(request, reader)) {
      return new Refused(
              Refusal.of(
                  ErrorCode.IDEMPOTENCY_KEY_REUSED,
                  "this Idempotency-Key was used with another method, path, query or body"))
          .toOutcome(stored.position());
    }
    return StoredResponses.isContentErased(stored.bytes())
        ? readErasedAnswer(reader)
        : readAnswer(reader).toOutcome(stored.position());
  }

  /** It has an error's status, because a client would take any other body for the handler's. */
  private static InvocationResult readErasedAnswer(ByteReader reader) {
    String outcome =
        switch (reader.readByte()) {
          case RESPONSE_TAG -> "applied";
          case REFUSAL_TAG -> Outcome.REFUSED.getWireName();
          default -> Outcome.UNKNOWN.getWireName();
        };
    int status = ErrorCode.DEDUPLICATION_EXPIRED.getHttpStatus();
    String detail = "this request was answered before, and a purge has erased that answer";
    ObjectNode problem = createProblem(status, "reply_erased", detail, outcome);
    problem.put("originalStatus", reader.readVarint());
    return wrapProblem(status, problem).toOutcome(reader.readPosition());
  }

  private static HttpAnswer readAnswer(ByteReader reader) {
    if (reader.readByte() != RESPONSE_TAG) {
      return new Refused(Refusal.readFrom(reader));
    }
    int status = (int) reader.readVarint();
    var headers = new LinkedHashMap<String, String>();
    for (int count = reader.readLength(); count > 0; count--) {
      headers.put(reader.readString(), reader.readString());
    }
    try {
      return new Responded(new Response(status, headers, reader.readBytes()));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid stored response: " + e.getMessage(), e);
    }
  }

  /** A host error carries no status, so a refusal with a status of its own becomes a response. */
  default InvocationResult toOutcome(Position position) {
    return switch (this) {
      case Responded(Response response) ->
          new InvocationResult.Answered(
              response.status(),
              List.copyOf(response.headers().entrySet()),
              response.body(),
              position);
      case Refused(Refusal refusal) when refusal.status() == refusal.error().getHttpStatus() ->
          new InvocationResult.Failed(refusal.error(), position);
      case Refused(Refusal(int status, HostError error, _)) -> {
        String outcome = error.outcome().getWireName();
        yield wrapProblem(status, createProblem(status, error.code(), error.message(), outcome))
            .toOutcome(position);
      }
    };
  }

  private static ObjectNode createProblem(int status, String code, String detail, String outcome) {
    ObjectNode problem = Json.MAPPER.createObjectNode().put("status", status);
    return problem.put("code", code).put("detail", detail).put("outcome", outcome);
  }

  private static HttpAnswer wrapProblem(int status, ObjectNode problem) {
    return new Responded(
        Response.of(status, "application/problem+json", Json.MAPPER.writeValueAsBytes(problem)));
  }
}
