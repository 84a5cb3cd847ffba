"""Keeps a persistent Paho session, and moves to the next server whenever a connection ends.

It subscribes once, publishes each TOPIC=PAYLOAD once, and prints what happens. The payload
"oversized" is padded beyond the default limit. The in-flight window is 1, so that a later message
is first sent after a reconnect, without DUP.

Usage: paho_session.py HOST:PORT[,HOST:PORT...] 311|5 QOS CLIENT_ID FILTER [TOPIC=PAYLOAD...]
"""

import itertools
import sys
import time
from typing import Any

import paho.mqtt.client as mqtt


def main() -> None:
    addresses, version, qos, client_id, topic_filter, *messages = sys.argv[1:]
    options: dict[str, Any] = {"keepalive": 2}
    if version == "5":
        client = mqtt.Client(client_id, protocol=mqtt.MQTTv5)
        properties = mqtt.Properties(mqtt.CONNECT >> 4)
        properties.SessionExpiryInterval = 3600
        options.update(clean_start=False, properties=properties)
    else:
        client = mqtt.Client(client_id, clean_session=False)
    client.max_inflight_messages_set(1)
    payloads_by_id: dict[int, str] = {}

    def start_session(_client: Any, _data: Any, _flags: Any, code: Any, *_: Any) -> None:
        if code == 0:
            client.on_connect = None
            client.subscribe(topic_filter, int(qos))
            for topic, payload in (message.split("=") for message in messages):
                padded = payload.ljust((1 << 20) + 1) if payload == "oversized" else payload
                result = client.publish(topic, padded, int(qos))
                payloads_by_id[result.mid] = payload

    client.on_connect = start_session
    client.on_subscribe = lambda *_: print("Subscribed", flush=True)
    client.on_publish = lambda _, __, mid: print("published", payloads_by_id[mid], flush=True)
    client.on_message = lambda _, __, message: print(">", message.payload.decode(), flush=True)
    for address in itertools.cycle(addresses.split(",")):
        host, port = address.rsplit(":", 1)
        try:
            client.connect(host, int(port), **options)
            while client.loop(0.1) == mqtt.MQTT_ERR_SUCCESS:
                pass
        except OSError:
            pass
        print("disconnected", flush=True)
        time.sleep(0.1)


if __name__ == "__main__":
    main()
