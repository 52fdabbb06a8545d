package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.api.Response;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.StoredReplies;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;

/** A response or a refusal, in the forms in which it is stored for deduplication and sent. */
sealed interface HttpAnswer {
  int RESPONSE_TAG = 0;
  int REFUSAL_TAG = 1;

  record Responded(Response response) implements HttpAnswer {}

  record Refused(Refusal refusal) implements HttpAnswer {}

  /** Encodes this as the answer to {@code request}. */
  default byte[] encode(Invocation.Http request) {
    ByteWriter writer = RequestFingerprint.write(request, new ByteWriter());
    switch (this) {
      case Responded(Response response) -> {
        writer.writeByte(RESPONSE_TAG).writeVarint(response.status());
        writer.writeVarint(response.headers().size());
        response.headers().forEach((name, value) -> writer.writeString(name).writeString(value));
        writer.writeBytes(response.body());
      }
      case Refused(Refusal refusal) -> refusal.writeTo(writer.writeByte(REFUSAL_TAG));
    }
    return writer.toByteArray();
  }

  /** Decodes the stored answer, or refuses a request that is no repeat of the answered one. */
  static HttpAnswer decode(byte[] encoded, Invocation.Http request) {
    if (StoredReplies.isErasedResponse(encoded)) {
      return new Refused(
          Refusal.of(
              ErrorCode.DEDUPLICATION_EXPIRED,
              "this Idempotency-Key was used before, and a purge has erased its answer"));
    }
    var reader = new ByteReader(encoded);
    if (!RequestFingerprint.readAndCompare(request, reader)) {
      return new Refused(
          Refusal.of(
              ErrorCode.IDEMPOTENCY_KEY_REUSED,
              "this Idempotency-Key was used with another method, path, query or body"));
    }
    if (reader.readByte() == REFUSAL_TAG) {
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
      case Refused(Refusal refusal) -> new Responded(createProblem(refusal)).toOutcome(position);
    };
  }

  private static Response createProblem(Refusal refusal) {
    var problem = Json.MAPPER.createObjectNode().put("status", refusal.status());
    problem.put("code", refusal.error().code()).put("detail", refusal.error().message());
    problem.put("outcome", refusal.error().outcome().getWireName());
    return Response.of(
        refusal.status(), "application/problem+json", Json.MAPPER.writeValueAsBytes(problem));
  }
}
