# One worker for each core that R sees, each with 80 MB of its own.
library(parallel)
state <- if (file.exists("state.rds")) readRDS("state.rds") else list(round = 0, total = 0)
while (state$round < 60) {
  means <- mclapply(1:8, function(part) {
    set.seed(state$round * 8 + part)
    mean(runif(1e7))
  }, mc.cores = detectCores())
  state <- list(round = state$round + 1, total = state$total + sum(unlist(means)))
  cat(state$round, format(state$total, digits = 15), "\n")
  saveRDS(state, "state.rds")
  flush(stdout())
  readLines(offer <- file(Sys.getenv("TIDEPOOL_SAFE_POINT"), raw = TRUE))
  close(offer)
}
writeLines(format(state$total, digits = 15), "answer")
