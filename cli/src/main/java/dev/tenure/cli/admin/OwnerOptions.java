package dev.tenure.cli.admin;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.node.admin.ObjectCommandRequest;
import dev.tenure.node.config.AdminTokenOption;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that runs on an object's owner, reached through any node. */
public final class OwnerOptions {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Option(
      names = "--admin-url",
      paramLabel = "URL",
      description = "The admin port of any node. Default: " + AdminClient.DEFAULT_URL + ".")
  private URI adminUrl = URI.create(AdminClient.DEFAULT_URL);

  @Mixin private AdminTokenOption token = new AdminTokenOption();

  public ObjectCommandRequest.Answer runCommand(
      ObjectId id, String command, Map<String, String> parameters) throws InterruptedException {
    return runCommand(new AdminClient(adminUrl, token), id, command, parameters);
  }

  public static ObjectCommandRequest.Answer runCommand(
      AdminClient client, ObjectId id, String command, Map<String, String> parameters)
      throws InterruptedException {
    var path =
        new StringBuilder(
            ObjectCommandRequest.PATH + "?command=" + command + "&object=" + encode(id.toString()));
    path.append("&now=").append(CommandEnvironment.getCurrent().getWallMillis());
    parameters.forEach(
        (name, value) -> path.append('&').append(name).append('=').append(encode(value)));
    return client.sendRequest("POST", path.toString(), TIMEOUT, ObjectCommandRequest.Answer.class);
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8);
  }
}
