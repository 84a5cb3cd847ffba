package io.meridel.testing.simulation;

import io.meridel.testing.ExpectedFailure;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Scenarios that pass at their own seed and miss a limit at some of the others. A change of the
 * protocol moves the failures, so each test searches from a seed that has failed before.
 */
@Tag("long")
@SuppressWarnings("JUnitMethodInvoked") // The classes of these tests have no lifecycle methods.
class SeedVariationScenarioTest {
  private static final int SEED_COUNT = 100;
  private static final String THIRD_COPY_FAILURE = "P11: message \\d+ of client 0 was not relayed";
  private static final String ROLE_FAILURE =
      "samples as a gateway despite a link in its site|to be a? ?subset of";
  private static final String MERGE_TIME_FAILURE = "\\d+L\\s+to be less than";

  @Test
  @ExpectedFailure(bug = "K39", message = THIRD_COPY_FAILURE)
  void absentServerCatchesUpInsideItsOwnSiteAtEverySeed() {
    checkSeeds(
        10,
        THIRD_COPY_FAILURE,
        () -> new DisabledRuleTest().absentServerCatchesUpInsideItsOwnSite());
  }

  @Test
  @ExpectedFailure(bug = "K39", message = ROLE_FAILURE)
  void serverWithJitterLosesItsRolesAtEverySeed() {
    checkSeeds(
        6,
        ROLE_FAILURE,
        () ->
            new FailoverScenarioTest()
                .degradedServerLosesItsRolesAndSlowsNobody(
                    FailoverScenarioTest.Degradation.JITTER, "site1-1"));
  }

  @Test
  @ExpectedFailure(bug = "K39", message = MERGE_TIME_FAILURE)
  void slowHostsDoNotDelayTheMergeAtAnySeed() {
    checkSeeds(
        44,
        MERGE_TIME_FAILURE,
        () ->
            new SlowHostScenarioTest().slowHostsDelayNeitherTheMergeNorTheLiveTrafficOfTheOthers());
  }

  /** Fails at the first seed whose failure matches {@code failurePattern}, and prints any other. */
  private static void checkSeeds(long firstSeed, String failurePattern, Runnable test) {
    for (long seed = firstSeed; seed < firstSeed + SEED_COUNT; seed++) {
      try {
        ScopedValue.where(Scenario.SEED, seed).run(test);
      } catch (AssertionError failure) {
        String message = "with meridel.seed=" + seed + ": " + failure.getMessage();
        if (Pattern.compile(failurePattern).matcher(message).find()) {
          throw new AssertionError(message, failure);
        }
        System.out.println(message);
      }
    }
  }
}
