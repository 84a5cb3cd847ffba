# sim-1: a group member of a new server stayed invisible

## Symptom

Found by the simulator, in seed 311039 with `--operations`. One server never listed an app that had joined a group at a new server.

## Cause

A server publishes its joins before `roster add`. A checkpoint kept only the joins of the roster's members, so a server that restarted from one
before the addition forgot them for good.

## Fix

A checkpoint leaves out only the joins of retired servers.

## Cost

The joins of a server that is never added stay in the checkpoints.

## Tests

`NewServerGroupScenarioTest`, which fails without the fix.
