# mqtt-16: subscribers that stopped reading exhausted the host's TCP memory

## Symptom

Found by an independent tester of MQTT, a model. Each kept about 4 MB in the kernel. With 3,000 of them the server accepted no connection.

## Cause

Nothing bounded a client socket's unsent bytes.

## Fix

`TCP_NOTSENT_LOWAT` is 128 KiB on every client socket, which leaves the window alone. The bytes then stay in the server, where native
connections had no total. `UnsentLimiter` charges them to one buffer. While that is full, reads of history wait, and a connection that takes
nothing for 1 s is closed.

## Cost

More writes to a fast client's socket.

## Tests

`ClientMemoryTest.stalledConnectionsKeepLittleInTheKernelAndInTheServer`.
