package io.meridel.benchmarks;

import io.meridel.server.config.ByteSize;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What all systems of a comparison get alike.
 *
 * @param directory an empty directory for data and logs
 * @param logBudget the bytes that each server retains, or null to give each trial new logs
 * @param settings Meridel's server settings
 * @param jvmOptions additional options for each server's JVM
 */
public record TestbedSpec(
    Path directory,
    int serverCount,
    @Nullable ByteSize logBudget,
    Map<String, String> settings,
    List<String> jvmOptions) {}
