package io.meridel.testing.simulation;

/** What the scenarios of the operator's commands share. */
abstract class OperationsScenarioFixture {

  static Scenario createScenario(Settings settings) {
    settings.changesRoster = true;
    return new Scenario(settings);
  }
}
