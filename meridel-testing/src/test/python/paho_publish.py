"""Pipelines messages through one Paho connection and prints the payloads that it reports as sent.

Usage: paho_publish.py HOST:PORT 311|5 QOS TOPIC PAYLOAD...
"""

import sys
from typing import Any

import paho.mqtt.client as mqtt


def main() -> None:
    address, version, qos, topic, *payloads = sys.argv[1:]
    host, port = address.rsplit(":", 1)
    client = mqtt.Client(protocol=mqtt.MQTTv5 if version == "5" else mqtt.MQTTv311)
    results: list[Any] = []
    client.on_connect = lambda *_: results.extend(
        client.publish(topic, payload, int(qos)) for payload in payloads
    )
    client.connect(host, int(port))
    while not (results and all(result.is_published() for result in results)):
        if client.loop() != mqtt.MQTT_ERR_SUCCESS:
            break
    for payload, result in zip(payloads, results):
        if result.is_published():
            print(payload)
    client.disconnect()


if __name__ == "__main__":
    main()
