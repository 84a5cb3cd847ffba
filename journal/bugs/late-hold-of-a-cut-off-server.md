# A cut-off server stores a hold after its release

**Open, and a regression** of the fix in [K13](K13-late-qos1-copy.md#runs-in-flight-of-a-persistent-session). A persistent MQTT session sends a large hold over a slow link, and its server is cut off.
The client sends the hold and its release at another server. After the heal a subscriber has hold, release, hold.

`QosOrderTest.cutOffServerStoresNoHoldOfAPersistentSessionAfterItsRelease` failed in 8 of 15 runs from da384ac4 on, and in none of 3 at 273393ce. Each run has three cases.

The cause is not traced. The candidates are the timeouts that follow the path inside a site (98aa5c85), and the failover that asks the previous server (8275edd0).
