# Overload on a disk

Five servers on one ext4 disk, offered 300,000 msg/s, once passed 52,000. Two causes were found.

- A server that falls 3 s behind leaves the view, so all its streams become backlog. On a busy disk its backlog window fell to
  1 MiB, which is less than the streams' growth. The window's minimum now follows that growth.
- The log deleted about half of its freed segments instead of reusing them, and the discards took the disk's time.
