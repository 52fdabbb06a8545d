package dev.tenure.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Codec;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Request;
import dev.tenure.api.RequestBody;
import dev.tenure.api.Response;
import dev.tenure.api.ResponseStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StreamTest {
  private final TestObject feed = TestHost.start(Feed.class).getObject("feed", "a");

  @ObjectType("feed")
  record Feed(ObjectContext context, List<ResponseStream> subscribers) implements DurableObject {
    Feed(ObjectContext context) {
      this(context, new ArrayList<>());
    }

    @Override
    public Response onRequest(Request request) {
      subscribers.removeIf(subscriber -> !subscriber.isOpen());
      switch (request.path()) {
        case "/upload" -> {
          return countBytes(context.getRequestBody(), 0);
        }
        case "/events" -> {
          subscribers.add(context.streamResponse());
          return Response.of(200, "text/event-stream", new byte[0]);
        }
        case "/publish" -> subscribers.forEach(subscriber -> subscriber.write(request.body()));
        case "/end" -> subscribers.forEach(ResponseStream::end);
        default -> {}
      }
      return Response.text(200, String.valueOf(subscribers.size()));
    }

    private static Response countBytes(RequestBody body, long byteCount) {
      return body.readChunk()
          .respondWith(
              chunk ->
                  chunk.length == 0
                      ? Response.text(200, String.valueOf(byteCount))
                      : countBytes(body, byteCount + chunk.length));
    }
  }

  @Test
  void readsABodyOfAnySizeInChunks() {
    for (int size : new int[] {0, 10, 9 << 20}) {
      TestResponse response = feed.sendRequest(Request.of("PUT", "/upload", new byte[size]));
      assertThat(response.getText()).isEqualTo(String.valueOf(size));
    }
  }

  @Test
  void deliversEventsUntilTheObjectOrTheClientEndsTheStream() {
    TestStream first = feed.openStream("/events");
    TestStream second = feed.openStream("/events");
    feed.sendRequest("POST", "/publish", "a");
    assertThat(first.takeText()).isEqualTo("a");

    second.disconnect();
    assertThat(feed.sendRequest("POST", "/publish", "b").getText()).isEqualTo("1");
    feed.sendRequest("POST", "/end");

    assertThat(first.getHeaders()).containsEntry("content-type", "text/event-stream");
    assertThat(first.readToEnd().getText()).isEqualTo("b");
  }

  @Test
  void failsAStreamInAFailover() {
    TestStream events = feed.openStream("/events");
    assertThat(events.isOpen()).isTrue();

    feed.forceFailover();

    assertThatThrownBy(events::readToEnd).hasMessageContaining("incomplete");
  }

  @Test
  void refusesAStreamedResponseToAnIdempotencyKey() {
    var request =
        new Request("POST", "/events", "", Map.of("idempotency-key", "k"), Codec.STRING.encode(""));

    assertThatThrownBy(() -> feed.sendRequest(request)).hasMessageContaining("Idempotency-Key");
  }
}
