package dev.tenure.cli;

import dev.tenure.cli.admin.DeployCommand;
import dev.tenure.cli.admin.DrainCommand;
import dev.tenure.cli.admin.EnableFormatCommand;
import dev.tenure.cli.admin.ForgetNodeCommand;
import dev.tenure.cli.admin.GiveUpDiskCommand;
import dev.tenure.cli.admin.RestartCommand;
import dev.tenure.cli.admin.StatusCommand;
import dev.tenure.cli.admin.WaitCommand;
import dev.tenure.cli.backup.BackupCommand;
import dev.tenure.cli.backup.RestoreBackupCommand;
import dev.tenure.cli.dev.DevCommand;
import dev.tenure.cli.doctor.DoctorCommand;
import dev.tenure.cli.emulator.EmulatorCommand;
import dev.tenure.cli.history.AbortBatchCommand;
import dev.tenure.cli.history.CollectCommand;
import dev.tenure.cli.history.DeleteCommand;
import dev.tenure.cli.history.ExportCommand;
import dev.tenure.cli.history.HistoryCommand;
import dev.tenure.cli.history.ImportCommand;
import dev.tenure.cli.history.InspectCommand;
import dev.tenure.cli.history.ListCommand;
import dev.tenure.cli.history.LossesCommand;
import dev.tenure.cli.history.PurgeCommand;
import dev.tenure.cli.history.ReleaseCommand;
import dev.tenure.cli.history.RepairCommand;
import dev.tenure.cli.history.RestoreCommand;
import dev.tenure.cli.history.SalvageCommand;
import dev.tenure.cli.history.VerifyCommand;
import dev.tenure.cli.init.InitCommand;
import dev.tenure.cli.node.AotCacheCommand;
import dev.tenure.cli.node.NodeCommand;
import dev.tenure.cli.script.BuildCommand;
import dev.tenure.harness.bench.BenchCommand;
import dev.tenure.harness.bench.BenchMergeCommand;
import dev.tenure.harness.fault.FaultRunCommand;
import dev.tenure.harness.interfaces.InterfaceBenchCommand;
import dev.tenure.harness.measure.CrashBenchCommand;
import dev.tenure.harness.measure.DeployBenchCommand;
import dev.tenure.harness.measure.LocalBenchCommand;
import dev.tenure.harness.measure.OpenCommand;
import dev.tenure.harness.measure.RecordClassesCommand;
import dev.tenure.harness.measure.RestartBenchCommand;
import dev.tenure.harness.relay.RelayCommand;
import dev.tenure.node.common.DnsCache;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.config.OptionSources;
import dev.tenure.node.heap.DirectBufferPool;
import dev.tenure.node.heap.HeapSizer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code tenure} command. Exit codes: 0 success, 1 failure, 2 invalid arguments. */
@Command(
    name = "tenure",
    description = "Hosts durable objects on your own machines and one S3 bucket.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100,
    versionProvider = Main.VersionProvider.class)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DevCommand.class,
          BuildCommand.class,
          NodeCommand.class,
          StatusCommand.class,
          DeployCommand.class,
          DrainCommand.class,
          WaitCommand.class,
          RestartCommand.class,
          GiveUpDiskCommand.class,
          ForgetNodeCommand.class,
          EnableFormatCommand.class,
          EmulatorCommand.class,
          DoctorCommand.class,
          VerifyCommand.class,
          LossesCommand.class,
          ListCommand.class,
          InspectCommand.class,
          HistoryCommand.class,
          ExportCommand.class,
          ImportCommand.class,
          AbortBatchCommand.class,
          RestoreCommand.class,
          PurgeCommand.class,
          DeleteCommand.class,
          ReleaseCommand.class,
          SalvageCommand.class,
          RepairCommand.class,
          CollectCommand.class,
          BackupCommand.class,
          RestoreBackupCommand.class,
          InitCommand.class,
          AotCacheCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    DnsCache.limitLifetimes();
    if (arguments.length > 0 && arguments[0].equals("bench")) {
      // A generator's page faults would count as the nodes' latency.
      HeapSizer.start();
    } else if (arguments.length > 0 && arguments[0].equals("node")) {
      DirectBufferPool.fitToHeap();
    }
    System.exit(createCommandLine(System.getenv(), arguments).execute(arguments));
  }

  /** Builds only the command that {@code arguments} name, if any, since each takes milliseconds. */
  public static CommandLine createCommandLine(
      Map<String, String> environment, String... arguments) {
    String name = arguments.length == 0 || arguments[0].equals("help") ? "" : arguments[0];
    var root = new CommandLine(new Main());
    // Only a CommandLine that is constructed here applies its modelTransformer.
    Consumer<Class<?>> addCommand = command -> root.addSubcommand(new CommandLine(command));
    COMMANDS.stream()
        .filter(command -> command.getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .ifPresentOrElse(
            addCommand,
            () -> Stream.concat(COMMANDS.stream(), listToolCommands()).forEach(addCommand));
    var sources = new OptionSources(environment);
    return OptionSources.configureParser(root, sources)
        .setParameterExceptionHandler((error, _) -> reportInvalidArguments(error, sources))
        .setExecutionExceptionHandler(Main::reportFailure);
  }

  /** A method, because these classes are not on the class path of a node. */
  private static Stream<Class<?>> listToolCommands() {
    return Stream.of(
        BenchCommand.class,
        BenchMergeCommand.class,
        LocalBenchCommand.class,
        RelayCommand.class,
        OpenCommand.class,
        RestartBenchCommand.class,
        DeployBenchCommand.class,
        CrashBenchCommand.class,
        RecordClassesCommand.class,
        InterfaceBenchCommand.class,
        FaultRunCommand.class);
  }

  private static int reportInvalidArguments(ParameterException error, OptionSources sources) {
    CommandLine command = error.getCommandLine();
    String commandName = command.getCommandSpec().qualifiedName();
    PrintWriter errorOutput = command.getErr();
    String source =
        sources.findSource(error.getArgSpec()).map(name -> " (set by " + name + ")").orElse("");
    errorOutput.println(commandName + ": " + ArgumentErrors.describeError(error) + source);
    UnmatchedArgumentException.printSuggestions(error, errorOutput);
    errorOutput.printf("Run '%s --help' for the allowed arguments.%n", commandName);
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command, ParseResult parseResult)
      throws Exception {
    String message =
        switch (error) {
          case OperatorException _, IllegalArgumentException _ -> error.getMessage();
          case IOException _ -> error.toString();
          case UncheckedIOException _ -> String.valueOf(error.getCause());
          default -> throw error;
        };
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + message);
    return CommandLine.ExitCode.SOFTWARE;
  }

  /** Reads the version from the jar's manifest. */
  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"tenure " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
