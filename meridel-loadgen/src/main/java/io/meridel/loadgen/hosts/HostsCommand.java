package io.meridel.loadgen.hosts;

import picocli.CommandLine.Command;

/**
 * {@code meridel hosts}: a benchmark on many machines. Each subcommand acts on its own machine
 * only.
 */
@Command(
    name = "hosts",
    description = "Run a cluster and checked load on a list of hosts, one command on each.",
    subcommands = {
      ConfigCommand.class,
      LimitCommand.class,
      StartCommand.class,
      RecordCommand.class,
      ProbeCommand.class,
      VerdictCommand.class,
      BreakdownCommand.class
    })
public final class HostsCommand {}
