# Bootstraps the slope of a regression.
set.seed(1)
slopes <- c()
while (length(slopes) < 60000) {
  slopes <- c(slopes, replicate(500, coef(lm(dist ~ speed, cars[sample(50, replace = TRUE), ]))[[2]]))
  cat(length(slopes), mean(slopes), "\n")
}
cat(quantile(slopes, c(0.025, 0.975)), "\n", file = "interval.txt")
