package io.meridel.wire.message;

import com.github.luben.zstd.ZstdCompressCtx;

/** The search parameters of zstd. They do not affect the format (journal/compression.md). */
public enum CompressionEffort {
  /** 500 to 750 MB/s on one core. */
  FAST,

  /** 75 to 140 MB/s. Repetitive JSON takes up to 23% fewer bytes, and decompresses faster. */
  THOROUGH;

  /** In random identifiers, a shorter match costs more bits than its literals. */
  private static final int MIN_MATCH_BYTES = 7;

  private static final int ZSTD_STRATEGY_LAZY2 = 5;

  /** Returns a new context, which the caller closes. */
  public ZstdCompressCtx createContext() {
    ZstdCompressCtx context = new ZstdCompressCtx().setMinMatch(MIN_MATCH_BYTES);
    return switch (this) {
      case FAST -> context.setLevel(1);
      case THOROUGH -> context.setLevel(6).setStrategy(ZSTD_STRATEGY_LAZY2).setSearchLog(5);
    };
  }
}
