package dev.tenure.counter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.testkit.TestHost;
import dev.tenure.testkit.TestObject;
import org.junit.jupiter.api.Test;

class CounterTest {
  @Test
  void countsPerNameAcrossAFailover() {
    TestHost host = TestHost.start(Counter.class);
    TestObject counter = host.getObject("counter", "a");
    counter.sendRequest("POST", "/");

    counter.forceFailover();

    assertThat(counter.sendRequest("POST", "/").getText()).isEqualTo("2");
    assertThat(host.getObject("counter", "b").sendRequest("GET", "/").getText()).isEqualTo("0");
    assertThat(counter.sendRequest("DELETE", "/").getText()).isEqualTo("0");
    assertThat(counter.sendRequest("PUT", "/").status()).isEqualTo(405);
  }
}
