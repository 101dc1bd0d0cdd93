#: debian = ["ffmpeg"]
#: cores = 2
#: ignore = ["stderr"]  # addresses and speeds
ffmpeg -f lavfi -i mandelbrot -f lavfi -i sine -t 30 -threads 2 film.mp4
