package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NodeSelectorTest {
  private static final String OWNER_URL = "http://127.0.0.1:2";

  private static NodeSelector createConnectedSelector(String nodeUrl, boolean movesToOwner) {
    var selector =
        new NodeSelector(
            new TransportOptions(
                () -> List.of(URI.create(nodeUrl)),
                () -> "",
                TransportOptions.DEFAULT_SILENCE_TIMEOUT,
                null,
                movesToOwner));
    selector.selectNextUrl();
    return selector;
  }

  @Test
  void movesOnceAndAgainAfterALostSocket() {
    NodeSelector selector = createConnectedSelector("http://127.0.0.1:1", true);
    assertThat(selector.planMove(OWNER_URL)).isTrue();
    assertThat(selector.selectNextUrl()).hasToString("ws://127.0.0.1:2");
    assertThat(selector.planMove(OWNER_URL + "/")).isFalse();

    assertThat(selector.selectNextUrl()).hasToString("ws://127.0.0.1:1");
    assertThat(selector.planMove(OWNER_URL)).isTrue();
  }

  @Test
  void staysAtAConfiguredUrlIfTheOwnerIsUnreachable() {
    NodeSelector selector = createConnectedSelector("http://127.0.0.1:1", true);
    selector.planMove(OWNER_URL);
    selector.selectNextUrl();

    assertThat(selector.selectNextUrl()).hasToString("ws://127.0.0.1:1");
    assertThat(selector.planMove(OWNER_URL)).isFalse();
  }

  @Test
  void staysIfDisabledOrIfTheUrlIsInvalidOrDropsTls() {
    assertThat(createConnectedSelector("http://127.0.0.1:1", false).planMove(OWNER_URL)).isFalse();
    NodeSelector selector = createConnectedSelector("https://127.0.0.1:1", true);
    assertThat(List.of("", "not a URL", OWNER_URL)).noneMatch(selector::planMove);
  }
}
