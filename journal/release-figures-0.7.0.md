# The release figures of 0.7.0

Each series had an idle 32-core VM, an AMD EPYC with 128 GiB. Its host had other tenants: *waited* is how long the VM's cores waited for the host's, added over all cores.
Times are in seconds, and three figures with slashes are p50 / p99 / max. The container fleet and a lost site were measured [on many machines](where-the-time-goes.md).

## Against 0.6.1 and the first working version

`bin/headline`: 100 deaths among 600 processes. A build of 0.7.0 (242d9d54), 0.6.1 (d1b20f3f) and 5232892 took turns as shown, each measured by its own drill. Only 5232892 reaches the store over plain HTTP.
No run broke a promise, sealed a healthy box or lost a claim to a race, and every sample came back. 0.7.0 and 0.6.1 failed no bystander's request.

| build | seed | dark | failed of 260,000 | bucket requests, median second | cold start | a new edge serves | agent with its guard: MB; % of a core | waited |
|---|---|---|---|---|---|---|---|---|
| 0.7.0 | 869763894 | 6.97 / **7.89** / 14.83 | 260 | **561** | **20.4** | **3.6** | **137**; 2.6 | 56, with the next |
| 0.6.1 | 360183995 | 7.24 / 8.70 / 16.21 | 486 | 697 | 26.0 | 3.1 | 138; 2.5 | |
| 5232892 | 709942060 | 7.97 / 9.10 / 16.33 | 4,064 | 659 | 80.9 | 4.7 | 98; 1.3 | 29 |
| 0.7.0 | 568811095 | 6.99 / **8.10** / 13.76 | 235 | **570** | **25.8** | **3.0** | **138**; 2.6 | 197, with the next |
| 0.6.1 | 2063987 | 7.20 / 8.18 / 15.05 | 260 | 669 | 26.2 | 3.1 | 138; 2.5 | |
| 5232892 | 439935532 | 7.96 / 8.97 / 16.80 | 4,091 | 664 | 81.0 | 4.7 | 98; 1.2 | 3 |
| 0.7.0 | 296453529 | 6.95 / **7.97** / 14.71 | 328 | **566** | **21.0** | **20.3** | **137**; 2.5 | 611, with the next |
| 0.6.1 | 499531103 | 7.18 / 8.32 / 14.13 | 219 | 690 | 23.8 | 2.6 | 138; 2.4 | |
| 5232892 | 450414850 | 7.78 / 8.95 / 17.00 | 1,719 | 660 | 81.2 | 4.9 | 98; 1.2 | 2 |

Between the medians, the p99 is 0.35 s below 0.6.1's, and 0.99 s below the first version's. **Every run misses the target of 7.7 s,** and is slower than [0.6.0's 7.69 to 7.74 s](release-figures-0.6.0.md) on another VM.

- The host was busy in the second and third rounds. The waits were not kept apart for the two builds.
- **In the third round a new edge of 0.7.0 took 20.3 s to serve.** The host may be the cause, but the logs were not kept, so it was not traced.
- The longest dark times are about two leases. [An heir that dies too](one-pace.md#the-result) does that in the simulator; these were not traced.

## Suspensions, logs, exec and dialling out

`python3 -m bench.NAME --apps N` at 92297406, once at each size. They ran side by side on four cores each, and waited 1 s. All passed their checks. Pairs are the median and the longest.

| name | | 40,000 apps | 1,000,000 |
|---|---|---|---|
| `suspensions` | Suspending through the API | 0.70; 1.05 | 0.66; 1.01 |
| | Resuming | 0.51; 0.81 | 0.53; 0.85 |
| | `apps suspend` | 2.48; 3.62 | 2.48; 2.85 |
| | `apps resume` | 2.29; 2.70 | 2.14; 2.74 |
| | `status --strict` | 1.46; 1.57 | 1.49; 2.03 |
| | `GET /v1/fleet` | 0.28; 0.73 | 0.30; 0.59 |
| `logs` | From the app's write to `apps logs -f` | 0.014; 0.029 | 0.014; 0.033 |
| | `GET logs?last=100` | 0.20; 0.29 | 0.19; 0.32 |
| | `apps logs` | 1.13; 1.24 | 1.10; 1.12 |
| `execs` | An empty command through the API | 0.108; 0.194 | 0.107; 0.189 |
| | 256 MiB of output | 1.87; 2.05 | 1.80; 1.92 |
| | `apps exec` | 0.89; 1.18 | 0.88; 0.99 |
| `dial_out` | A request's CPU, dialling over listening; with `--swap` | 1.024; 1.015, each ± 0.017 | |
| | Longest dark time if the box listens; dials out | 6.98; 7.40 | |

The empty command is slower than [an earlier build's 86 ms](exec.md#figures), which had more cores. Why was not traced.

## A request through the edge

`CORES=4 bench/proxy/run 40000 small` had the edges of 92297406 and 0.6.1 take turns on one core, for nine rounds of 4 s, before boxes of 0.6.1. It waited under 1 s, and no request failed.
For each second of CPU, 0.7.0 served a median of 26,855 requests (24,192 to 28,942), and 0.6.1 served 26,285 (24,693 to 28,838). The difference is within the noise. A box's cost was not compared.

## Not run

The container fleet on one VM, so [its failed run](honest-container-fleet.md#a-later-run-that-failed) is still the last there. Nor were witnessed deaths run again.
A first run of `bench/proxy/run` did not start, for want of wrk.
