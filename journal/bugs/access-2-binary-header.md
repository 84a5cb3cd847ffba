# access-2: A binary header broke every MQTT 5 subscriber

**Found by** an independent tester of access, a model.

**How it showed.** A native message with a header of 30,000 invalid bytes became a malformed PUBLISH at every redelivery.

**Cause.** Decoding puts 3 bytes for each invalid one, and the encoder writes a length modulo 65,536.

**Fix.** Servers refuse headers that are not UTF-8. For stored ones, a string that does not fit gets `?` for each invalid byte. A token or cursor that does not fit is left out.

**Cost.** A client that sent binary headers against the wire format now gets `invalid_message`.

**Test.** `MqttSubscribeTest.storedHeaderThatIsNotUtf8FitsItsProperty`.
