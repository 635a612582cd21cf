-- For wrk: GETs of hostnames drawn with a Zipf law (s = 1). Arguments: the number of hostnames, and of apps.
local DRAWS = 400000
local requests = {}
local position = 0
local threads = 0

function setup(thread)
  threads = threads + 1
  thread:set("seed", threads)
end

function init(args)
  local hostnames, apps = tonumber(args[1]), tonumber(args[2])
  math.randomseed(seed)
  for i = 1, DRAWS do
    local rank = math.floor((hostnames + 1) ^ math.random()) - 1
    requests[i] = string.format(
      "GET / HTTP/1.1\r\nHost: site-%d.app%d.example\r\nUser-Agent: wrk\r\nAccept: */*\r\n\r\n",
      rank,
      rank % apps
    )
  end
end

function request()
  position = position % DRAWS + 1
  return requests[position]
end

function done(summary, latency)
  local e = summary.errors
  local failed = e.connect + e.read + e.write + e.status + e.timeout
  io.write(string.format("result %d %d %d %d\n", summary.requests, failed, summary.duration, latency:percentile(99)))
end
