package dev.tenure.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.tenure.api.AccessRequest;
import dev.tenure.api.AccessRule;
import dev.tenure.api.Connection;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** The kit throws the code that a client of a node would see. */
class CallFailureTest {
  @ObjectType(value = "refusing", access = Rule.class)
  static final class Refusing implements DurableObject {
    @Override
    public void onOpen(Connection connection) {
      int status = Integer.parseInt(connection.getRequest().query());
      throw new RefusedException(status, "room_full", "try again later");
    }

    @Override
    public Response onRequest(Request request) {
      if (request.path().equals("/refuse")) {
        throw new RefusedException(409, "title_taken", "choose another title");
      }
      return Response.of(409, "application/problem+json", request.body());
    }
  }

  static final class Rule implements AccessRule {
    @Override
    public Decision authorize(AccessRequest request) {
      if (request.token().equals("outage")) {
        throw new RefusedException(503, "directory_down", "the directory does not answer");
      }
      return AccessRule.allow(Principal.named("user" + request.token()));
    }
  }

  private final TestObject object = TestHost.start(Refusing.class).getObject("refusing", "a");

  @Test
  void throwsARefusalWithAStatusOfItsOwn() {
    checkCode("title_taken", () -> object.sendRequest("POST", "/refuse"));
  }

  @Test
  void throwsFinalAndTemporaryRefusalsOfOnOpen() {
    for (int status : new int[] {409, 429, 503}) {
      checkCode("room_full", () -> object.connect("/?" + status));
    }
  }

  @Test
  void refusesABodyAboveTheLimit() {
    String largest = "x".repeat(4 << 20);

    assertThat(object.sendRequest("POST", "/", largest).status()).isEqualTo(409);
    checkCode("too_large", () -> object.sendRequest("POST", "/", largest + "x"));
  }

  @Test
  void convertsTheExceptionsOfAnAccessRule() {
    checkCode("unavailable", () -> object.withToken("outage").connect());
    checkCode("handler_failed", () -> object.withToken("\ud83d").connect());
  }

  @Test
  void readsTheRequestAsAGatewayDoes() {
    checkCode("unavailable", () -> object.sendRequest("GET", "/?token=outage"));
    checkCode("unavailable", () -> sendHeader("Authorization", "Bearer outage"));
    checkCode("bad_request", () -> sendHeader("Idempotency-Key", "k".repeat(257)));
    checkCode("bad_request", () -> sendHeader("Tenure-Last-Position", "1"));
  }

  private void sendHeader(String name, String value) {
    object.sendRequest(new Request("POST", "/", "", Map.of(name, value), new byte[0]));
  }

  private static void checkCode(String expected, ThrowingCallable call) {
    assertThatExceptionOfType(CallFailedException.class)
        .isThrownBy(call)
        .extracting(CallFailedException::getCode)
        .isEqualTo(expected);
  }
}
