package io.meridel.wire;

/** Switches of an experiment, from the letters of the environment variable MERIDEL_EXPERIMENT. */
public final class Experiment {
  private static final String LETTERS = System.getenv().getOrDefault("MERIDEL_EXPERIMENT", "");
  public static final boolean LISTENER = LETTERS.contains("l");
  public static final int WINDOW_FACTOR = LETTERS.contains("w") ? 4 : 1;
  public static final boolean SENDFILE = LETTERS.contains("s");
  public static final boolean ONLY_STRIPES = LETTERS.contains("m");
  public static final boolean FEW_THREADS = LETTERS.contains("t");

  private Experiment() {}
}
