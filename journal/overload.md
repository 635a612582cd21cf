# Recoveries that collapse

## Problem

The simulator charges nothing for CPU or connections. The first drills of 600 boxes on 8-core machines showed two loops
that kept themselves going, neither of which it could see.

## Resends that bury a slow store

A starved store answered slowly. Each pending call added a copy every second, each on a new connection, and claims kept
starting on schedule. The boxes' protocol threads took six of eight cores, much of it in the kernel, and a cold start had not
finished after three minutes.

Copies of anything but a beat now back off to 2.5 s, and the heirs of an epoch share 256 claims under way (231b13b). The same
cold start then took 32 s.

**A wrong guess.** The share was first by a box's part of all slots, which is two claims at a time. A box that comes back
empty inherits a whole box's slots, and the p99 after an agent crash rose to 2.1 s. It is now by the box's part of the move (7c8023d).

## Handshakes that cause handshakes

Each request that found no idle connection dialled its own. The requests released after an outage started thousands of TLS
handshakes, whose delay made later requests dial too. After a 16 s outage, reads kept failing for more than 20 s, with
10 healthy boxes sealed.

Requests now queue for a connection. Dials start two at a time and double up to 16 (8499e60). After a 14 s outage reads then stopped
failing within about 5 s, and nobody was sealed. Both runs were on one 8-core machine, and the second also had fewer processes.

## Copies that hang

At 3,000 boxes a 7 s outage made reads wait, though the simulator showed no lapse. We first blamed the throttle. On separate machines, the
store's descriptors told another story: 3,400 when quiet, 13,800 after 3 s of silence, and its cap of 16,384 from 4 s on. A box sent a copy
of its beat every 0.7 s, and each hung for 9.5 s. After the outage, new beats found no free connection.

Closing the oldest copy would starve a node whose store is only slow. `Copies` keeps the first and the latest, so a box holds four connections
in an outage instead of about 18.

## What still gives

Holding 2,000 requests a second for 9 s takes 18,000 connections. With 20,000 descriptors a process, three edges hold 10,000
and the drill 7,000, so the rest fail. At 400 a second, a 15 s outage failed no read.
