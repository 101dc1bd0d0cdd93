"""Jobs' inputs, software and data on this host: fetching, caching and checking them."""
