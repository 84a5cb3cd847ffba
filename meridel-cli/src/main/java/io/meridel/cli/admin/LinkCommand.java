package io.meridel.cli.admin;

import io.meridel.command.ConnectionOptions;
import io.meridel.command.Units;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code meridel link}. */
@Command(
    name = "link",
    description = "Limit the share of a link between two sites that a merge takes.")
public final class LinkCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "set-backlog-limit",
      description =
          "Limit the backlog between two sites, in each direction. Live traffic is not limited.")
  void setBacklogLimit(
      @Mixin ConnectionOptions connection,
      @Parameters(index = "0", paramLabel = "SITE", description = "One end of the link.")
          String firstSite,
      @Parameters(index = "1", paramLabel = "SITE", description = "The other end.")
          String secondSite,
      @Parameters(
              index = "2",
              paramLabel = "RATE",
              converter = LimitConverter.class,
              description = "Such as 200Mbit, or none to remove the limit.")
          long bytesPerSecond) {
    try (AdminClient client = new AdminClient(connection)) {
      client.runOperation(
          spec.commandLine(),
          "set-backlog-limit",
          Map.of(
              "firstSite", firstSite, "secondSite", secondSite, "bytesPerSecond", bytesPerSecond));
    }
  }

  /** Returns bytes a second, or 0 for {@code none}. */
  static final class LimitConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (text.equals("none")) {
        return 0L;
      }
      long bytesPerSecond = Units.parseBandwidth(text);
      if (bytesPerSecond == 0) {
        throw new TypeConversionException(
            "'" + text + "' must be above 0, or none to remove the limit");
      }
      return bytesPerSecond;
    }
  }
}
