package io.meridel.wire;

/**
 * What a server may write only once its cluster has reached a feature level. Level 1 is the format
 * of release 0.4.0 without these features.
 */
public enum Feature {
  CONSUMER_GROUPS(2, "consumer groups");

  /** The level of a cluster whose log has no commit of another one. */
  public static final int INITIAL_LEVEL = 1;

  /** The highest level of any feature. */
  public static final int HIGHEST_LEVEL = 2;

  private final int level;
  private final String description;

  Feature(int level, String description) {
    this.level = level;
    this.description = description;
  }

  public int getLevel() {
    return level;
  }

  /** Returns the error message for a request that needs this feature at {@code clusterLevel}. */
  public String describeRefusal(int clusterLevel) {
    return "%s need feature level %d, and the cluster has level %d; upgrade every server and run \"meridel upgrade finalize\""
        .formatted(description, level, clusterLevel);
  }
}
