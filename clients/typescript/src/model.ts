export interface OutgoingMessage {
  subject: string;
  payload: string | Uint8Array;
  headers?: Record<string, string>;
  /** The message enters the retained state. An empty payload then deletes the subject. */
  retain?: boolean;
  /** Tokens from other apps, which the message follows. */
  after?: string[];
}

/** The message is on two disks. It is `held` while a predecessor is unreachable. */
export interface Stored {
  id: string;
  token: string;
  storedOn: string[];
  held: boolean;
}

export interface Message {
  type: "message";
  id: string;
  subject: string;
  /** A string if the payload is UTF-8. */
  payload: string | Uint8Array;
  headers?: Record<string, string>;
  site: string;
  token: string;
  /** Absent for a value of the retained state. */
  cursor?: string;
  recovered?: boolean;
  acceptedAt?: string;
  /** The publisher, in a secured cluster. */
  user?: string;
}

export interface View {
  type: "view";
  kind: "regular" | "transitional";
  id: string;
  members: string[];
  partial?: boolean;
  cursor: string;
}

export type Notice =
  | { type: "progress" | "gap" | "state" | "lost"; cursor: string }
  | { type: "waiting"; reason: string; unreachable?: true; cursor?: undefined };

export type Event = Message | View | Notice;

export type Order = "BEFORE" | "AFTER" | "EQUAL" | "CONCURRENT";

/** The retained values, in causal order. */
export interface RetainedState {
  messages: Message[];
  cursor: string;
}

/** Returns the subjects that have several values, which are concurrent. */
export function findConflicts(state: RetainedState): Map<string, Message[]> {
  const valuesBySubject = new Map<string, Message[]>();
  for (const message of state.messages) {
    valuesBySubject.set(message.subject, [
      ...(valuesBySubject.get(message.subject) ?? []),
      message,
    ]);
  }
  return new Map([...valuesBySubject].filter(([, values]) => values.length > 1));
}

export interface EncodedMessage extends Omit<OutgoingMessage, "payload"> {
  payload?: string;
  payloadBase64?: string;
}

export type ReceivedMessage = Omit<Message, "payload"> & {
  payload?: string;
  payloadBase64?: string;
};

export function encodeBase64(bytes: Uint8Array): string {
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

/** Returns a copy, since the caller may change `message` before it is sent or resent. */
export function encodeMessage(message: OutgoingMessage): EncodedMessage {
  const { subject, payload, headers, retain, after } = message;
  const fields = { subject, headers: { ...headers }, retain, after: after?.slice() };
  return typeof payload === "string"
    ? { ...fields, payload }
    : { ...fields, payloadBase64: encodeBase64(payload) };
}

export function decodeMessage({ payload, payloadBase64, ...fields }: ReceivedMessage): Message {
  return {
    ...fields,
    payload: payload ?? Uint8Array.from(atob(payloadBase64 ?? ""), (unit) => unit.charCodeAt(0)),
  };
}
