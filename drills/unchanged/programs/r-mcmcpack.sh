#: debian = ["r-cran-mcmcpack"]
cat >fit.R <<'END'
library(MCMCpack)
data(birthwt)
draws <- MCMClogit(low ~ age + as.factor(race) + smoke, data = birthwt, mcmc = 2500000, thin = 100, verbose = 100000)
print(summary(draws))
saveRDS(draws, "draws.rds")
END
Rscript fit.R
