package dev.tenure.cli.admin;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ObjectIdConverter;
import dev.tenure.cli.common.Output;
import dev.tenure.node.admin.BucketStatus;
import dev.tenure.node.admin.FleetStatus;
import dev.tenure.node.admin.ObjectView;
import dev.tenure.node.config.AdminTokenOption;
import dev.tenure.node.s3.BucketOptions;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** Shows the fleet, through any node or from the bucket alone. */
@Command(
    name = "status",
    modelTransformer = StatusCommand.OptionalBucket.class,
    description = {
      "Shows problems, nodes, leases, losses, busy and slow objects and the disks to keep.",
      "With --bucket and no --admin-url it needs no node, and shows what the bucket knows."
    })
public final class StatusCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @Option(
      names = "--admin-url",
      paramLabel = "URL",
      description = "The admin port of any node. Default: " + AdminClient.DEFAULT_URL + ".")
  private @Nullable URI adminUrl;

  @Option(
      names = "--object",
      paramLabel = "TYPE/NAME",
      converter = ObjectIdConverter.class,
      description = "Shows what one object does now, without activating it.")
  private @Nullable ObjectId object;

  @Mixin private AdminTokenOption token = new AdminTokenOption();
  @Mixin private BucketOptions bucket = new BucketOptions();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws InterruptedException {
    if (object != null) {
      return showObject(object);
    }
    FleetStatus fleet = adminUrl == null && bucket.isSet() ? readFromBucket() : fetchFromNode();
    output.print(fleet, StatusReport.format(fleet).toArray(String[]::new));
    return fleet.errors().isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private int showObject(ObjectId objectId) throws InterruptedException {
    String path =
        ObjectView.PATH
            + "?object="
            + URLEncoder.encode(objectId.toString(), StandardCharsets.UTF_8);
    ObjectView view = createClient().sendRequest("GET", path, TIMEOUT, ObjectView.class);
    output.print(view, StatusReport.format(view).toArray(String[]::new));
    return view.owners().isEmpty() && !view.unreachableNodes().isEmpty()
        ? ExitCode.SOFTWARE
        : ExitCode.OK;
  }

  private FleetStatus fetchFromNode() throws InterruptedException {
    return createClient().sendRequest("GET", "/api/fleet", TIMEOUT, FleetStatus.class);
  }

  private AdminClient createClient() {
    return new AdminClient(
        adminUrl != null ? adminUrl : URI.create(AdminClient.DEFAULT_URL), token);
  }

  private FleetStatus readFromBucket() {
    try (var session = BucketSession.open(bucket)) {
      BucketStatus status = session.probeBucketStatus(_ -> true);
      return FleetStatus.create(status, List.of(), List.of(), status.findDownNodes());
    }
  }

  /** Makes the mixin's --bucket optional for this command. */
  static final class OptionalBucket implements IModelTransformer {
    @Override
    public CommandSpec transform(CommandSpec command) {
      OptionSpec required = command.findOption("--bucket");
      return command.remove(required).addOption(required.toBuilder().required(false).build());
    }
  }
}
