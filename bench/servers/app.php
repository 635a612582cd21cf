<?php
// The app of app.py, for PHP's own server.
$path = $_SERVER['REQUEST_URI'];
if (str_starts_with($path, '/deny')) {
    http_response_code(401);
    exit('denied');
}
if (str_starts_with($path, '/slow')) {
    usleep(10000);
}
echo $path, ' ', strlen(file_get_contents('php://input'));
