package io.meridel.loadgen.report;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a command's outputs. */
public final class ReportOptions {
  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write p99 and backlog for each second as CSV.")
  public @Nullable Path timelineFile;

  @Option(names = "--json", description = "Print one JSON object.")
  public boolean isJson;
}
