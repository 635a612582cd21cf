# Ten million apps
