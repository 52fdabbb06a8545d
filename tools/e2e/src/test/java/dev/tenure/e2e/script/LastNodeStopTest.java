package dev.tenure.e2e.script;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LastNodeStopTest {
  private static final String SOURCE =
      """
      import { DurableObject } from 'cloudflare:workers';
      export class Counter extends DurableObject {
        add(amount) {
          const { kv } = this.ctx.storage;
          kv.put('count', (kv.get('count') ?? 0) + amount);
          return kv.get('count');
        }
      }
      export default {
        async fetch(request, env, ctx) {
          const counter = ctx.exports.Counter.getByName('a');
          if (request.method === 'GET') {
            return Response.json(await counter.add(0));
          }
          ctx.waitUntil(scheduler.wait(1000).then(() => counter.add(1)));
          return new Response(null, { status: 202 });
        },
      };
      """;

  @Test
  void acceptsNoWorkThatItCannotComplete(@TempDir Path directory) throws IOException {
    Path bundle = directory.resolve("app.zip");
    Files.writeString(directory.resolve("index.js"), SOURCE);
    Files.writeString(
        directory.resolve("wrangler.json"),
        "{\"main\": \"index.js\", \"migrations\": [{\"tag\": \"v1\", \"new_classes\": [\"Counter\"]}]}");
    var options =
        new ClusterOptions(directory)
            .setNodeCount(0)
            .setApplicationJar(bundle)
            .addNodeArguments("--shards=1");
    try (var cluster = LocalCluster.start(options)) {
      cluster.runCommand("build", directory.toString(), "--output=" + bundle).requireSuccess();
      LocalNode node = cluster.createNode();
      cluster.startStoppedNodes();
      assertThat(tryPostEvent(node)).isTrue();
      int acceptedCount = 1;

      ProcessHandle.of(node.getPid()).orElseThrow().destroy();
      while (tryPostEvent(node)) {
        acceptedCount++;
      }

      assertThat(node.waitForExit()).isZero();
      cluster.startStoppedNodes();
      assertThat(LoopbackHttp.send("GET", node.getUrl(), "").body())
          .isEqualTo(String.valueOf(acceptedCount));
    }
  }

  private static boolean tryPostEvent(LocalNode node) {
    try {
      return LoopbackHttp.send("POST", node.getUrl(), "").statusCode() == 202;
    } catch (UncheckedIOException _) {
      return false;
    }
  }
}
