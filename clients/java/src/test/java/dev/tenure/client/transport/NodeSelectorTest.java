package dev.tenure.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NodeSelectorTest {
  private static final String OWNER_URL = "http://127.0.0.1:2";
  private static final URI ENTRY = URI.create("ws://127.0.0.1:1");

  private static NodeSelector createConnectedSelector(String nodeUrl, boolean movesToOwner) {
    var selector =
        new NodeSelector(
            new TransportOptions(
                () -> List.of(URI.create(nodeUrl)),
                () -> "",
                TransportOptions.DEFAULT_SILENCE_TIMEOUT,
                null,
                movesToOwner),
            "board/a");
    selector.selectNext(null, 0);
    return selector;
  }

  @Test
  void movesOnceAndAgainAfterALostSocket() {
    NodeSelector selector = createConnectedSelector("http://127.0.0.1:1", true);
    assertThat(selector.planMove(ENTRY, OWNER_URL)).isTrue();
    assertThat(selector.selectNext(null, 0).url()).hasToString("ws://127.0.0.1:2");
    assertThat(selector.planMove(URI.create("ws://127.0.0.1:2"), OWNER_URL + "/")).isFalse();

    assertThat(selector.selectNext(null, 0).url()).hasToString("ws://127.0.0.1:1");
    assertThat(selector.planMove(ENTRY, OWNER_URL)).isTrue();
  }

  @Test
  void staysAtAConfiguredUrlIfTheOwnerIsUnreachable() {
    NodeSelector selector = createConnectedSelector("http://127.0.0.1:1", true);
    selector.planMove(ENTRY, OWNER_URL);
    selector.selectNext(null, 0);

    assertThat(selector.selectNext(null, 0).url()).hasToString("ws://127.0.0.1:1");
    assertThat(selector.planMove(ENTRY, OWNER_URL)).isFalse();
  }

  @Test
  void staysIfDisabledOrIfTheUrlIsInvalidOrDropsTls() {
    assertThat(createConnectedSelector("http://127.0.0.1:1", false).planMove(ENTRY, OWNER_URL))
        .isFalse();
    NodeSelector selector = createConnectedSelector("https://127.0.0.1:1", true);
    assertThat(List.of("", "not a URL", OWNER_URL))
        .noneMatch(url -> selector.planMove(URI.create("wss://127.0.0.1:1"), url));
  }
}
