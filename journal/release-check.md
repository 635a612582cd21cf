# The release check of 0.4.0

Commit dae302d, from fresh clones, on a 32-core VM that was also running the audit (load average 30 to 190). Nothing failed, and
nothing was run twice. The timings show that things work, and are no benchmark.

## The documented commands

The commands were taken from the pages' code blocks and tables, and each fleet had a loopback of its own. All 162 steps gave the expected
result. Placeholders, temporary folders and remote addresses were replaced by local ones, and waits were added after starting a server.

| page | what ran |
|---|---|
| README | `up`, the failover after `kill -9` and after `kill -STOP`, the status page, Ctrl-C |
| Operating, reference, witnesses, the edge | Every operator's command, most also with `--json`; `recover`; the admin port |
| Apps, the SQLite example, the library | The counter as a command and through its driver, the state API, a note written and read, the embedded box |
| TLS | Caddy, nginx and HAProxy, each with a verified certificate |
| Buckets, the store | `init` and `doctor` on MinIO; the AWS CLI, faults and the load generator; 26,141 writes survived 50 SIGKILLs |
| Deploying | `bin/release`, the install up to `systemctl`, and `systemd-analyze verify` |
| Contributing | Both single tests, `spotless:apply` (no change), `bin/test -pl store -am` |
| Simulator, models | `replay 17` twice with one trace, `scenario`, `models/check` plain and with a safeguard off. Also `--large`, which held. |
| Drills | `smoke`, `check`, `summarise.py` and the script |
| Made smaller | A campaign of 200 seeds; `at-once` with `smoke` on both releases; `bench.machines` with 4 boxes and no death; one round of `bench/proxy/run … connect`; the sample scenario with 24 boxes |

In that last drill, 10 of the 24 boxes died within 20 s, under a lease of 8 s. No promise was broken, and dark time was 13.8 s at p99 and 24.0 s at
most. The three slow hostnames that were looked at had lost their heir too.

| not run | why |
|---|---|
| Amazon S3, public certificates, `systemctl enable`, drills on several machines | They need a cloud, public DNS, a running systemd or more machines. |
| `.ci/run`, all of `bin/test` and `mvn verify`, the audit, `bin/headline` and other 600-box drills, long campaigns, `simulate planted`, `deploy/vm-check/run`, the proxies at a million hostnames | Too big to run beside other work. |
| `bench/servers/compare.py` | gunicorn, uWSGI and PHP were not installed. |

## The reproductions of reported faults

All 25 passed, two at a time.

## The upgrade from 0.3.0

| `bench.upgrade` | requests | failed | slowest |
|---|---|---|---|
| `--edges first` | 26,358 | 0 | 1.6 s |
| `--edges between` | 26,484 | 0 | 1.2 s |
| `--edges last` | 26,765 | 0 | 1.3 s |
| `--witness` | 27,999 | 0 | 0.5 s |

## Data stored by 0.1.0

Release 0.1.0 (4bc8481) made a store's directory and a bucket: 2,593 hostnames in 64 slots, with a wildcard and an exact name under it,
293 hostnames with committed counts, ten removed hostnames, a deleted app and a changed setting. Everything was stopped, and opened with 0.4.0.

- The export, every binding and the setting were unchanged.
- Every hostname answered with its app and count, at a higher generation.
- Removed hostnames gave 404, and came back with their counts. The deleted app started from 0.
- A killed agent's hostname was served again after 1.0 s, and a frozen one's after 6.7 s. Every count was right after both.
- The format rose to 2, and 0.1.0 then refused the bucket.

## What went wrong

- **One reproduction failed in a rehearsal** at 0c0ccb8, with 34 answers lost. The fault was the rehearsal's. Two fleets had separate network namespaces and one
  process table, and their boxes had the same name, bucket and endpoint. So one box took the other's apps for its own leftovers, and killed them.
  Each fleet then got its own process table, and [the docs](../docs/apps.md#how-it-finds-an-apps-processes) state the condition.
- **On a machine with only loopback**, every command that uses the bucket prints a warning from Netty about a missing hardware address. It is harmless, and is not mended.
- **Just after `recover`**, `status` showed no dark hostname while its table of pools still counted 0 slots (seen at 665a555). Both were right: the first is from the bindings, and the table from beats that were a second old.
