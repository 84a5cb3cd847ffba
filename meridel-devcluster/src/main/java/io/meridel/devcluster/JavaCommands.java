package io.meridel.devcluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the command lines of servers and proxies, sized for their share of this machine. */
public final class JavaCommands {
  /** A name, because that class's module depends on this one. */
  static final String SERVER_MAIN_CLASS = "io.meridel.cli.Main";

  private static final long MIN_HEAP_MIB = 192;
  private static final long MAX_HEAP_MIB = 2_048;
  private static final int MAX_CORES = 8;

  private JavaCommands() {}

  static List<String> createServerCommand(ClusterDirectory directory, ClusterSpec spec, String id) {
    return createServerCommand(
        directory.getConfigFile(), id, spec.countServers(), spec.jvmOptions());
  }

  /** Returns the command of one of the {@code serverCount} servers that share this machine. */
  public static List<String> createServerCommand(
      Path configFile, String id, int serverCount, List<String> jvmOptions) {
    List<String> options = new ArrayList<>(computeServerOptions(serverCount));
    if (jvmOptions.stream().anyMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      // The JVM refuses to start with two collectors.
      options.remove("-XX:+UseSerialGC");
    }
    options.addAll(jvmOptions);
    return createCommand(
        options,
        SERVER_MAIN_CLASS,
        List.of("server", "--config", configFile.toString(), "--id", id));
  }

  static List<String> createProxyCommand(ClusterDirectory directory, int index) {
    int cores = Math.min(MAX_CORES, Runtime.getRuntime().availableProcessors());
    List<String> options =
        List.of(
            "-XX:+UseSerialGC",
            "-Xms64m",
            "-Xmx1g",
            "-XX:MaxDirectMemorySize=8g",
            "-XX:ActiveProcessorCount=" + cores,
            // On a small machine C2 would take more from the servers than the proxy's data path.
            "-XX:TieredStopAtLevel=" + (cores < 4 ? 1 : 4),
            "-Dio.netty.leakDetection.level=disabled");
    return createCommand(
        options, ProxyMain.class, List.of(directory.root().toString(), String.valueOf(index)));
  }

  /** Returns the command that runs {@code mainClass} with this process's JDK and class path. */
  public static List<String> createCommand(
      List<String> options, Class<?> mainClass, List<String> arguments) {
    return createCommand(options, mainClass.getName(), arguments);
  }

  private static List<String> createCommand(
      List<String> options, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-XX:+ExitOnOutOfMemoryError");
    // The launcher names the directory of the unpacked native libraries in these properties.
    Stream.of("java.library.path", "ZstdNativePath")
        .filter(name -> System.getProperty(name) != null)
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    command.add("-cp");
    command.add(
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator)));
    // The last occurrence of an option counts, so options can replace the class path too.
    command.addAll(options);
    command.add(mainClass);
    command.addAll(arguments);
    return command;
  }

  private static List<String> computeServerOptions(int serverCount) {
    int machineCores = Runtime.getRuntime().availableProcessors();
    long machineMib =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long heapMib = Math.clamp(machineMib / (2L * serverCount), MIN_HEAP_MIB, MAX_HEAP_MIB);
    int cores = Math.clamp(machineCores / serverCount, 1, MAX_CORES);
    List<String> options = new ArrayList<>();
    // The server sizes its thread pools and buffers from the processor count.
    options.add("-XX:ActiveProcessorCount=" + cores);
    options.add("-Xmx" + heapMib + "m");
    options.add("-XX:MaxDirectMemorySize=" + Math.max(512, 3 * heapMib) + "m");
    if (cores < 4) {
      // G1's threads and tables cost more than they gain on so few cores.
      options.add("-XX:+UseSerialGC");
      // This collector grows its heap by full collections. On contended cores those outlast the
      // lease of a link, and so change the view. Unlike -Xms, a percentage yields to a lower -Xmx.
      options.add(
          String.format(Locale.ROOT, "-XX:InitialRAMPercentage=%f", 25.0 * heapMib / machineMib));
    } else {
      options.add("-XX:+UseTransparentHugePages");
    }
    // As in bin/meridel; see journal/compiler-time.md.
    options.addAll(
        List.of(
            "-XX:MaxInlineLevel=4",
            "-XX:FreqInlineSize=50",
            "-XX:InlineSmallCode=500",
            "-XX:Tier4InvocationThreshold=1000",
            "-XX:Tier4MinInvocationThreshold=200",
            "-XX:Tier4CompileThreshold=3000"));
    if (serverCount > machineCores) {
      // Every server would compile the same methods with C2, on cores that the servers need.
      options.add("-XX:TieredStopAtLevel=1");
    }
    return options;
  }
}
