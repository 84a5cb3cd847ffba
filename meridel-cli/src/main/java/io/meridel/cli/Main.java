package io.meridel.cli;

import io.meridel.cli.admin.DrainCommand;
import io.meridel.cli.admin.LinkCommand;
import io.meridel.cli.admin.LogCommand;
import io.meridel.cli.admin.RosterCommand;
import io.meridel.cli.admin.SubscriptionsCommand;
import io.meridel.cli.admin.UpgradeCommand;
import io.meridel.cli.demo.DemoCommand;
import io.meridel.cli.messaging.PublishCommand;
import io.meridel.cli.messaging.RetainedCommand;
import io.meridel.cli.messaging.SubscribeCommand;
import io.meridel.cli.setup.CertificateCommand;
import io.meridel.cli.setup.ConfigCommand;
import io.meridel.cli.setup.InitCommand;
import io.meridel.cli.setup.UserCommand;
import io.meridel.cli.status.StatusCommand;
import io.meridel.cli.trace.TraceCommand;
import io.meridel.command.CommandLines;
import io.meridel.devcluster.DevCommand;
import io.meridel.loadgen.BenchCommand;
import io.meridel.loadgen.hosts.HostsCommand;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The {@code meridel} command. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "meridel",
    description = "Persistent causal messaging that keeps working through network partitions.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpWidth = 100,
    versionProvider = Main.VersionProvider.class)
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          PublishCommand.class,
          SubscribeCommand.class,
          RetainedCommand.class,
          DemoCommand.class,
          DevCommand.class,
          StatusCommand.class,
          TraceCommand.class,
          InitCommand.class,
          ServerCommand.class,
          AotCacheCommand.class,
          ConfigCommand.class,
          CertificateCommand.class,
          UserCommand.class,
          RosterCommand.class,
          DrainCommand.class,
          SubscriptionsCommand.class,
          LogCommand.class,
          LinkCommand.class,
          UpgradeCommand.class,
          BenchCommand.class,
          HostsCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] arguments) {
    RemovedArguments.findError(List.of(arguments))
        .ifPresent(
            error -> {
              System.err.println("meridel: " + error);
              System.exit(CommandLine.ExitCode.USAGE);
            });
    // Building the parsers of all subcommands would take longer than running a short one.
    List<Class<?>> invoked =
        SUBCOMMANDS.stream().filter(type -> isInvoked(type, arguments)).toList();
    int exitCode = createMainParser(invoked.isEmpty() ? SUBCOMMANDS : invoked).execute(arguments);
    if (exitCode == 0 && System.out.checkError()) {
      System.err.println("meridel: cannot write the output");
      exitCode = 1;
    }
    System.exit(exitCode);
  }

  /** Returns the parser with all subcommands, converters and error handlers. */
  public static CommandLine createCommandLine() {
    return createMainParser(SUBCOMMANDS);
  }

  private static boolean isInvoked(Class<?> subcommand, String[] arguments) {
    // The help command describes the others, so it needs all of them.
    Command annotation = subcommand.getAnnotation(Command.class);
    return arguments.length > 0
        && annotation.name().equals(arguments[0])
        && !annotation.helpCommand();
  }

  private static CommandLine createMainParser(List<Class<?>> subcommands) {
    CommandLine root = new CommandLine(new Main());
    subcommands.forEach(root::addSubcommand);
    return CommandLines.configureParser(root);
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"meridel " + Objects.requireNonNullElse(version, "(unpackaged)")};
    }
  }
}
