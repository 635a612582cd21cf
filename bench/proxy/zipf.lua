-- For wrk: requests for hostnames drawn with a Zipf law (s = 1). Arguments: the numbers of hostnames and apps, and the
-- workload.
local MEBIBYTE = 1048576
local requests = {}
local position = 0
local threads = 0

function setup(thread)
  threads = threads + 1
  thread:set("seed", threads)
end

function init(args)
  local hostnames, apps = tonumber(args[1]), tonumber(args[2])
  local workload = args[3]
  local line, rest, draws = "GET /", "\r\n", 400000
  if workload == "connect" then
    rest = "Connection: close\r\n\r\n"
  elseif workload == "download" then
    line = "GET /large"
  elseif workload == "upload" then
    line, rest, draws = "POST /", "Content-Length: " .. MEBIBYTE .. "\r\n\r\n" .. string.rep("x", MEBIBYTE), 100
  end
  math.randomseed(seed)
  for i = 1, draws do
    local rank = math.floor((hostnames + 1) ^ math.random()) - 1
    if (workload == "crowded" or workload == "overload") and rank % apps == apps - 1 then
      rank = 0 -- The last app is the one that downloads.
    end
    requests[i] = string.format(
      "%s HTTP/1.1\r\nHost: site-%d.app%d.example\r\nUser-Agent: wrk\r\nAccept: */*\r\n",
      line,
      rank,
      rank % apps
    ) .. rest
  end
end

function request()
  position = position % #requests + 1
  return requests[position]
end

function done(summary, latency)
  local e = summary.errors
  local failed = e.connect + e.read + e.write + e.status + e.timeout
  io.write(string.format("result %d %d %d %d\n", summary.requests, failed, summary.duration, latency:percentile(99)))
end
