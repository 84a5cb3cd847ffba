package io.meridel.testing;

import org.junit.platform.suite.api.ConfigurationParameter;
import org.junit.platform.suite.api.SelectPackages;
import org.junit.platform.suite.api.Suite;

/**
 * Runs all simulations in one JVM, so that the protocol is compiled once. It sorts before the
 * process tests, which run beside it (journal/test-suite-time.md).
 */
@Suite(failIfNoTests = false)
@SelectPackages("io.meridel.testing.simulation")
@ConfigurationParameter(key = "junit.jupiter.execution.parallel.enabled", value = "true")
@ConfigurationParameter(
    key = "junit.jupiter.execution.parallel.mode.classes.default",
    value = "concurrent")
class SimulationSuiteTest {}
