package io.meridel.audit.check;

/** The checks, each with the unit that it counts. */
enum Check {
  RECORDS("every server has one complete record", "servers"),
  COVERAGE("every client worked, and healthy servers answered", "conditions"),
  P1("an acknowledgement names two reachable servers", "acknowledgements"),
  P2("an acknowledged message is in every final log", "copies"),
  P3("no delivery precedes a causal predecessor", "deliveries"),
  P4_ONCE("no subscription gets a message twice", "deliveries"),
  P4_ORDER("a replay has the order of live delivery", "deliveries"),
  P4_COUNT("deliveredCount never decreases", "samples"),
  P5("no delivery skips a causal predecessor", "deliveries"),
  P6("p99 is under 1 s between connected servers", "server intervals"),
  P7("every subscription ends with the same set, in time", "messages"),
  P8("every server has what is reported stable", "comparisons"),
  P9_REFUSAL("a refused message is never delivered", "refusals"),
  P9_BUDGET("the log fits its budget, and trims only when it must", "samples"),
  P10("an isolated group accepts and delivers", "messages"),
  P11("messages arrive without a link to their origin", "deliveries"),
  P12("servers that move together deliver the same set", "transitions"),
  VIEWS("views agree, and each has its transitional view", "conditions"),
  SENDING_VIEW("only deliveries outside it are marked recovered", "deliveries"),
  MEMBERSHIP("the view becomes the component", "samples"),
  GROUPS("a group lists the apps of the component", "samples"),
  TOKENS("token comparisons agree with causal order", "comparisons"),
  SESSIONS("a subscription ends only for a documented cause", "subscriptions"),
  CONTENT("subjects and payloads arrive as they were sent", "deliveries"),

  FILTERS("a durable subscription refuses other filters", "attachments"),
  RETIREMENT("a durable subscription outlasts its retired server", "subscriptions"),
  QUIET("a filtered cursor advances without matches", "conditions"),
  MQTT_RESUME("a persistent session resumes at any server", "connections"),
  TAKEOVER("a move ends the client's previous connection", "moves"),
  WILLS("a client that has moved has no will published", "moves"),
  HELD("a send after an unreachable token is stored as held", "producers"),
  OVERLOAD("a flood does not stop a producer below its share", "messages"),
  STATE("a retained state is the result of its messages", "conditions"),
  STATE_AGE("a healthy server has a current retained state", "conditions"),
  ROSTER("an added server joins all views, and leaves when retired", "conditions");

  final String description;
  final String unit;

  Check(String description, String unit) {
    this.description = description;
    this.unit = unit;
  }
}
