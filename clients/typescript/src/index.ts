export { Client, type ClientOptions, type SubscriptionOptions } from "./client.js";
export { MeridelError, OutcomeUnknownError, RefusedError } from "./errors.js";
export {
  type Event,
  findConflicts,
  type Message,
  type Notice,
  type Order,
  type OutgoingMessage,
  type RetainedState,
  type Stored,
  type View,
} from "./model.js";
export type { Subscription } from "./subscription.js";
