"""Container images in each format, and a drill that runs jobs in them."""
