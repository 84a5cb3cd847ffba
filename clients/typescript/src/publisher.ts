import type { CausalContext } from "./context.js";
import { MeridelError, OutcomeUnknownError, RefusedError } from "./errors.js";
import type { EncodedMessage, Stored } from "./model.js";
import type { Transport } from "./transport.js";

/** Every server rejects such a request, so no transmission of it was stored. */
const INVALID_REASONS = new Set([
  "invalid_input",
  "invalid_message",
  "invalid_token",
  "wrong_cluster",
  "too_large",
]);

interface Producer {
  server: string;
  id: string;
  nextSequence: number;
}

interface NumberedMessage extends EncodedMessage {
  producer: string;
  sequence: number;
  firstToken: string[];
}

type Outcome =
  | ({ status: "stored" } & Stored)
  | { status: "refused" | "unknown"; reason?: string; detail?: string };

function refuseAfterFailure(error: MeridelError): never {
  const detail = `an earlier message is not stored: ${error.detail}`;
  throw new RefusedError(new MeridelError(error.reason, detail), []);
}

/**
 * Publishes numbered messages, so that each is delivered once whichever servers get it. It has one
 * request in progress. Messages without an outcome precede all later ones.
 */
export class Publisher {
  readonly #transport: Transport;
  readonly #context: CausalContext;
  #lastCall: Promise<unknown> = Promise.resolve();
  #producer: Producer | undefined;
  #unresolved: NumberedMessage[] = [];

  constructor(transport: Transport, context: CausalContext) {
    this.#transport = transport;
    this.#context = context;
  }

  publish(messages: EncodedMessage[], timeoutMillis: number): Promise<Stored[]> {
    return this.#runInOrder(async () => {
      const deadline = performance.now() + timeoutMillis;
      await this.#storeMessages([], deadline).catch(refuseAfterFailure);
      return this.#storeMessages(messages, deadline);
    }, refuseAfterFailure);
  }

  flush(timeoutMillis: number): Promise<Stored[]> {
    return this.#runInOrder(() => this.#storeMessages([], performance.now() + timeoutMillis));
  }

  discardUnresolved(): Promise<void> {
    return this.#runInOrder(async () => {
      this.#unresolved = [];
    });
  }

  /** A call that waits behind a failed one fails too, so that no release passes its hold. */
  #runInOrder<T>(
    call: () => Promise<T>,
    onEarlierFailure?: (error: MeridelError) => never,
  ): Promise<T> {
    const result = this.#lastCall.then(call, onEarlierFailure);
    this.#lastCall = result;
    result.catch(() => {
      if (this.#lastCall === result) {
        this.#lastCall = Promise.resolve();
      }
    });
    return result;
  }

  async #storeMessages(messages: EncodedMessage[], deadline: number): Promise<Stored[]> {
    const stored: Stored[] = [];
    if (messages.length === 0 && this.#unresolved.length === 0) {
      return stored;
    }
    try {
      await this.#transport.runWithFailover(
        (server, timeoutMillis) => this.#attempt(messages, stored, server, timeoutMillis),
        deadline,
      );
      return stored;
    } catch (error) {
      if (!(error instanceof MeridelError)) {
        throw error;
      }
      throw new (this.#unresolved.length > 0 ? OutcomeUnknownError : RefusedError)(error, stored);
    }
  }

  async #attempt(
    messages: EncodedMessage[],
    stored: Stored[],
    server: string,
    timeoutMillis: number,
  ): Promise<void> {
    const resend = this.#unresolved.length > 0;
    const producer = resend
      ? undefined
      : await this.#numberMessages(messages.slice(stored.length), server, timeoutMillis);
    // The id takes no new messages unless these are all stored.
    this.#producer = undefined;
    const body = this.#unresolved.map((message) => ({ ...message, resend }));
    const outcomes = await this.#transport
      .requestJson<Outcome[]>(server, "/v1/messages", body, timeoutMillis)
      .catch((error: MeridelError) => {
        if (INVALID_REASONS.has(error.reason) || (!resend && error.reason !== "unavailable")) {
          this.#unresolved = [];
        }
        throw error;
      });
    const prefix = outcomes.filter((outcome) => outcome.status === "stored");
    const failures = outcomes.filter((outcome) => outcome.status !== "stored");
    stored.push(...prefix.map(({ id, token, storedOn, held }) => ({ id, token, storedOn, held })));
    const [first] = this.#unresolved.splice(0, prefix.length);
    const last = prefix.at(-1);
    if (first && last) {
      this.#context.replaceTokens(first.firstToken, last.token);
    }
    const [failure] = failures;
    if (!failure) {
      this.#producer = producer;
      return;
    }
    if (failure.reason === "sequence_conflict" && !resend) {
      // The id has ended, or the browser has repeated a request that may be stored.
      return this.#attempt(messages, stored, server, timeoutMillis);
    }
    if (failures.every((outcome) => outcome.status === "refused")) {
      this.#unresolved = [];
    }
    throw new MeridelError(
      failure.reason ?? "unavailable",
      failure.detail ?? `${server} has no outcome`,
    );
  }

  /** Fixes the id and the causal past of each message, before its first transmission. */
  async #numberMessages(
    messages: EncodedMessage[],
    server: string,
    timeoutMillis: number,
  ): Promise<Producer> {
    const current = this.#producer?.server === server ? this.#producer : undefined;
    const answer = await this.#transport.requestJson<{ producer: string; token: string }>(
      server,
      current ? "/v1/tokens/current" : "/v1/producers",
      current ? undefined : {},
      timeoutMillis,
    );
    const producer = current ?? { server, id: answer.producer, nextSequence: 1 };
    const past = [answer.token, ...this.#context.listTokens()];
    this.#unresolved = messages.map((message) => ({
      ...message,
      producer: producer.id,
      sequence: producer.nextSequence++,
      firstToken: [...past, ...(message.after ?? [])],
    }));
    return producer;
  }
}
