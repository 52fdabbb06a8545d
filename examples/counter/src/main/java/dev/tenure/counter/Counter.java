package dev.tenure.counter;

import dev.tenure.api.Codec;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.api.Storage;

/** A durable counter: GET reads it, POST adds one, and DELETE resets it. */
@ObjectType("counter")
public final class Counter implements DurableObject {
  private static final String VALUE_KEY = "value";

  private final Storage storage;

  public Counter(ObjectContext context) {
    this.storage = context.getStorage();
  }

  @Override
  public Response onRequest(Request request) {
    // Handlers of one object never overlap, so this read and write need no lock.
    switch (request.method()) {
      case "GET" -> {}
      case "POST" -> storage.put(VALUE_KEY, readValue() + 1, Codec.LONG);
      case "DELETE" -> storage.delete(VALUE_KEY);
      default -> {
        return Response.text(405, "Use GET, POST or DELETE.")
            .withHeader("allow", "GET, POST, DELETE");
      }
    }
    return Response.text(200, Long.toString(readValue()));
  }

  private long readValue() {
    return storage.get(VALUE_KEY, Codec.LONG).orElse(0L);
  }
}
