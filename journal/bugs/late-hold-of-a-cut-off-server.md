# A cut-off server stores a hold after its release

**Open, and probably a regression** of the fix in [K13](K13-late-qos1-copy.md#runs-in-flight-of-a-persistent-session). A persistent MQTT session sends a large hold over a slow link, and its server is cut off.
The client sends the hold and its release at another server. After the heal a subscriber has hold, release, hold.

`QosOrderTest.cutOffServerStoresNoHoldOfAPersistentSessionAfterItsRelease` failed in 8 of 15 runs from da384ac4 on, and in none of 3 at 273393ce. Each run has three cases.

The cause is not traced. It passed two runs each at 5c06ff3c, 8275edd0, 15abf661 and 28b859f2, and one at 6e1c3744. That proves little, since all parallel runs that directly followed
a compilation passed, also at commits that fail. For the same reason the three runs at 273393ce may have missed an older fault. A bisection needs about ten runs of each commit.
The first candidates are the timeouts that follow the path inside a site (98aa5c85), and the failover that asks the previous server (8275edd0).
