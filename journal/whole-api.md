# A call for every command

## The problem

A control panel could add and remove hostnames, and nothing else. It had one token, and two sign-ups that named the same app both succeeded.

## Design

| choice | instead of | why |
|---|---|---|
| Commands and calls share `node.operations`, for checks and JSON, and the operator classes beneath | Running the command's own class inside the edge | That needs a thread for each call, gives each its own catalog writer, and puts `@FILE` and `--endpoint` one mistake away from a caller. |
| A written OpenAPI document | One derived from the code | Answers are built as trees, so there are no types to derive it from. Three tests hold it: to the routes and their scopes, to the commands, and to every answer that a generated client gets. |
| Pages in the catalog's order, with the next name as the token | Alphabetical pages | Names are hashed over 256 objects, so each alphabetical page would read them all. |
| One read of the fleet at a time, shared by those who wait | One for each caller | A polling dashboard would multiply the bucket's load and the edge's memory. |
| Unknown parameters and unwanted bodies are refused | Ignoring them | `?dry_run=true`, where the body was meant, would have imported. |

A token with no scope has them all, so a token from 0.5.0 gains the fleet's calls. The changelog says how to narrow it.

## Figures

`python3 -m bench.api`, with 3 boxes, the reference latency, and a load of 27 to 41 from other work on 32 cores. One run each; seconds, as p50 and p99. The two reports were asked three times.

| | 40,000 apps | 1,000,000 |
|---|---|---|
| A page of 10,000 apps | 0.59, 0.64 | 0.27, 0.42 |
| A page of 10,000 hostnames | 0.72, 0.78 | 0.37, 0.87 |
| `GET /v1/fleet` | 0.67, 0.71 | 1.29, 1.42 |
| `GET /v1/boxes` | 0.27, 0.36 | 1.47, 1.57 |
| `GET /v1/apps/NAME` | 0.21, 0.49 | 0.22, 0.47 |
| `PATCH /v1/apps/NAME` | 0.93, 1.48 at 200 a second | 0.56, 1.04 at 50 |
| `POST /v1/apps` with a secret | **8.58, 11.18** at 200 a second | **1.76, 2.54** at 50 |
| The edge's peak memory | 377 MiB | 779 MiB |

- `GET /v1/boxes` first read and sorted every hostname, as the command does. At a million that took 5.3 s, on the thread that commits sign-ups, and the edge peaked at 957 MiB. It now counts from the edge's own routes, on another thread.
- Creation with a definition first passed through the catalog's writer four times, and took 3.42 and 4.70 at 50 a second with 40,000 apps. With two passes it takes 1.33 and 1.71.
- At 200 a second it misses its target of 1.5 s by far. Sealing was the first guess, and wrong: with no secret it took 8.55 and 10.30. The cause was [the catalog's pages](ten-million-apps.md#pages).

## A deploy's wait

`python3 -m bench.deploys` makes 100 deploys under 100 requests a second, and takes the slowest request of each.

| | load | requests; failed | added wait p50, p99, most | whole deploy p50 |
|---|---|---|---|---|
| A process, less its own start of 0.36 s | 38 to 58 | 16,032; 0 | 59, 136, 194 ms | 1.1 s |
| A busybox container under runc, with its start | 26 to 35 | 11,280; 0 | 86, 143, 182 ms | 0.6 s |

No request got an older version after its deploy was confirmed. Both apps stop at once on SIGTERM and have only quick requests. One that is slow to stop adds that time.
