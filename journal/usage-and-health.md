# Each app's usage and health, and the access log

**Problem.** A trial of 0.6.1 as a hosting platform found nothing to bill or graph for each app, and no way to alert on an app that returns 500s.
A [first form](logs-and-usage.md) was built in f4db03ba and never shipped. It had records and the access log, but no status codes, response times, volumes or metrics.
That page has the reasons for records that are differences, and for files that go by their names. They stand.

## Who counts replies

| option | for | against |
|---|---|---|
| The edge | It sees what visitors get, refusals too. | Its threads would share a table of every app, and each app would have series at every edge. It knows no CPU or memory. |
| **The box** | One thread, so no lock. It has the rest of the usage, and one set of series for each app. | A request that no app saw is not in the app's series. `lamplighter_app_failing` and the edge's refusals have those, and the access log names their app. |

Both were weighed on paper. For the same reason there is no command or API call: a bill needs the records of boxes that are gone, which only a collector has.

## The bound on metrics

A million apps with 21 series each would be 21 million. So a box lists `--metrics-apps` apps, and adds up the rest under an empty name.

| option | against |
|---|---|
| Every app that is awake | 150,000 are awake in the dense fleet, and nothing bounds that. |
| The busiest, chosen at each scrape | A small app that fails is hidden. The rest's counter falls when an app leaves it, and the box must keep totals for all. |
| **Places, given at the end of each round** | An app's first round on a box shows in no `rate`. |

Each round's counts go to the app's series or to the rest's, so no counter falls and the table has a fixed size. A 5xx weighs as much as a million requests.
A listed app keeps 0.9 of its weight in each round, and a newcomer has only that round's, so equals do not swap. A place that is unused for five minutes is freed.

By default a box has at most 1,071 series, and a fleet of 3,000 boxes 3.2 million, or 63,000 with `--metrics-apps 0`. That bounds one scrape. Prometheus also keeps the series of apps that have left, for its retention.

## What changed in the records

- **Runs are counted from `WatchedRun`,** and not by wrapping the starter. An early run then costs nothing unless it is adopted, and the fetch of an image is not awake time.
- **A run's last CPU comes in its `Ending`.** The first form sent a new kind of message, which an older agent could not read.
- **A mark names its run,** by the time of its launch, so that no later run can count on from it. A run that 0.6.1 hands over has no mark, and is counted from its first reading.
- **Records are written only at a round's end.** The first form also wrote at each run's end, which in a storm of wakes is an `fsync` every 20 ms.
- **A box whose apps all sleep has no timer, and no writer thread.**
- **A volume's size is a reading, and no difference.** No box has a volume open for as long as its app sleeps, so byte-seconds would be too low. An import or restore shows at the next wake.

A wrong guess: that ten timers of a second make ten seconds. With 17,000 apps awake on a starved box they took 13.5 s, which a crash would have lost. A round now ends by the clock.

[K80](bugs/K80-box-bills-without-its-lease.md) was tested again. With its rule taken out, two tests of `UsageMeterTest` fail. `UsageIT` pauses a real agent past its lease.

## The access log's cost

The first form queued an object for each request, and its writer took 5.9 µs to format one. That is over a tenth of a request at an idle edge.
Now each proxy thread formats into a buffer of its own, which the writer takes ten times a second.

Proxies that take turns differed by 20% from round to round, on 32 cores at a load of 100 to 190. So two ran at once on one core, and each figure is the median ratio of 10 to 16 rounds:
`TOGETHER=1 BASE=CHECKOUT PROXIES="edge edge-base" CORES=4 bench/proxy/run 40000 small`, with `LAMPLIGHTER_ACCESS_LOG` set or not. Single rounds still spread by 10% either way.

| CPU for each request, against the commit before this work | |
|---|---|
| An edge with no access log | +1.4% |
| With it, as in acef7174 | +10% |
| With the hostname and client that the proxy had already, and writes every 100 ms in place of 50 (0de4a125) | +7.5% |
| With the time formatted once a second, and ASCII left as it is (2f8cd7cb) | +6.5% |
| A box before a Node app: two runs of the workload `box` at once, 13 rounds | +0.8% |

So the access log itself costs about 5%, at the limit that was set. A quarter of that is the writer's system calls. The later steps are within the noise.

## Many apps

One box with the demo app held every app, behind one edge. `wrk` sent Zipf requests for 60 s, on the same busy machine. The access log was a pipe that nobody read until the end.

| apps | woken | requests at the edge; in the access log; in the records | apps' series | a scrape |
|---|---|---|---|---|
| 40,000 | 17,245 | 87,277; 87,277; 87,274 | 1,021 | 117 kB |
| 1,000,000 | 22,880 | 52,717; 52,717; 52,717 | 1,021 | 117 kB |

`wrk` hangs up on 32 open requests when it ends, and those that have not reached their app are in no record. No record's id came twice.

With 17,775 apps awake on that box, usage had 9% of the traffic thread's samples in Java, and the box's own survey of its apps 25%. Counting requests had 0.9%.
The rest is sampling and records, which grow with the apps that are awake: a dense box has 150.
