# shellcheck shell=bash disable=SC2154 # bench/proxy/run sets dir, threads and apps.
# Configures each peer to do an edge's work: route by Host, set X-Forwarded-* and Lamplighter-Route, and keep
# connections to the boxes open over mutual TLS 1.3. Each line of $dir/routes is APP ADDRESS ENVELOPE.

hostnames_of() {
  awk -F, -v app="$1" '$2 == app { print $1 }' "$dir/hostnames.csv"
}

nginx_basics() {
  cat <<EOF
daemon off;
pid $dir/nginx-$1.pid;
error_log stderr;
worker_processes $threads;
events { worker_connections 16384; }
http {
  access_log off;
  client_body_temp_path $dir; proxy_temp_path $dir; fastcgi_temp_path $dir; uwsgi_temp_path $dir; scgi_temp_path $dir;
  keepalive_requests 1000000000;
  client_max_body_size 0;
  proxy_request_buffering off;
  proxy_max_temp_file_size 0;
  proxy_buffer_size 64k;
  proxy_buffers 4 64k;
  client_body_buffer_size 64k;
EOF
}

# nginx_config PORT ROUTES
nginx_config() {
  local app address envelope
  cat <<EOF
$(nginx_basics "$1")
  map_hash_max_size 4194304;
  map_hash_bucket_size 256;
  map \$host \$app {
$(awk -F, 'NR > 1 { print $1, $2 ";" }' "$dir/hostnames.csv")
  }
  map \$app \$box {
$(while read -r app address envelope; do echo "$app box${address#*:};"; done <"$2")
  }
  map \$app \$envelope {
$(while read -r app address envelope; do echo "$app \"$envelope\";"; done <"$2")
  }
$(cut -d' ' -f2 "$2" | sort -u | while read -r address; do
    echo "upstream box${address#*:} { server $address; keepalive 256; keepalive_requests 1000000000; }"
  done)
  server {
    listen 127.0.0.1:$1 reuseport;
    location / {
      proxy_pass https://\$box;
      proxy_http_version 1.1;
      proxy_ssl_protocols TLSv1.3;
      proxy_ssl_certificate $dir/peer.crt;
      proxy_ssl_certificate_key $dir/peer.key;
      proxy_set_header Connection "";
      proxy_set_header Host \$http_host;
      proxy_set_header X-Forwarded-For \$remote_addr;
      proxy_set_header X-Forwarded-Host \$http_host;
      proxy_set_header X-Forwarded-Proto http;
      proxy_set_header Lamplighter-Route \$envelope;
    }
  }
}
EOF
}

# nginx_box_config PORT APP_PORT
nginx_box_config() {
  cat <<EOF
$(nginx_basics "$1")
  upstream app { server 127.0.0.1:$2; keepalive 256; keepalive_requests 1000000000; }
  server {
    listen 127.0.0.1:$1 ssl reuseport;
    ssl_protocols TLSv1.3;
    ssl_certificate $dir/peer.crt;
    ssl_certificate_key $dir/peer.key;
    ssl_verify_client optional_no_ca;
    location / {
      proxy_pass http://app;
      proxy_http_version 1.1;
      proxy_set_header Connection "";
      proxy_set_header Host \$http_host;
      proxy_set_header Lamplighter-Route "";
    }
  }
}
EOF
}

haproxy_basics() {
  cat <<EOF
global
  nbthread $threads
  maxconn 4000
defaults
  mode http
  http-reuse always
  timeout connect 5s
  timeout client 150s
  timeout server 60s
EOF
}

haproxy_config() {
  awk -F, 'NR > 1 { print $1, $2 }' "$dir/hostnames.csv" >"$dir/apps.map"
  awk '{ sub(/.*:/, "", $2); print $1, "box" $2 }' "$dir/routes" >"$dir/boxes.map"
  cut -d' ' -f1,3- "$dir/routes" >"$dir/envelopes.map"
  cat <<EOF
$(haproxy_basics)
frontend visitors
  bind 127.0.0.1:$1
  http-request set-var(txn.app) req.hdr(host),lower,map($dir/apps.map)
  http-request set-header X-Forwarded-For %[src]
  http-request set-header X-Forwarded-Host %[req.hdr(host)]
  http-request set-header X-Forwarded-Proto http
  http-request set-header Lamplighter-Route %[var(txn.app),map($dir/envelopes.map)]
  use_backend %[var(txn.app),map($dir/boxes.map)]
$(cut -d' ' -f2 "$dir/routes" | sort -u | while read -r address; do
    printf 'backend box%s\n  server box %s ssl verify none crt %s\n' "${address#*:}" "$address" "$dir/peer.pem"
  done)
EOF
}

haproxy_box_config() {
  cat <<EOF
$(haproxy_basics)
listen box
  bind 127.0.0.1:$1 ssl crt $dir/peer.pem ca-file $dir/peer.crt verify required
  http-request del-header Lamplighter-Route
  server app 127.0.0.1:$2
EOF
}

caddy_config() {
  local app address envelope
  while read -r app address envelope; do
    hostnames_of "$app" | jq -Rn --arg address "$address" --arg envelope "$envelope" --arg dir "$dir" '{
      match: [{host: [inputs]}], terminal: true,
      handle: [{handler: "reverse_proxy", upstreams: [{dial: $address}],
        headers: {request: {set: {"Lamplighter-Route": [$envelope]}}},
        transport: {protocol: "http", versions: ["1.1"], compression: false, keep_alive: {max_idle_conns_per_host: 256},
          tls: {insecure_skip_verify: true, client_certificate_file: "\($dir)/peer.crt",
            client_certificate_key_file: "\($dir)/peer.key"}}}]}'
  done <"$dir/routes" | jq -sc --arg listen "127.0.0.1:$1" '{
    admin: {disabled: true, config: {persist: false}},
    apps: {http: {servers: {bench: {listen: [$listen], automatic_https: {disable: true}, routes: .}}}}}'
}

# A router for each hostname, as Traefik's providers make them. It tries them one by one.
traefik_config() {
  traefik_suffix_config | jq --rawfile csv "$dir/hostnames.csv" '.http.routers = (
    $csv | split("\n")[1:-1] | map(split(",") |
      {key: (.[0] | split(".")[0]), value: {rule: "Host(`\(.[0])`)", service: .[1], middlewares: [.[1]]}}) | from_entries)'
}

# Traefik at its best: a router for each app, matched by suffix, so that it looks no hostname up at all.
traefik_suffix_config() {
  jq -Rn --arg dir "$dir" '[inputs | split(" ") | {app: .[0], address: .[1], envelope: (.[2:] | join(" "))}] | {http: {
    routers: map({(.app): {rule: "HostRegexp(`\\.\(.app)\\.example$`)", service: .app, middlewares: [.app]}}) | add,
    middlewares: map({(.app): {headers: {customRequestHeaders: {"Lamplighter-Route": .envelope}}}}) | add,
    services: map({(.app): {loadBalancer: {serversTransport: "boxes", servers: [{url: "https://\(.address)"}]}}}) | add,
    serversTransports: {boxes: {insecureSkipVerify: true, disableHTTP2: true, maxIdleConnsPerHost: 256,
      certificates: [{certFile: "\($dir)/peer.crt", keyFile: "\($dir)/peer.key"}]}}}}' "$dir/routes"
}
