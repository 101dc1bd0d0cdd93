#: debian = ["r-cran-boot"]
#: cores = 2
cat >boot.R <<'END'
library(boot)
RNGkind("L'Ecuyer-CMRG"); set.seed(1)
fit <- function(d, i) coef(lm(mpg ~ wt + hp, d[i, ]))
for (way in c("multicore", "snow")) print(boot(mtcars, fit, R = 30000, parallel = way, ncpus = 2))
END
Rscript boot.R
