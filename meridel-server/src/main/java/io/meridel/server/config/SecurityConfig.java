package io.meridel.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster is protected.
 *
 * @param directory the CA certificate, server certificates and users file, relative to the cluster
 *     file. If set, every listener requires TLS and authentication.
 * @param allowInsecure permits listeners outside loopback without {@code directory}. It saves
 *     certificates and TLS's CPU time, and is off because anyone who reaches a port can then read
 *     and write every subject. Turn it on only for a private test network (journal/tls.md).
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record SecurityConfig(@Nullable String directory, @Nullable Boolean allowInsecure) {
  /** No TLS and no authentication, which is valid only if all listeners are on loopback. */
  public static final SecurityConfig LOOPBACK_ONLY = new SecurityConfig(null, null);

  public SecurityConfig {
    if (directory != null && Boolean.TRUE.equals(allowInsecure)) {
      throw new ConfigException(
          "directory \"" + directory + "\" and allowInsecure exclude each other");
    }
  }
}
