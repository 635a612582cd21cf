#!/bin/sh
# A CGI script for busybox's web server. POST adds a row to a SQLite database, and every reply counts the rows.

[ "$REQUEST_METHOD" != POST ] || sign="insert into guests values (datetime());"
if count=$(sqlite3 -bail -cmd '.timeout 10000' /data/guests.db \
  "create table if not exists guests (at); $sign select count(*) from guests"); then
  printf 'Content-Type: application/json\r\n\r\n{"app":"%s","box":"%s","generation":%s,"guests":%s}\n' \
    "$LAMPLIGHTER_APP" "$LAMPLIGHTER_BOX" "$LAMPLIGHTER_GENERATION" "$count"
else
  printf 'Status: 500 Internal Server Error\r\n\r\n'
fi
