# Bootstraps the slope of a regression, and offers a safe point after each round.
safe_point <- function() {
  flush(stdout())
  path <- Sys.getenv("TIDEPOOL_SAFE_POINT")
  if (nzchar(path)) suppressWarnings(readLines(path))
}

set.seed(1)
slopes <- c()
if (file.exists("state.RData")) load("state.RData") # with the generator's state
while (length(slopes) < 60000) {
  slopes <- c(slopes, replicate(500, coef(lm(dist ~ speed, cars[sample(50, replace = TRUE), ]))[[2]]))
  cat(length(slopes), mean(slopes), "\n")
  save(slopes, .Random.seed, file = "state.RData")
  safe_point()
}
cat(quantile(slopes, c(0.025, 0.975)), "\n", file = "interval.txt")
