import type { Stored } from "./model.js";

/** `reason` is a code of the HTTP API, such as `not_authorized` or `unavailable`. */
export class MeridelError extends Error {
  override name = "MeridelError";

  constructor(
    readonly reason: string,
    readonly detail: string,
  ) {
    super(`${reason}: ${detail}`);
  }
}

/** The first messages of the call are `stored`. The others are never delivered. */
export class RefusedError extends MeridelError {
  override name = "RefusedError";

  constructor(
    cause: MeridelError,
    readonly stored: Stored[],
  ) {
    super(cause.reason, cause.detail);
  }
}

/** The first messages are `stored`. The client resends the others before any later message. */
export class OutcomeUnknownError extends MeridelError {
  override name = "OutcomeUnknownError";

  constructor(
    cause: MeridelError,
    readonly stored: Stored[],
  ) {
    super(cause.reason, cause.detail);
  }
}
